package runner

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/record"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	requestTimeout = 20 * time.Second
	retryInterval  = 50 * time.Millisecond
	// readMargin keeps the expensive reads away from the announcement, the ceremony's start and the key.
	readMargin       = time.Second
	meshPollInterval = 2 * time.Second
)

// node is the chain node and the observer of one validator.
type node struct {
	manifest.Node
	runner    *runner
	placement plan.Placement
	core      int
	client    *api.Client
	// session holds the tasks that end with the node's process.
	session *observer.Background

	// doneEpoch is the highest epoch for which the node has reached record.Entry.Phase "done".
	doneEpoch atomic.Uint64
	// heldRounds has a roundID for each recorded round.
	heldRounds sync.Map

	// addressMutex is held during an address change. A restart removes the spare address.
	addressMutex    sync.Mutex
	hasSpareAddress atomic.Bool
}

type roundID struct{ epoch, round uint64 }

// signatureSet holds the distinct rounds that the host's nodes have reported.
type signatureSet struct{ entries sync.Map }

func (s *signatureSet) addSignature(id roundID, signature beacon.Signature) (isNew bool) {
	type signedRound struct {
		roundID
		signature beacon.Signature
	}
	_, isKnown := s.entries.LoadOrStore(signedRound{id, signature}, true)
	return !isKnown
}

func (n *node) addEntry(entry record.Entry) { n.addEntryAt(n.runner.getTime(), entry) }

func (n *node) addEntryAt(at time.Duration, entry record.Entry) {
	entry.At = at
	entry.Node = n.placement.Index
	n.runner.output.Add(entry)
}

// retryCall repeats call until it succeeds or ctx ends, and returns its last error.
func retryCall(ctx context.Context, call func(context.Context) error) error {
	for {
		callContext, cancel := context.WithTimeout(ctx, requestTimeout)
		err := call(callContext)
		cancel()
		if err == nil || observer.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}

// beginSession starts from the first epoch, because a restart loses the node's releases.
func (n *node) beginSession(ctx context.Context) {
	n.addEntry(record.Entry{Process: record.ProcessStarted})
	n.hasSpareAddress.Store(false)
	n.session = observer.NewBackground(ctx)
	n.session.Go(n.followEvents)
	n.session.Go(n.announceEpochs)
	n.session.Go(n.releaseRounds)
	n.session.Go(n.fetchRoundsBeforePruning)
	for index, epoch := range n.runner.epochs {
		if n.placement.IsMember(epoch.Number) && n.runner.getTime() < epoch.AdoptAt {
			n.session.Go(func(ctx context.Context) { n.observeCeremony(ctx, epoch) })
			n.session.Go(func(ctx context.Context) { n.observeMesh(ctx, epoch, n.runner.announcements[index]) })
		}
	}
}

func (n *node) announceEpochs(ctx context.Context) {
	for index, epoch := range n.runner.epochs {
		if n.runner.sleepUntil(ctx, epoch.AnnounceAt) != nil {
			return
		}
		_ = retryCall(ctx, func(ctx context.Context) error {
			_, err := n.client.AnnounceEpoch(ctx, n.runner.announcements[index])
			return err
		})
	}
}

// releaseRounds releases the newest block's round, so a node that was slow or down skips the blocks in between.
func (n *node) releaseRounds(ctx context.Context) {
	for _, epoch := range n.runner.epochs {
		for released := uint64(0); released < epoch.CountRounds(); {
			if n.runner.sleepUntil(ctx, epoch.GetReleaseTime(released+1)) != nil {
				return
			}
			_ = retryCall(ctx, func(ctx context.Context) error {
				round := epoch.CountReleasedRounds(n.runner.getTime())
				_, err := n.client.ReleaseRound(ctx, epoch.Number, round)
				if err == nil {
					released = round
				}
				return err
			})
		}
	}
}

func (n *node) followEvents(ctx context.Context) {
	for delay := time.Duration(0); observer.Sleep(ctx, delay) == nil; delay = retryInterval {
		stream, err := n.client.StreamEvents(ctx, api.EventEpoch, api.EventRound)
		if err != nil {
			continue
		}
		n.addEntry(record.Entry{Process: record.ProcessServing})
		summaries, err := n.client.ListEpochs(ctx, len(n.runner.epochs))
		for _, summary := range summaries {
			n.recordPhase(n.runner.getTime(), summary)
		}
		for err == nil {
			var event api.Event
			event, err = stream.Next()
			if event.Epoch != nil {
				n.recordPhase(n.runner.getTime(), *event.Epoch)
			}
			if round := event.Round; round != nil {
				n.recordRound(record.Entry{Epoch: round.Epoch, Round: round.Round}, round.Signature)
			}
		}
		_ = stream.Close()
	}
}

func (n *node) recordPhase(at time.Duration, summary api.EpochSummary) {
	isMember := n.placement.IsMember(summary.Epoch)
	switch {
	case summary.State == api.StateSucceeded, summary.State == api.StateCertified && !isMember:
		n.addEntryAt(at, record.Entry{Epoch: summary.Epoch, Phase: api.PhaseDone})
		n.doneEpoch.Store(max(summary.Epoch, n.doneEpoch.Load()))
	case isMember && summary.Phase != api.PhaseDone:
		n.addEntryAt(at, record.Entry{Epoch: summary.Epoch, Phase: summary.Phase})
	}
}

func (n *node) recordRound(entry record.Entry, signature beacon.Signature) {
	id := roundID{entry.Epoch, entry.Round}
	n.heldRounds.Store(id, true)
	if n.runner.signatures.addSignature(id, signature) {
		entry.Signature = signature
	}
	n.addEntry(entry)
}

// observeCeremony reads a member's counters before the announcement and after its key. It then also records the member's
// own timestamps, which precede the events by the time that the member needs to send those.
func (n *node) observeCeremony(ctx context.Context, epoch plan.Epoch) {
	r := n.runner
	if r.getTime() < epoch.AnnounceAt && r.sleepUntil(ctx, epoch.AnnounceAt-readMargin) == nil {
		r.processes.ResetPeakMemory(n.Node)
		_ = retryCall(ctx, func(ctx context.Context) error {
			counters, err := n.readCounters(ctx)
			if err == nil {
				n.addEntry(record.Entry{Epoch: epoch.Number, Baseline: counters})
			}
			return err
		})
	}
	if r.getTime() > epoch.StartAt {
		_ = retryCall(ctx, func(ctx context.Context) error { return n.recordHeldDealings(ctx, epoch.Number) })
	}
	for n.doneEpoch.Load() < epoch.Number {
		if r.sleepUntil(ctx, max(epoch.StartAt, r.getTime()+retryInterval)) != nil {
			return
		}
	}
	if observer.Sleep(ctx, readMargin) == nil {
		_ = retryCall(ctx, func(ctx context.Context) error { return n.recordCeremony(ctx, epoch.Number) })
	}
}

// recordHeldDealings fails until a restarted member has loaded the ceremony. By then it may have received further dealings.
func (n *node) recordHeldDealings(ctx context.Context, epoch uint64) error {
	view, err := n.client.GetEpoch(ctx, epoch)
	if err != nil {
		return err
	}
	if view.DealingCount == 0 && view.State != api.StateSucceeded {
		return errors.New("dealing_count is 0")
	}
	n.addEntry(record.Entry{Epoch: epoch, HeldDealingCount: view.DealingCount})
	return nil
}

func (n *node) recordCeremony(ctx context.Context, epoch uint64) error {
	peakMemoryBytes := n.runner.processes.ReadPeakMemory(n.Node)
	counters, err := n.readCounters(ctx)
	if err != nil {
		return err
	}
	view, err := n.client.GetEpoch(ctx, epoch)
	if err != nil || view.State != api.StateSucceeded {
		return err
	}
	for _, change := range view.Timeline {
		n.addEntryAt(change.At.Sub(n.runner.Plan.Start), record.Entry{Epoch: epoch, Phase: change.Phase})
	}
	announcement := n.runner.announcements[epoch-1]
	n.addEntry(record.Entry{Epoch: epoch, Ceremony: &record.Ceremony{
		TotalWeight: announcement.TotalWeight(), QuorumSize: countSmallestQuorum(announcement),
		Threshold: view.Threshold, DealerCount: len(view.Qualified) + len(view.Disqualified),
		DealingView: view.DealingRound, ComplaintView: view.ComplaintRound, Counters: counters, PeakMemoryBytes: peakMemoryBytes,
	}})
	return nil
}

func countSmallestQuorum(announcement *chain.Announcement) int {
	heaviestFirst := announcement.RankDealers(chain.Hash{})
	count := 0
	for weight := 0; weight < announcement.Quorum(); count++ {
		weight += announcement.Weight(heaviestFirst[count])
	}
	return count
}

// observeMesh records when a member's last connection opened. It gives up at the member's key.
func (n *node) observeMesh(ctx context.Context, epoch plan.Epoch, announcement *chain.Announcement) {
	r := n.runner
	for at := epoch.StartAt - min(readMargin, r.Plan.LeadTime/4); r.sleepUntil(ctx, at) == nil; at = r.getTime() + meshPollInterval {
		isLastAttempt := n.doneEpoch.Load() >= epoch.Number
		peers, _ := n.client.GetPeers(ctx) // An error counts as an incomplete mesh.
		meshPeers := map[chain.ValidatorID]api.Peer{n.ID(): {}}
		for _, peer := range peers {
			if peer.Kind == api.PeerKindMesh {
				meshPeers[peer.ID] = peer
			}
		}
		completeAt := epoch.AnnounceAt
		var roundTrips []time.Duration
		for index, member := range announcement.Members {
			if peer, isConnected := meshPeers[member.ID]; isConnected {
				completeAt = max(completeAt, peer.ConnectedAt.Sub(r.Plan.Start))
				roundTrip := time.Duration(peer.RTTMilliseconds * float64(time.Millisecond))
				roundTrips = append(roundTrips, slices.Repeat([]time.Duration{roundTrip}, announcement.Weight(index+1))...)
			}
		}
		if len(roundTrips) == announcement.TotalWeight() {
			slices.Sort(roundTrips)
			n.addEntryAt(completeAt, record.Entry{Epoch: epoch.Number, Mesh: &record.Mesh{QuorumRoundTrip: roundTrips[announcement.Quorum()-1]}})
			return
		}
		if isLastAttempt {
			return
		}
	}
}

func (n *node) toggleSpareAddress(ctx context.Context) {
	if !n.addressMutex.TryLock() {
		return
	}
	defer n.addressMutex.Unlock()
	addresses := []string{n.PeerAddress}
	if !n.hasSpareAddress.Load() {
		addresses = append(addresses, n.SpareAddress)
	}
	if _, err := n.client.PutAddresses(ctx, addresses); err == nil {
		n.hasSpareAddress.Store(len(addresses) > 1)
		n.addEntry(record.Entry{IsAddressChange: true})
	}
}
