package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// recording holds what the members have made visible, and must therefore have on disk.
type recording struct {
	epoch uint64

	mutex sync.Mutex
	// messages were each seen at another member than their author.
	messages  map[chain.Hash]api.SignedMessage
	successes map[chain.ValidatorID]api.Epoch
	tables    map[chain.ValidatorID][]api.AddressRecord
	// lastEvent is the kind of the newest message, or a success.
	lastEvent                string
	lastEventAt, lastReplyAt time.Time
}

// memberState is one reading of a member's API.
type memberState struct {
	status     api.Epoch
	transcript []api.SignedMessage
	table      []api.AddressRecord
}

func newRecording(epoch uint64) *recording {
	return &recording{
		epoch: epoch, messages: map[chain.Hash]api.SignedMessage{},
		successes: map[chain.ValidatorID]api.Epoch{}, tables: map[chain.ValidatorID][]api.AddressRecord{},
	}
}

func (r *recording) readState(ctx context.Context, client *api.Client) (memberState, error) {
	var state memberState
	var statusError, transcriptError, tableError error
	var requests sync.WaitGroup
	requests.Go(func() { state.status, statusError = client.GetEpoch(ctx, r.epoch) })
	requests.Go(func() { state.transcript, transcriptError = client.GetTranscript(ctx, r.epoch) })
	requests.Go(func() { state.table, tableError = client.GetAddresses(ctx) })
	requests.Wait()
	return state, errors.Join(statusError, transcriptError, tableError)
}

func (r *recording) recordMember(ctx context.Context, client *api.Client, member chain.ValidatorID) error {
	state, err := r.readState(ctx, client)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tables[member], r.lastReplyAt = state.table, time.Now()
	for _, message := range state.transcript {
		if _, isKnown := r.messages[message.Hash]; !isKnown && message.Author != member {
			r.messages[message.Hash], r.lastEvent, r.lastEventAt = message, message.Kind, r.lastReplyAt
		}
	}
	if _, isKnown := r.successes[member]; !isKnown && state.status.State == api.StateSucceeded {
		r.successes[member], r.lastEvent, r.lastEventAt = state.status, "success", r.lastReplyAt
	}
	return nil
}

func (r *recording) describeContent() string {
	counts := map[string]int{"success": len(r.successes)}
	for _, message := range r.messages {
		counts[message.Kind]++
	}
	return fmt.Sprintf("%v; the newest, a %s, %s before the last reply", counts, r.lastEvent, r.lastReplyAt.Sub(r.lastEventAt).Round(time.Millisecond))
}

// checkMember runs after the recording has ended, so it needs no lock.
func (r *recording) checkMember(ctx context.Context, client *api.Client, member chain.ValidatorID) error {
	state, err := r.readState(ctx, client)
	if err != nil {
		return err
	}
	peers, err := client.GetPeers(ctx)
	if err != nil {
		return err
	}
	if len(peers) > 0 {
		return fmt.Errorf("the member has %d connections, expected none: it could have fetched lost data", len(peers))
	}
	var losses []error
	for hash, sent := range r.messages {
		if sent.Author == member && !slices.ContainsFunc(state.transcript, func(held api.SignedMessage) bool {
			isReplacement := sent.Kind == "round_change" && held.Kind == sent.Kind && held.Author == member &&
				held.Stage == sent.Stage && held.Round > sent.Round
			return held.Hash == hash || isReplacement
		}) {
			losses = append(losses, fmt.Errorf("G5: sent %s %s is lost", sent.Kind, hash))
		}
	}
	if before, hasSucceeded := r.successes[member]; hasSucceeded &&
		(state.status.State != before.State || state.status.GroupKey != before.GroupKey || state.status.PublicShare != before.PublicShare) {
		losses = append(losses, fmt.Errorf("G2: reported success with key %s became %s with key %s", before.GroupKey, state.status.State, state.status.GroupKey))
	}
	versions := map[chain.ValidatorID]uint64{}
	for _, record := range state.table {
		versions[record.ID] = record.Version
	}
	for _, shown := range r.tables[member] {
		if versions[shown.ID] < shown.Version {
			losses = append(losses, fmt.Errorf("G7: record of %s went from version %d to %d", shown.ID, shown.Version, versions[shown.ID]))
		}
	}
	return errors.Join(losses...)
}
