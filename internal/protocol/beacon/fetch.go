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

// FetchRound requests a round for FetchTimeout. It returns false if too many are being fetched. It does nothing for a
// round that is not due, or that its own timers request.
func (m *Machine) FetchRound(now timing.Instant, key Key) (output Output, isAccepted bool) {
	m.now = now
	e := m.findEpoch(key.Epoch)
	if e == nil || !m.needsFetch(e, key) {
		return m.takeOutput(), true
	}
	if len(m.fetches) >= maxFetchCount || (key.Round > e.getLastRound() && len(m.fetches) >= maxOptionalFetchCount) {
		return m.takeOutput(), false
	}
	m.startFetch(&fetch{key: key, purpose: purposeClient})
	return m.takeOutput(), true
}

func (m *Machine) needsFetch(e *epochState, key Key) bool {
	dueRound := e.getDueRound(m.now.Wall)
	if key.Round == 0 || key.Round > dueRound || e.Rounds.Contains(key.Round) || m.findFetch(key) != nil {
		return false
	}
	if p := e.pending[key.Round]; p != nil && p.timers != nil && p.timers.isBackfilled {
		return true
	}
	return !slices.Contains(e.listMissingCurrent(dueRound), key.Round)
}

// fetchForPeer produces a round that a peer needs urgently. A member with a mesh connection asks the others itself.
func (m *Machine) fetchForPeer(p *pendingRound, peer chain.ValidatorID) {
	isConnectedMember := m.meshPeers[peer] && p.epoch.Announcement.ShareIndex(peer) != 0
	isLimited := len(m.fetches) >= maxOptionalFetchCount || m.now.Monotonic < m.delegationLimiter.availableAt
	if isConnectedMember || isLimited || !m.needsFetch(p.epoch, p.Key) {
		return
	}
	m.delegationLimiter.consumeRounds(m.now.Monotonic, 1, len(m.meshPeers))
	m.chargePeer(peer, productionCost)
	// The peer has made the first attempt, which only asks for a copy.
	m.startFetch(&fetch{backoff: backoff{attemptCount: 1}, key: p.Key, purpose: purposePeer})
}

func (m *Machine) startFetch(f *fetch) {
	f.expiresAt = m.now.Monotonic + FetchTimeout
	m.fetches = append(m.fetches, f)
	m.advanceFetches()
}

func (m *Machine) findFetch(key Key) *fetch {
	if index := slices.IndexFunc(m.fetches, func(f *fetch) bool { return f.key == key }); index >= 0 {
		return m.fetches[index]
	}
	return nil
}

func (m *Machine) advanceFetches() {
	m.fetches = slices.DeleteFunc(m.fetches, func(f *fetch) bool {
		e := m.findEpoch(f.key.Epoch)
		return e == nil || e.Rounds.Contains(f.key.Round) || m.now.Monotonic >= f.expiresAt
	})
	for _, f := range m.fetches {
		m.advanceRequest(m.findEpoch(f.key.Epoch), &f.backoff, []uint64{f.key.Round}, f.purpose)
		m.output.WakeAt.ArmBy(f.expiresAt)
	}
}

// dialMembersForClient connects a non-member to a few members, because none of its links has produced round. The interval
// bounds the connections that the clients of all validators cause during a stall.
func (m *Machine) dialMembersForClient(e *epochState, round uint64) {
	// A connection from a process in standby would replace one of the active process.
	if e.IsStandby || round > e.getLastRound() || m.now.Monotonic < m.clientDialAt {
		return
	}
	m.clientDialAt = m.now.Monotonic + FetchTimeout/2
	m.dialMembers(e, firstMemberCount)
}
