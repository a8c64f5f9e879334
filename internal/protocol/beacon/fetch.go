package beacon

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// fetch requests one round for a client of this node or of a peer, ahead of backfill.
type fetch struct {
	backoff
	key       Key
	purpose   purpose
	expiresAt time.Duration
}

// fetchTable holds the running fetches.
type fetchTable struct {
	now       *timing.Instant
	outbox    *outbox
	peers     *peerTable
	rounds    *roundTable
	requester *requester
	fetches   []*fetch
	// delegationLimiter limits the rounds that this node has the members sign on behalf of peers, also for proxies.
	delegationLimiter productionLimiter
}

func (t *fetchTable) fetchForClient(key Key) (isAccepted bool) {
	e := t.rounds.findEpoch(key.Epoch)
	if e == nil || !t.needsFetch(e, key, purposeClient) {
		return true
	}
	isAccepted = len(t.fetches) < maxFetchCount && (key.Round <= e.getLastRound() || len(t.fetches) < maxOptionalFetchCount)
	if isAccepted {
		t.startFetch(key, purposeClient, backoff{})
	}
	return isAccepted
}

func (t *fetchTable) isFetching(key Key) bool {
	return slices.ContainsFunc(t.fetches, func(f *fetch) bool { return f.key == key })
}

func (t *fetchTable) needsFetch(e *epochState, key Key, purpose purpose) bool {
	dueRound := e.marks.due
	if key.Round == 0 || key.Round > dueRound || e.Rounds.Contains(key.Round) || t.isFetching(key) {
		return false
	}
	if p := e.pending[key.Round]; e.hasTimers(key.Round) {
		// The backoff of the round's own timers grows beyond a client's timeout.
		return p.isBackfilled() || (purpose == purposeClient && p.timers.attemptCount > firstProbeAttempt+1)
	}
	return !slices.Contains(e.listMissingCurrent(dueRound), key.Round)
}

// fetchForPeer produces a round that a peer needs urgently. A member with a mesh connection asks the others itself.
func (t *fetchTable) fetchForPeer(p *pendingRound, peer chain.ValidatorID) {
	isConnectedMember := t.peers.meshPeers[peer] && p.epoch.positions[peer] != 0
	isLimited := len(t.fetches) >= maxOptionalFetchCount || t.now.Monotonic < t.delegationLimiter.availableAt
	if isConnectedMember || isLimited || !t.needsFetch(p.epoch, p.Key, purposePeer) {
		return
	}
	t.delegationLimiter.consumeRounds(t.now.Monotonic, 1, len(t.peers.meshPeers))
	t.outbox.chargePeer(peer, productionCost)
	// The peer has made the first attempt, which only asks for a copy.
	t.startFetch(p.Key, purposePeer, backoff{attemptCount: 1})
}

func (t *fetchTable) startFetch(key Key, purpose purpose, initial backoff) {
	t.fetches = append(t.fetches, &fetch{initial, key, purpose, t.now.Monotonic + FetchTimeout})
	t.advanceFetches()
}

func (t *fetchTable) advanceFetches() {
	t.fetches = slices.DeleteFunc(t.fetches, func(f *fetch) bool {
		e := t.rounds.findEpoch(f.key.Epoch)
		return e == nil || e.Rounds.Contains(f.key.Round) || t.now.Monotonic >= f.expiresAt
	})
	for _, f := range t.fetches {
		t.requester.advanceRequest(t.rounds.findEpoch(f.key.Epoch), &f.backoff, []uint64{f.key.Round}, f.purpose)
		t.outbox.WakeAt.ArmBy(f.expiresAt)
	}
}
