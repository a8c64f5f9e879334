package transcriptsync

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestOnePassFetchesMessagesThatDependOnLastPage(t *testing.T) {
	messages := buildMessages(4, 10*ComputePageLength(4))
	for _, isRelease := range []bool{false, true} {
		m, source := newTestMember(t, 4, nil), newTestMember(t, 4, messages)
		source.isRelease = isRelease
		last := slices.MaxFunc(source.listGroup(testGroupCount-1), func(a, b Entry) int { return CompareHashes(a.Hash, b.Hash) }).Hash
		m.need = NeedHashes
		m.isAdmitted = func(hash chain.Hash) bool { return hash == last || m.holds(last) }
		if m.syncWith(source); len(m.held) != len(messages) {
			t.Errorf("holds %d of %d messages; isRelease: %t", len(m.held), len(messages), isRelease)
		}
	}
}

func TestPassEndsAlthoughNothingIsAdmitted(t *testing.T) {
	messages := buildMessages(4, 10*ComputePageLength(4))
	for need, copyCount := range map[Need]int{NeedConflicts: 0, NeedHashes: 2, NeedAuthors: 3, NeedMessages: 3} {
		m := newTestMember(t, 4, nil)
		m.need = need
		m.isAdmitted = func(chain.Hash) bool { return false }
		if count := m.syncWith(newTestMember(t, 4, messages)).fetchedCount; count != copyCount*len(messages) {
			t.Errorf("need %d: fetched %d messages, expected each of %d %d times", need, count, len(messages), copyCount)
		}
	}
}

func TestOneMissingMessageCostsOneSummaryAndOneMessage(t *testing.T) {
	const memberCount, subgroupCount = 1000, 7
	messages := buildMessages(memberCount, subgroupCount*(memberCount-1))
	// Each lacks a message of the other, so their digests differ also after the fetch.
	m := newTestMember(t, memberCount, messages[1:])
	received := m.syncWith(newTestMember(t, memberCount, slices.Delete(slices.Clone(messages), 1, 2)))
	if limit := subgroupCount * (memberCount/8 + 2*digestSize); received.inventoryCount != 1 || received.inventoryBytes > limit || received.fetchedCount != 1 {
		t.Errorf("received %+v, expected one inventory of at most %d bytes, and one message", received, limit)
	}
}

func TestConflictListsOnlyItsGroup(t *testing.T) {
	messages := buildMessages(7, 18)
	conflict := buildConflict(messages[0])
	source := newTestMember(t, 7, append([]testMessage{conflict}, messages[1:]...))
	for _, need := range []Need{NeedConflicts, NeedMessages, NeedHashes} {
		m := newTestMember(t, 7, messages)
		m.need = need
		expected := len(source.listGroup(conflict.group))
		if received := m.syncWith(source); received.listedCount != expected || received.fetchedCount != 1 || !m.holds(conflict.Hash) {
			t.Errorf("need %d: received %+v, expected the %d hashes of one group, and the conflicting message", need, received, expected)
		}
	}
}

func TestPageOfReleaseOmitsEqualGroups(t *testing.T) {
	messages := buildMessages(4, 12)
	m, source := newTestMember(t, 4, messages[2:]), newTestMember(t, 4, messages[1:])
	source.isRelease = true
	m.syncWith(source)
	source.addMessage(messages[0])
	if count, expected := m.syncWith(source).listedCount, len(source.listGroup(messages[0].group)); count != expected || len(m.held) != len(messages) {
		t.Errorf("holds %d of %d messages after listing %d hashes, expected the %d of one group", len(m.held), len(messages), count, expected)
	}
}

func TestOwnMessagesAndStoredValuesAreFetchedFromUnneededGroup(t *testing.T) {
	messages := buildMessages(7, 18)
	own, stored, ownStored, unlisted := buildConflict(messages[0]), buildConflict(messages[1]), buildConflict(messages[2]), buildConflict(messages[3])
	own.Author = 1
	stored.Listing = ListedByHash
	ownStored.Author = 1
	ownStored.Listing = ListedForAuthor
	unlisted.Listing = ListedForAuthor
	// This member holds another own message in the same subgroup, and lacks other authors there.
	m := newTestMember(t, 7, []testMessage{buildConflict(own)})
	m.need = NeedConflicts
	received := m.syncWith(newTestMember(t, 7, append(messages, own, stored, ownStored, unlisted)))
	if received.fetchedCount != 3 || !m.holds(own.Hash) || !m.holds(stored.Hash) || !m.holds(ownStored.Hash) {
		t.Errorf("received %+v, expected only the two own messages and the value that is listed by hash", received)
	}
}

func TestPassExceedsLimitsOfSummary(t *testing.T) {
	for memberCount, count := range map[int]int{4: 3 * (maxSummaryLength + 1), 100: maxPageLength + 200} {
		m := newTestMember(t, memberCount, nil)
		if received := m.syncWith(newTestMember(t, memberCount, buildMessages(memberCount, count))); len(m.held) != count || received.fetchedCount != count {
			t.Errorf("holds %d messages after %+v, expected each of %d once", len(m.held), received, count)
		}
	}
}

func TestPassObtainsEveryMessageOfPeerOnce(t *testing.T) {
	const memberCount = 11
	var messages []testMessage
	for _, message := range buildMessages(memberCount, 70) {
		messages = append(messages, message, buildConflict(message))
	}
	rapid.Check(t, func(draws *rapid.T) {
		drawMember := func() *testMember {
			return newTestMember(t, memberCount, rapid.SliceOfN(rapid.SampledFrom(messages), 0, 300).Draw(draws, "messages"))
		}
		m, source := drawMember(), drawMember()
		m.need = rapid.SampledFrom([]Need{NeedMessages, NeedHashes}).Draw(draws, "need")
		source.isRelease = rapid.Bool().Draw(draws, "isRelease")
		heldCount := len(m.held)
		received := m.syncWith(source)
		for hash := range source.held {
			if !m.holds(hash) {
				draws.Fatalf("message %s is missing", hash)
			}
		}
		if received.fetchedCount != len(m.held)-heldCount {
			draws.Fatalf("fetched %d messages, of which %d were new", received.fetchedCount, len(m.held)-heldCount)
		}
	})
}

func TestMalformedAuthorSetIsNamed(t *testing.T) {
	for expected, sets := range map[string][]*wire.AuthorSet{
		"group 3":            {{Group: testGroupCount}},
		"2 bytes of authors": {{Authors: []byte{1, 1}}},
		"17 of digest":       {{Digest: make([]byte, digestSize+1)}},
		"2049 author sets":   slices.Repeat([]*wire.AuthorSet{{}}, maxSummaryLength+1),
	} {
		m := newTestMember(t, 4, nil)
		_, summaryErr := m.HandleInventory(2, &wire.Inventory{IsSummary: true, AuthorSets: sets})
		_, _, _, fetchErr := m.DecodeFetch(&wire.FetchRequest{AuthorSets: sets})
		for _, err := range []error{summaryErr, fetchErr} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected %q", err, expected)
			}
		}
	}
}

func TestInflatedSummaryCostsBoundedMemoryAndIsCharged(t *testing.T) {
	const memberCount = 1000
	m := newTestMember(t, memberCount, nil)
	m.QueuePass(2)
	m.Advance(Rate{})
	summary := &wire.Inventory{Id: m.lastRequestID, IsSummary: true}
	for view := range uint32(maxSummaryLength) {
		summary.AuthorSets = append(summary.AuthorSets, &wire.AuthorSet{View: view, Authors: bytes.Repeat([]byte{0xff}, memberCount/8)})
	}
	workCount, err := m.HandleInventory(2, summary)
	if keyCount := len(m.peers[2].pass.missing) + len(m.claims); err != nil || keyCount > maxPageLength || workCount < proto.Size(summary)/2 {
		t.Errorf("%d bytes cost %d keys and the work %d, with the error %v", proto.Size(summary), keyCount, workCount, err)
	}
}

// FuzzSyncFrames gives the frame the id that the member waits for, at both steps of a pass.
func FuzzSyncFrames(fuzz *testing.F) {
	const memberCount = 11
	messages := buildMessages(memberCount, 70)
	seed := newTestMember(fuzz, memberCount, messages)
	summary := seed.buildInventory(&wire.InventoryRequest{WantsSummary: true})
	seed.buildInventory(&wire.InventoryRequest{ExcludedGroups: 1})
	seed.QueuePass(2)
	seed.Advance(Rate{})
	for _, sent := range seed.sent {
		fuzz.Add(wire.Marshal(sent.frame))
	}
	fuzz.Add(wire.Marshal(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_FetchRequest{FetchRequest: &wire.FetchRequest{AuthorSets: summary.GetAuthorSets()}}}))
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		var frame wire.CeremonyFrame
		if wire.Unmarshal(data, &frame) != nil {
			return
		}
		m, source := newTestMember(t, memberCount, messages[5:40]), newTestMember(t, memberCount, messages)
		if named, byAuthor, _, _ := m.DecodeFetch(frame.GetFetchRequest()); len(named)+len(byAuthor) > MaxFetchLength {
			t.Fatalf("the reply has %d messages, expected at most %d", len(named)+len(byAuthor), MaxFetchLength)
		}
		_, _ = m.AnswerInventoryRequest(3, frame.GetInventoryRequest())
		m.QueuePass(3)
		for step := 0; step < 2 && frame.GetInventory() != nil; step++ {
			m.Advance(Rate{})
			frame.GetInventory().Id = m.lastRequestID
			_, _ = m.HandleInventory(3, frame.GetInventory())
			m.HandleBatch(3, &wire.MessageBatch{FetchId: m.lastRequestID})
		}
		m.runUntil(claimTimeout, Rate{})
		m.sent = nil
		if m.syncWith(source); len(m.held) != len(messages) {
			t.Fatalf("holds %d of %d messages after a pass with an honest peer", len(m.held), len(messages))
		}
	})
}
