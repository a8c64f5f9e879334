package transcriptsync

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	testGroupCount  = 3
	testReplyLength = 8
)

type testMessage struct {
	Entry
	group int
}

type testMember struct {
	*Syncer
	t    testing.TB
	held map[chain.Hash]testMessage
	// heldAuthors has a key by author for each held message.
	heldAuthors map[key]bool
	need        Need
	// isAdmitted may refuse a fetched message.
	isAdmitted func(chain.Hash) bool
	// isRelease makes the member ignore the fields that 32be1b4 does not know.
	isRelease, needsAllPeers, isCatchingUp bool
	sent                                   []sentFrame
}

type sentFrame struct {
	member int
	frame  *wire.CeremonyFrame
}

// traffic counts what a member has received.
type traffic struct {
	inventoryCount, inventoryBytes, listedCount, fetchedCount int
}

// buildMessages returns count messages. Members 2 to memberCount take turns to sign one in each group, view by view.
func buildMessages(memberCount, count int) []testMessage {
	messages := make([]testMessage, count)
	for index := range messages {
		turn := index / (memberCount - 1)
		entry := Entry{Hash: sha256.Sum256(fmt.Append(nil, index)), View: uint32(turn / testGroupCount), Author: 2 + index%(memberCount-1)}
		messages[index] = testMessage{entry, turn % testGroupCount}
	}
	return messages
}

// buildConflict returns another message of the same author, group and view.
func buildConflict(message testMessage) testMessage {
	message.Hash = sha256.Sum256(message.Hash[:])
	return message
}

func listHashes(messages []testMessage) (hashes []chain.Hash) {
	for _, message := range messages {
		hashes = append(hashes, message.Hash)
	}
	return hashes
}

// newTestMember returns member 1, connected to all others.
func newTestMember(t testing.TB, memberCount int, messages []testMessage) *testMember {
	m := &testMember{
		t: t, held: map[chain.Hash]testMessage{}, heldAuthors: map[key]bool{}, need: NeedMessages, isAdmitted: func(chain.Hash) bool { return true },
	}
	config := Config{
		Committee: committee.NewEqual(memberCount, 1), GroupCount: testGroupCount, ListEntries: m.listGroup,
		SelectNeed: func(int) Need { return m.need },
		IsMissing:  func(hash chain.Hash) bool { return !m.holds(hash) },
		LacksAuthor: func(subgroup Subgroup, author int) bool {
			return !m.heldAuthors[key{subgroup: subgroup, author: author}]
		},
		NeedsMorePeers: func() bool { return m.needsAllPeers || !m.GetSynced().ExceedsFaultLimit() },
		IsCatchingUp:   func() bool { return m.isCatchingUp },
		NeedsShare:     func() bool { return false },
		Send:           func(member int, frame *wire.CeremonyFrame) { m.sent = append(m.sent, sentFrame{member, frame}) },
	}
	for member := 1; member <= memberCount; member++ {
		config.PeerOrder = append(config.PeerOrder, member)
	}
	m.Syncer = New(config)
	for _, message := range messages {
		m.addMessage(message)
	}
	for member := 2; member <= memberCount; member++ {
		m.SetConnection(member, true)
	}
	return m
}

func (m *testMember) holds(hash chain.Hash) bool {
	_, isHeld := m.held[hash]
	return isHeld
}

func (m *testMember) addMessage(message testMessage) {
	m.held[message.Hash] = message
	m.heldAuthors[key{subgroup: Subgroup{message.group, message.View}, author: message.Author}] = true
	m.InvalidateGroup(message.group)
}

func (m *testMember) listGroup(group int) (entries []Entry) {
	for message := range maps.Values(m.held) {
		if message.group == group {
			entries = append(entries, message.Entry)
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.View, b.View), a.Author-b.Author, CompareHashes(a.Hash, b.Hash))
	})
	return entries
}

// answerRequests plays every peer with source until no request is left. Replies to fetches by hash are truncated.
func (m *testMember) answerRequests(source *testMember) (received traffic) {
	for m.Advance(Rate{}); len(m.sent) > 0; m.Advance(Rate{}) {
		member, frame := m.sent[0].member, m.sent[0].frame
		m.sent = m.sent[1:]
		if request := frame.GetInventoryRequest(); request != nil {
			reply := source.buildInventory(request)
			received.inventoryCount++
			received.inventoryBytes += proto.Size(reply)
			received.listedCount += len(reply.GetHashes()) / hashSize
			m.deliverInventory(member, reply)
			continue
		}
		named, byAuthor, _, err := source.DecodeFetch(frame.GetFetchRequest())
		require.NoError(m.t, err)
		answered := named[:min(len(named), testReplyLength)]
		for _, hash := range slices.Concat(answered, byAuthor) {
			received.fetchedCount++
			if m.isAdmitted(hash) {
				m.addMessage(source.held[hash])
			}
		}
		m.HandleBatch(member, &wire.MessageBatch{FetchId: frame.GetFetchRequest().GetId(), UnansweredCount: uint32(len(named) - len(answered))})
	}
	return received
}

func (m *testMember) buildInventory(request *wire.InventoryRequest) *wire.Inventory {
	if m.isRelease {
		request.WantsSummary = false
		request.ExcludedGroups = 0
	}
	_, err := m.AnswerInventoryRequest(1, request)
	require.NoError(m.t, err)
	return m.sent[len(m.sent)-1].frame.GetInventory()
}

func (m *testMember) deliverInventory(member int, reply *wire.Inventory) {
	_, err := m.HandleInventory(member, reply)
	require.NoError(m.t, err)
}

// syncWith runs one pass with source, which must end.
func (m *testMember) syncWith(source *testMember) traffic {
	m.synced.Remove(2)
	m.SetTime(m.now+minPassInterval, 0)
	m.QueuePass(2)
	received := m.answerRequests(source)
	if !m.IsSynced(2) {
		m.t.Fatalf("the pass has not ended after %+v", received)
	}
	return received
}

func (m *testMember) runUntil(end time.Duration, rate Rate) {
	for m.Advance(rate); m.now < end; m.Advance(rate) {
		wake := timing.NewDeadline(end)
		m.AddDeadlines(&wake)
		m.SetTime(wake.GetTime(), 0)
	}
}
