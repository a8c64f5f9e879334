package beacon

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// withheldRound is a verified round that is not known to be on any disk.
type withheldRound struct {
	Round
	// These peers have stated that they have synced the round.
	syncedMembers, syncedDialedPeers map[chain.ValidatorID]bool
}

// syncTable withholds each verified round from clients until it is on a disk. That is this node's, unless its sync takes
// longer than syncTimeout. The node then asks its peers which rounds they have synced.
type syncTable struct {
	now    *timing.Instant
	outbox *outbox
	peers  *peerTable
	load   *loadLimiter
	// unsynced holds the monotonic arrival time of each verified round that this node's disk lacks. timeoutAt is
	// syncTimeout after the earliest of them.
	unsynced  map[Key]time.Duration
	timeoutAt timing.Deadline
	withheld  map[Key]*withheldRound
	queries   backoff
}

func (t *syncTable) addRound(round Round) {
	if len(t.withheld) == 0 {
		t.queries.dueAt = max(t.queries.dueAt, t.now.Monotonic+syncQueryDelay)
	}
	t.unsynced[round.Key] = t.now.Monotonic
	t.timeoutAt.ArmBy(t.now.Monotonic + syncTimeout)
	t.withheld[round.Key] = &withheldRound{round, map[chain.ValidatorID]bool{}, map[chain.ValidatorID]bool{}}
	t.outbox.VerifiedRounds = append(t.outbox.VerifiedRounds, round)
}

func (t *syncTable) serveRound(key Key) {
	if withheld := t.withheld[key]; withheld != nil {
		delete(t.withheld, key)
		t.outbox.DurableRounds = append(t.outbox.DurableRounds, withheld.Round)
	}
}

func (t *syncTable) removeRounds(keys []Key) {
	for _, key := range keys {
		delete(t.unsynced, key)
		delete(t.withheld, key)
	}
	t.timeoutAt.Stop()
	for _, arrivedAt := range t.unsynced {
		t.timeoutAt.ArmBy(arrivedAt + syncTimeout)
	}
}

// advanceQueries sends one frame per peer and epoch, however many rounds wait. Only the peers' statements reset its
// backoff, so it adds little load if their disks are slow too.
func (t *syncTable) advanceQueries(epochs []*epochState) {
	if len(t.withheld) == 0 {
		return
	}
	sendAt := t.load.computeSendTime(t.now.Monotonic, max(t.queries.dueAt, t.timeoutAt.GetTime()), priorityUrgent)
	if sendAt > t.now.Monotonic {
		t.outbox.WakeAt.ArmBy(sendAt)
		return
	}
	roundsByEpoch := map[uint64][]uint64{}
	for _, key := range slices.SortedFunc(maps.Keys(t.withheld), compareKeys) {
		roundsByEpoch[key.Epoch] = append(roundsByEpoch[key.Epoch], key.Round)
	}
	for _, e := range epochs {
		if rounds := roundsByEpoch[e.Number]; len(rounds) > 0 {
			routes, newest := t.listQueriedRoutes(e), rounds[max(0, len(rounds)-maxQueriedRoundCount):]
			t.load.recordFrames(priorityUrgent, len(routes))
			t.outbox.sendMessage(routes, Message{Key: Key{Epoch: e.Number}, Kind: KindSyncQuery, Rounds: newest})
		}
	}
	t.queries.dueAt = t.now.Monotonic + timing.ComputeBackoff(retryDelay, maxSyncQueryDelay, t.queries.attemptCount)
	t.queries.attemptCount++
	t.outbox.WakeAt.ArmBy(t.queries.dueAt)
}

func (t *syncTable) listQueriedRoutes(e *epochState) []Route {
	routes := t.peers.listMembers(e, true)
	for _, link := range t.peers.ListLinks() {
		if link.IsOutbound || e.Announcement.ShareIndex(link.Peer) != 0 {
			routes = replaceRoute(routes, link.GetRoute())
		}
	}
	return routes
}

func (t *syncTable) handleQuery(e *epochState, from Route, message Message) {
	t.outbox.chargePeer(from.Peer, requestCost)
	synced := slices.DeleteFunc(slices.Clone(message.Rounds), func(round uint64) bool {
		_, isUnsynced := t.unsynced[Key{e.Number, round}]
		return isUnsynced || !e.Rounds.Contains(round)
	})
	if len(synced) > 0 {
		t.outbox.sendMessage([]Route{from}, Message{Key: Key{Epoch: e.Number}, Kind: KindSyncedRounds, Rounds: synced})
	}
}

// handleStatement serves a round that more than f members have synced, because one of them is honest. A node without
// the epoch's mesh rarely reaches that many, so it also accepts most of the gossip peers that it has dialed. No peer can
// make itself one of those.
func (t *syncTable) handleStatement(e *epochState, peer chain.ValidatorID, message Message) {
	t.outbox.chargePeer(peer, requestCost)
	if len(message.Rounds) == 0 {
		t.recordHighestRound(e, peer, 0)
	}
	isDialed, dialedFaultLimit := t.findDialedWitnesses(e)
	faultLimit := e.Announcement.FaultLimit()
	isMember := e.Announcement.ShareIndex(peer) != 0
	for _, round := range message.Rounds {
		withheld := t.withheld[Key{e.Number, round}]
		if withheld == nil {
			continue
		}
		if isMember {
			withheld.syncedMembers[peer] = true
		}
		if isDialed[peer] {
			withheld.syncedDialedPeers[peer] = true
		}
		if len(withheld.syncedMembers) > faultLimit || len(withheld.syncedDialedPeers) > dialedFaultLimit {
			t.serveRound(withheld.Key)
			t.queries = backoff{dueAt: t.now.Monotonic + syncQueryDelay}
			t.outbox.WakeAt.ArmBy(t.queries.dueAt)
		}
	}
}

// findDialedWitnesses returns the gossip peers whose statements count, and how many of them may be false.
func (t *syncTable) findDialedWitnesses(e *epochState) (isDialed map[chain.ValidatorID]bool, faultLimit int) {
	if hasMesh := e.isMember && e.HasMesh && !e.IsStandby; !hasMesh {
		isDialed = t.peers.findDialedPeers()
	}
	return isDialed, max(len(isDialed)/2, min(e.Announcement.FaultLimit(), minDialedFaultLimit))
}

// findNewestServed returns the highest due round that clients may see, or 0.
func (t *syncTable) findNewestServed(e *epochState, wall time.Time) uint64 {
	round := e.findNewestRound(wall)
	for t.withheld[Key{e.Number, round}] != nil {
		round = e.Rounds.FindNewest(round - 1)
	}
	return round
}

func compareKeys(a, b Key) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Round, b.Round))
}

// HandleSynced reports that rounds of Output.VerifiedRounds are on this node's disk.
func (m *Machine) HandleSynced(keys []Key) Output {
	for _, key := range slices.SortedFunc(slices.Values(keys), compareKeys) {
		m.syncs.serveRound(key)
	}
	m.syncs.removeRounds(keys)
	return m.outbox.takeOutput()
}

// HandleDiscarded reports that rounds of Output.VerifiedRounds were pruned before their sync.
func (m *Machine) HandleDiscarded(keys []Key) { m.syncs.removeRounds(keys) }

// IsWithheld reports whether a round is verified, but not yet known to be on a disk. No client may see such a round.
func (m *Machine) IsWithheld(key Key) bool { return m.syncs.withheld[key] != nil }

// IsAbsent reports whether the Machine has the round's epoch, and lacks the round.
func (m *Machine) IsAbsent(key Key) bool {
	e := m.rounds.findEpoch(key.Epoch)
	return e != nil && !e.Rounds.Contains(key.Round)
}
