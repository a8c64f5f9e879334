//go:build e2e

package upgrade_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// missingRoundTimeout ends the wait for a round that an isolated node does not hold.
	missingRoundTimeout = 5 * time.Second
)

// durableState is what a node without peers can serve, so what its disk holds.
type durableState struct {
	// Values maps a description to a reply that must never change.
	Values          map[string]string            `json:"values"`
	AddressVersions map[chain.ValidatorID]uint64 `json:"address_versions"`
	// hasRunningCeremony means that the node has dealt in a ceremony that has no outcome yet.
	hasRunningCeremony bool
}

func readDurableState(ctx context.Context, client *api.Client, lastEpoch uint64) (*durableState, error) {
	state := &durableState{Values: map[string]string{}, AddressVersions: map[chain.ValidatorID]uint64{}}
	records, addressError := client.GetAddresses(ctx)
	for _, record := range records {
		state.AddressVersions[record.ID] = record.Version
	}
	registry, registryError := client.GetValidators(ctx)
	err := errors.Join(addressError, registryError, addValue(state, "registry", registry))
	for epoch := range lastEpoch {
		err = errors.Join(err, state.addEpoch(ctx, client, 1+epoch))
	}
	return state, err
}

func addValue[Value any](state *durableState, description string, value Value) error {
	encoded, err := json.Marshal(value)
	state.Values[description] = string(encoded)
	return err
}

func (s *durableState) addEpoch(ctx context.Context, client *api.Client, epoch uint64) error {
	prefix := fmt.Sprintf("epoch %d ", epoch)
	view, err := client.GetEpoch(ctx, epoch)
	if errors.Is(err, api.ErrNotFound) {
		return nil
	}
	announcement, announcementError := client.GetAnnouncement(ctx, epoch)
	err = errors.Join(err, announcementError, addValue(s, prefix+"announcement", announcement))
	if view.DealingHash != (chain.Hash{}) {
		s.hasRunningCeremony = s.hasRunningCeremony || view.State == api.StateRunning
		err = errors.Join(err, addValue(s, prefix+"dealing", view.DealingHash))
	}
	if view.State == api.StateRunning || view.State == api.StateTimedOut {
		return err
	}
	certificate, certificateError := client.GetCertificate(ctx, epoch)
	err = errors.Join(err, certificateError, addValue(s, prefix+"certificate", certificate))
	if view.Cancelled {
		return errors.Join(err, addValue(s, prefix+"cancellation", true))
	}
	if view.State == api.StateFailed {
		return err
	}
	if view.State == api.StateSucceeded {
		partial, signError := client.Sign(ctx, epoch, []byte("upgrade"))
		err = errors.Join(err, signError, addValue(s, prefix+"signature of the share", partial))
	}
	if announcementError == nil && announcement.ProtocolVersion >= chain.ProtocolVersion3 {
		if handover, handoverError := client.GetHandover(ctx, epoch); handoverError == nil {
			err = errors.Join(err, addValue(s, prefix+"handover", handover))
		}
	}
	return errors.Join(err, s.addBeacon(ctx, client, view))
}

// addBeacon adds the rounds that the node serves, which must all be on its disk.
func (s *durableState) addBeacon(ctx context.Context, client *api.Client, view api.Epoch) (err error) {
	lastRound := view.ReleasedRound
	if lastRound == 0 {
		info, infoError := client.GetBeaconInfo(ctx, view.Epoch)
		if infoError != nil {
			return infoError
		}
		err = addValue(s, fmt.Sprintf("epoch %d beacon", view.Epoch), info)
		if !time.Now().Before(view.EpochStart) {
			newest, _ := readRound(ctx, client, view.Epoch, 0)
			lastRound = newest.Round
		}
	}
	for number := uint64(1); number <= lastRound; number++ {
		round, roundError := readRound(ctx, client, view.Epoch, number)
		if roundError != nil {
			break
		}
		err = errors.Join(err, addValue(s, fmt.Sprintf("epoch %d round %d", view.Epoch, number), round))
	}
	return err
}

func readRound(ctx context.Context, client *api.Client, epoch, number uint64) (api.BeaconRound, error) {
	ctx, cancel := context.WithTimeout(ctx, missingRoundTimeout)
	defer cancel()
	return client.GetBeaconRound(ctx, epoch, number)
}

// checkKeptIn returns an error for each value that later lacks or has changed, and for each older address record.
func (s *durableState) checkKeptIn(later *durableState) (err error) {
	for description, expected := range s.Values {
		if actual := later.Values[description]; actual != expected {
			err = errors.Join(err, fmt.Errorf("%s is %.200q, expected %.200q", description, actual, expected))
		}
	}
	for id, expected := range s.AddressVersions {
		if actual := later.AddressVersions[id]; actual < expected {
			err = errors.Join(err, fmt.Errorf("the address record of %s has version %d, expected at least %d", id, actual, expected))
		}
	}
	return err
}
