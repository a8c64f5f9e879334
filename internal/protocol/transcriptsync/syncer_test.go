package transcriptsync

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	testGroupCount  = 3
	testReplyLength = 8
)

// testMember holds messages that consist of their hash, whose last byte selects the group.
type testMember struct {
	*Syncer
	t    *testing.T
	held map[chain.Hash]bool
	// isAdmitted may refuse a fetched message.
	isAdmitted func(chain.Hash) bool
	sent       []sentFrame
}

type sentFrame struct {
	member int
	frame  *wire.CeremonyFrame
}

func buildHashes(count int) []chain.Hash {
	hashes := make([]chain.Hash, count)
	for index := range hashes {
		hashes[index] = sha256.Sum256(fmt.Append(nil, index))
	}
	return slices.SortedFunc(slices.Values(hashes), CompareHashes)
}

// newTestMember returns member 1, connected to all others.
func newTestMember(t *testing.T, memberCount int, hashes []chain.Hash) *testMember {
	m := &testMember{t: t, held: map[chain.Hash]bool{}, isAdmitted: func(chain.Hash) bool { return true }}
	for _, hash := range hashes {
		m.held[hash] = true
	}
	config := Config{
		Committee: committee.NewEqual(memberCount, 1), GroupCount: testGroupCount, ListHashes: m.listGroup,
		IsMissing:  func(hash chain.Hash) bool { return !m.held[hash] },
		NeedsShare: func() bool { return false },
		Send:       func(member int, frame *wire.CeremonyFrame) { m.sent = append(m.sent, sentFrame{member, frame}) },
	}
	for member := 1; member <= memberCount; member++ {
		config.PeerOrder = append(config.PeerOrder, member)
	}
	m.Syncer = New(config)
	for member := 2; member <= memberCount; member++ {
		m.SetConnection(member, true)
	}
	return m
}

func (m *testMember) listGroup(group int) (hashes []chain.Hash) {
	for hash := range m.held {
		if int(hash[hashSize-1])%testGroupCount == group {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// answerRequests plays every peer with source until no request is left, and returns the hashes listed and fetched.
// Fetch replies are truncated.
func (m *testMember) answerRequests(source *testMember) (listedCount, fetchedCount int) {
	for m.Advance(Rate{}); len(m.sent) > 0; m.Advance(Rate{}) {
		member, frame := m.sent[0].member, m.sent[0].frame
		m.sent = m.sent[1:]
		if request := frame.GetInventoryRequest(); request != nil {
			if _, _, err := source.AnswerInventoryRequest(2, request); err != nil {
				m.t.Fatal(err)
			}
			page := source.sent[len(source.sent)-1].frame.GetInventory()
			listedCount += len(page.GetHashes()) / hashSize
			m.deliverPage(member, page)
			continue
		}
		requested := SplitHashes(frame.GetFetchRequest().GetHashes())
		answered := requested[:min(len(requested), testReplyLength)]
		for _, hash := range answered {
			if fetchedCount++; m.isAdmitted(hash) {
				m.held[hash] = true
				m.InvalidateGroup(int(hash[hashSize-1]) % testGroupCount)
			}
		}
		m.HandleBatch(member, &wire.MessageBatch{FetchId: frame.GetFetchRequest().GetId(), UnansweredCount: uint32(len(requested) - len(answered))})
	}
	return listedCount, fetchedCount
}

func (m *testMember) deliverPage(member int, page *wire.Inventory) {
	if err := m.HandleInventory(member, page); err != nil {
		m.t.Fatal(err)
	}
}

func (m *testMember) runUntil(end time.Duration, rate Rate) {
	for m.Advance(rate); m.now < end; m.Advance(rate) {
		wake := timing.NewDeadline(end)
		m.AddDeadlines(&wake)
		m.SetTime(wake.GetTime(), 0)
	}
}

func TestOnePassFetchesMessagesThatDependOnLastPage(t *testing.T) {
	hashes := buildHashes(10 * ComputePageLength(4))
	m, last := newTestMember(t, 4, nil), hashes[len(hashes)-1]
	m.isAdmitted = func(hash chain.Hash) bool { return hash == last || m.held[last] }
	m.QueuePass(2)
	m.answerRequests(newTestMember(t, 4, hashes))
	if len(m.held) != len(hashes) || !m.IsSynced(2) {
		t.Errorf("holds %d of %d messages; synced: %v", len(m.held), len(hashes), m.IsSynced(2))
	}
}

func TestPassEndsAlthoughNothingIsAdmitted(t *testing.T) {
	hashes := buildHashes(10 * ComputePageLength(4))
	m := newTestMember(t, 4, nil)
	m.isAdmitted = func(chain.Hash) bool { return false }
	m.QueuePass(2)
	if _, count := m.answerRequests(newTestMember(t, 4, hashes)); count != 2*len(hashes) || !m.IsSynced(2) {
		t.Errorf("fetched %d messages, expected each of %d twice; synced: %v", count, len(hashes), m.IsSynced(2))
	}
}

func TestCatchUpFetchesEachMessageOnceAndReadsFewInventories(t *testing.T) {
	const memberCount = 300
	hashes := buildHashes(7 * memberCount)
	m := newTestMember(t, memberCount, nil)
	m.Restart()
	listedCount, fetchedCount := m.answerRequests(newTestMember(t, memberCount, hashes))
	if m.GetSynced().CountMembers() != memberCount-1 || fetchedCount != len(hashes) || listedCount > queuedPassBurst*len(hashes) {
		t.Errorf("synced with %d members after listing %d and fetching %d of %d messages", m.GetSynced().CountMembers(), listedCount, fetchedCount, len(hashes))
	}
}

func TestPageOmitsEqualGroups(t *testing.T) {
	hashes := buildHashes(12)
	source := newTestMember(t, 4, hashes)
	m := newTestMember(t, 4, hashes[1:])
	m.QueuePass(2)
	expected := len(source.listGroup(int(hashes[0][hashSize-1]) % testGroupCount))
	if count, _ := m.answerRequests(source); count != expected {
		t.Errorf("listed %d hashes, expected the %d of one group", count, expected)
	}
}

// Two peers advertise a message and never deliver it. Each may delay it by one timeout.
func TestTwoPeersCannotWithholdMessageAlternately(t *testing.T) {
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
						m.deliverPage(member, &wire.Inventory{Id: request.id, Hashes: JoinHashes(buildHashes(1))})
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
	hashes := buildHashes(3)
	m := newTestMember(t, 4, nil)
	for index := range hashes {
		m.FetchFrom(2, hashes[index:index+1])
		m.FetchFrom(2, hashes[index:index+1])
	}
	if _, count := m.answerRequests(newTestMember(t, 4, hashes)); count != len(hashes) || len(m.held) != len(hashes) {
		t.Errorf("holds %d messages after fetching %d, expected %d each", len(m.held), count, len(hashes))
	}
}

// A peer can compute the digests that its own last message produces.
func TestRebuildIsCountedWhenDigestsMatch(t *testing.T) {
	hashes := buildHashes(320)
	peer := newTestMember(t, 4, hashes)
	peer.inventory.update()
	request := &wire.InventoryRequest{GroupDigests: peer.inventory.joinDigests()}
	hashCount, isDifferent, err := newTestMember(t, 4, hashes).AnswerInventoryRequest(2, request)
	if hashCount != len(hashes) || isDifferent || err != nil {
		t.Errorf("result is %d, %t, %v; expected %d, false, nil", hashCount, isDifferent, err, len(hashes))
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
		if _, _, err := m.AnswerInventoryRequest(2, &wire.InventoryRequest{}); err != nil {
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
