package transcriptsync

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestCatchUpFetchesEachMessageOnceAndSyncsWithFewPeers(t *testing.T) {
	const memberCount = 1000
	messages := buildMessages(memberCount, 7*(memberCount-1))
	for _, test := range []struct {
		needsAllPeers, isCatchingUp bool
		maxSyncedCount              int
	}{{false, false, memberCount/3 + 2*passWindow}, {false, true, 2*memberCount/3 + catchUpGrowth}, {true, false, memberCount - 1}} {
		m, needsAllPeers, maxSyncedCount := newTestMember(t, memberCount, nil), test.needsAllPeers, test.maxSyncedCount
		m.needsAllPeers, m.isCatchingUp = needsAllPeers, test.isCatchingUp
		m.Restart()
		received := m.answerRequests(newTestMember(t, memberCount, messages))
		synced := m.GetSynced()
		if !synced.ExceedsFaultLimit() || synced.CountMembers() > maxSyncedCount || m.HasPendingPeer() == needsAllPeers {
			t.Errorf("synced with %d members, expected over f and at most %d; needsAllPeers: %t", synced.CountMembers(), maxSyncedCount, needsAllPeers)
		}
		if received.fetchedCount != len(messages) || received.listedCount > 0 || received.inventoryCount != synced.CountMembers() {
			t.Errorf("received %+v, expected each of %d messages once, and only one summary per peer", received, len(messages))
		}
	}
}

func TestCatchUpTakesFewRoundTrips(t *testing.T) {
	const memberCount = 1000
	for isCatchingUp, expected := range map[bool]int{false: 8, true: 4} {
		m, source := newTestMember(t, memberCount, nil), newTestMember(t, memberCount, nil)
		m.isCatchingUp = isCatchingUp
		m.Restart()
		m.Advance(Rate{})
		roundTripCount := 0
		for ; !m.GetSynced().ExceedsFaultLimit() && len(m.sent) > 0; roundTripCount++ {
			requests := m.sent
			m.sent = nil
			for _, request := range requests {
				m.deliverInventory(request.member, source.buildInventory(request.frame.GetInventoryRequest()))
				m.Advance(Rate{})
			}
		}
		if roundTripCount != expected {
			t.Errorf("syncs with f+1 members took %d round trips, expected %d; isCatchingUp: %t", roundTripCount, expected, isCatchingUp)
		}
	}
}

func TestRemainingQueuedPassesRunWithinBudget(t *testing.T) {
	const memberCount = 300
	m, source := newTestMember(t, memberCount, nil), newTestMember(t, memberCount, nil)
	m.Restart()
	for m.answerRequests(source); m.HasPendingPeer(); {
		m.runUntil(m.now+creditInterval, Rate{})
		if count := m.answerRequests(source).inventoryCount; count == 0 || count > backgroundCredit {
			t.Fatalf("%d passes started at %v, expected 1 to %d", count, m.now, backgroundCredit)
		}
	}
}

func TestUrgentPassNeedsNoCredit(t *testing.T) {
	const memberCount = 300
	m := newTestMember(t, memberCount, nil)
	m.Restart()
	m.answerRequests(newTestMember(t, memberCount, nil))
	m.QueueUrgentPass(memberCount)
	if m.Advance(Rate{}); len(m.sent) != 1 || m.sent[0].member != memberCount {
		t.Errorf("sent %v, expected one request to member %d", m.sent, memberCount)
	}
}

// Two peers advertise a message and never deliver it. Each may delay it by one timeout.
func TestTwoPeersCannotWithholdMessageAlternately(t *testing.T) {
	for _, isRelease := range []bool{false, true} {
		source := newTestMember(t, 4, buildMessages(4, 1))
		source.isRelease = isRelease
		checkAlternateWithholding(t, source)
	}
}

func checkAlternateWithholding(t *testing.T, source *testMember) {
	for honest := 2; honest <= 4; honest++ {
		for orderIndex := range 4 {
			m := newTestMember(t, 4, nil)
			m.orderIndex = orderIndex
			m.Restart()
			m.Advance(Rate{})
			for m.now < 2*claimTimeout {
				// The honest member's page arrives last.
				for _, member := range []int{2 + (honest-1)%3, 2 + honest%3, honest} {
					if request := m.peers[member].request; request != nil {
						m.deliverInventory(member, source.buildInventory(&wire.InventoryRequest{Id: request.id, WantsSummary: true}))
					}
				}
				if recipients := m.listFetchRecipients(); m.now < claimTimeout && len(recipients) != 1 {
					t.Fatalf("members %v were asked before the first timeout, expected one member", recipients)
				}
				m.runUntil(m.now+claimTimeout/4, Rate{claimTimeout / 4, claimTimeout / 4, 2})
			}
			if !slices.Contains(m.listFetchRecipients(), honest) {
				t.Errorf("order index %d: no fetch from member %d within %v", orderIndex, honest, m.now)
			}
		}
	}
}

func (m *testMember) listFetchRecipients() (members []int) {
	for _, sent := range m.sent {
		if sent.frame.GetFetchRequest() != nil {
			members = append(members, sent.member)
		}
	}
	return members
}

func TestFetchFromBusyPeerKeepsQueuedHashes(t *testing.T) {
	messages := buildMessages(4, 3)
	hashes := listHashes(messages)
	m := newTestMember(t, 4, nil)
	for index := range hashes {
		m.FetchFrom(2, hashes[index:index+1])
		m.FetchFrom(2, hashes[index:index+1])
	}
	if count := m.answerRequests(newTestMember(t, 4, messages)).fetchedCount; count != len(hashes) || len(m.held) != len(hashes) {
		t.Errorf("holds %d messages after fetching %d, expected %d each", len(m.held), count, len(hashes))
	}
}

// A peer can compute the digests that its own last message produces.
func TestRebuildIsCountedWhenDigestsMatch(t *testing.T) {
	messages := buildMessages(4, 320)
	for _, request := range []*wire.InventoryRequest{{GroupDigests: newTestMember(t, 4, messages).inventory.joinDigests()}, {WantsSummary: true}} {
		workCount, err := newTestMember(t, 4, messages).AnswerInventoryRequest(1, request)
		if require.NoError(t, err); workCount < len(messages) {
			t.Errorf("the work for %v is %d, expected at least %d", request, workCount, len(messages))
		}
	}
}

func TestSilentPeerGetsFewRetriesAndStopsBeingPending(t *testing.T) {
	m := newTestMember(t, 4, nil)
	m.QueuePass(2)
	if m.runUntil(requestTimeout, Rate{}); !m.HasPendingPeer() {
		t.Errorf("no peer is pending after %v", m.now)
	}
	if m.runUntil(3*requestTimeout, Rate{}); m.HasPendingPeer() {
		t.Errorf("the peer is still pending after %v", m.now)
	}
	if m.runUntil(time.Hour, Rate{}); len(m.sent) != 1+maxRetryCount {
		t.Errorf("sent %d requests, expected %d", len(m.sent), 1+maxRetryCount)
	}
}

func TestRequestsOfPeerCauseAtMostOneRetry(t *testing.T) {
	m := newTestMember(t, 4, nil)
	m.QueuePass(2)
	m.runUntil(requestTimeout, Rate{})
	m.sent = nil
	const requestCount = 10
	for range requestCount {
		if _, err := m.AnswerInventoryRequest(2, &wire.InventoryRequest{}); err != nil {
			t.Fatal(err)
		}
		m.Advance(Rate{})
	}
	if len(m.sent) != requestCount+1 {
		t.Errorf("sent %d frames, expected %d replies and one retry", len(m.sent), requestCount)
	}
}

func TestReconnectingCausesOnePassPerInterval(t *testing.T) {
	const intervalCount = 5
	m := newTestMember(t, 4, nil)
	for m.now < intervalCount*minPassInterval {
		m.SetConnection(2, true)
		m.QueuePass(2)
		m.runUntil(m.now+time.Millisecond, Rate{})
	}
	if len(m.sent) > intervalCount+1 {
		t.Errorf("sent %d requests, expected at most %d", len(m.sent), intervalCount+1)
	}
}

func TestProgressPostponesPeriodicPassesByAtMostOneInterval(t *testing.T) {
	rate := Rate{time.Second, time.Second, 1}
	m := newTestMember(t, 4, nil)
	periodTimes := map[time.Duration]bool{}
	for m.now < 10*rate.MinInterval {
		m.ReportProgress()
		m.ResetBackoff()
		m.runUntil(m.now+rate.MinInterval/4, rate)
		periodTimes[m.lastPeriodAt] = true
	}
	// The first time is the start of the rate.
	if count := len(periodTimes) - 1; count != 5 {
		t.Errorf("period count is %d after 10 intervals, expected 5", count)
	}
}

func TestLateRepliesDoNotMultiplyRequests(t *testing.T) {
	const memberCount, intervalCount = 150, 40
	m := newTestMember(t, memberCount, nil)
	m.Restart()
	m.runUntil(intervalCount*creditInterval, Rate{})
	if limit := 2 * (creditBurst + intervalCount*backgroundCredit); len(m.sent) > limit {
		t.Errorf("sent %d requests in %v without a reply, expected at most %d", len(m.sent), m.now, limit)
	}
}
