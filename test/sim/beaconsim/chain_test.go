package beaconsim

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// maxReplayDelay bounds the time from a change of the chain's state until a running node has stored it.
const maxReplayDelay = 1500 * time.Millisecond

// chainEpoch is the chain's state of one epoch.
type chainEpoch struct {
	handover.Epoch
	announcement *chain.Announcement
	members      []*node
	// expectingNodes holds the nodes on which G9 is checked for each clock-paced round.
	expectingNodes map[uint64][]*node
	// blockTimes holds the time at which the block of each chain-paced round became final.
	blockTimes []time.Time
	// honestRelease is the highest round that the chain node of an honest member has released.
	honestRelease      uint64
	hasMistakenRelease bool
}

func (e *chainEpoch) getKey(round uint64) beacon.Key {
	return beacon.Key{Epoch: e.Number, Round: round}
}

func (e *chainEpoch) getDueTime(round uint64) time.Time {
	if e.IsChainPaced() {
		return e.blockTimes[round-1]
	}
	return e.Start.Add(time.Duration(round-1) * e.BeaconPeriod)
}

func (e *chainEpoch) countDueRounds(now time.Time) uint64 {
	if e.IsChainPaced() {
		return uint64(sort.Search(len(e.blockTimes), func(index int) bool { return e.blockTimes[index].After(now) }))
	}
	return uint64(max(0, now.Sub(e.Start)+e.BeaconPeriod) / e.BeaconPeriod)
}

// announceEpoch announces an epoch whose ceremony ends at its start.
func (w *world) announceEpoch(number uint64, members []*node, start time.Time, period time.Duration) *chainEpoch {
	announcement := &chain.Announcement{
		Epoch: number, CeremonyStart: start.Add(-time.Minute), CeremonyDeadline: start, EpochStart: start,
		Threshold: len(members) - 2*((len(members)-1)/3),
	}
	if period == chainPaced {
		announcement.ProtocolVersion = chain.ProtocolVersion2
		announcement.BeaconPeriod = chain.ChainPaced
	}
	for _, member := range members {
		announcement.Members = append(announcement.Members, chain.Validator{ID: member.id})
	}
	w.applyWeights(announcement, members, period)
	epoch := &chainEpoch{Epoch: handover.NewEpoch(announcement, period), announcement: announcement, members: members, expectingNodes: map[uint64][]*node{}}
	w.epochs = append(w.epochs, epoch)
	w.logEvent(fmt.Sprintf("epoch %d from %v with period %v", number, start.Sub(sim.StartTime), period), members)
	w.publishChain()
	if !epoch.IsChainPaced() {
		w.watchRound(epoch, epoch.countDueRounds(w.Now())+1)
	}
	return epoch
}

func (w *world) certifyEpoch(epoch *chainEpoch, outcome chain.Outcome) {
	epoch.Outcome = outcome
	w.logEvent(fmt.Sprintf("epoch %d: %s", epoch.Number, outcome), nil)
	w.publishChain()
}

func (w *world) cancelEpoch(epoch *chainEpoch) {
	epoch.IsCancelled = true
	w.logEvent(fmt.Sprintf("epoch %d: cancelled", epoch.Number), nil)
	w.publishChain()
}

func (w *world) publishChain() {
	for _, n := range w.nodes {
		n.scheduleReplay()
	}
}

func (w *world) findEpoch(number uint64) *chainEpoch {
	return w.epochs[slices.IndexFunc(w.epochs, func(e *chainEpoch) bool { return e.Number == number })]
}

func (n *node) scheduleReplay() {
	n.world.After(n.world.DrawDuration(0, maxReplayDelay), func() {
		if n.process == nil || n.isChainDown {
			return
		}
		hadSuccessorRound := map[uint64]bool{}
		for number, record := range n.disk.epochs {
			hadSuccessorRound[number] = !record.IsChainPaced() && n.hasVerifiedSuccessorRound(record.Epoch)
		}
		for _, epoch := range n.world.epochs {
			if epoch == n.skippedEpoch {
				continue
			}
			if epoch.HasKey() && !n.disk.epochs[epoch.Number].HasKey() {
				n.certifiedAt[epoch.Number] = n.world.Now()
			}
			stored := n.disk.epochs[epoch.Number]
			record := epochs.Record{Epoch: epoch.Epoch, AreRoundsPruned: stored.AreRoundsPruned}
			record.HasVerifiedRound = stored.HasVerifiedRound
			n.disk.epochs[epoch.Number] = record
		}
		previous := n.process.plan
		n.process.applyPlan()
		n.repeatReleases()
		for _, planned := range n.process.plan.Epochs {
			before, _ := previous.FindEpoch(planned.Number)
			// A chain-paced successor sets no End. The epoch then ends after its highest round.
			hasLeftSuccessor := before.IsSuperseded && before.End.IsZero() && (!planned.IsSuperseded || !planned.End.IsZero())
			if hasLeftSuccessor && !planned.IsChainPaced() {
				before.End = n.world.findEpoch(planned.Number).getDueTime(n.highestRounds[planned.Number] + 1)
			}
			hasMovedEnd := planned.IsEligible() && !before.End.IsZero() && (planned.End.IsZero() || planned.End.After(before.End))
			if hasMovedEnd || (planned.IsActive && hadSuccessorRound[planned.Number] && !n.hasVerifiedSuccessorRound(planned.Epoch)) {
				n.world.watchResumption(n.world.findEpoch(planned.Number), n)
			}
		}
	})
}

// The remaining methods implement beaconservice.Epochs.

func (n *node) GetSnapshot() *epochs.Snapshot {
	snapshot := &epochs.Snapshot{RetainCount: n.world.retainCount + n.extraRetainCount, IsStandby: n.isStandby}
	for record := range maps.Values(n.disk.epochs) {
		snapshot.Epochs = append(snapshot.Epochs, record.Epoch)
	}
	return snapshot
}

func (n *node) GetRecord(number uint64) (epochs.Record, error) {
	if record, found := n.disk.epochs[number]; found {
		return record, nil
	}
	return epochs.Record{}, api.ErrNotFound
}

func (n *node) GetAnnouncement(number uint64) (*chain.Announcement, error) {
	return n.world.findEpoch(number).announcement, nil
}

func (*node) GetCertificate(number uint64) (*chain.Certificate, error) {
	return &chain.Certificate{Epoch: number, Outcome: chain.OutcomeSuccess}, nil
}

// GetSigningKey does not refuse a cancelled epoch or standby, so that the beacon's own guards are tested.
func (n *node) GetSigningKey(number uint64) (epochs.SigningKey, error) {
	announcement := n.world.findEpoch(number).announcement
	certificate, err := n.GetCertificate(number)
	shareIndex := announcement.ShareIndex(n.id)
	return epochs.SigningKey{Announcement: announcement, Certificate: certificate, ShareIndex: shareIndex, Shares: []dkg.Share{{1}}}, err
}
