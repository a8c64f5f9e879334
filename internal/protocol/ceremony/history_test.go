package ceremony

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/wire"
)

// newRestartedFixture returns member 1 of 4 after a restart and a sync with its only peer, member 2. It has just sent a
// query with the returned nonce.
func newRestartedFixture(t *testing.T) (*fixture, []byte) {
	f := newFixture(t)
	f.restart(testStart.Add(time.Second))
	for member, version := range map[int]int{2: clockWireVersion, 3: 0, 4: 0} {
		f.storeOutput(f.HandleConnection(f.clock.Instant, member, version))
	}
	queries := listClockQueries(f.runUntil(f.clock.Wall.Add(minClockQueryInterval)))
	f.finishSync(2)
	if len(queries) != 1 || f.sync.GetSyncedCount() != 1 || !f.guard.isCatchingUp() {
		t.Fatalf("sent %d queries and synced with %d members, expected 1 each and an unfinished catch-up", len(queries), f.sync.GetSyncedCount())
	}
	return f, queries[0].GetNonce()
}

func listClockQueries(output Output) (queries []*wire.ClockQuery) {
	for _, envelope := range output.Envelopes {
		if query := envelope.Frame.GetClockQuery(); query != nil {
			queries = append(queries, query)
		}
	}
	return queries
}

func (f *fixture) signHistory(nonce []byte, witness, historyAuthor int, history []byte) *wire.CeremonyFrame {
	reading := &wire.ClockReading{Nonce: nonce, Requester: 1, Author: uint32(witness), UnixMicroseconds: f.clock.Wall.UnixMicro(), History: history}
	reading.Signature = ed25519.Sign(f.keys[witness-1].Identity(), f.clockRelay.buildReadingBytes(reading, historyAuthor))
	return &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_ClockReading{ClockReading: reading}}
}

func TestHistoryWithAnyHigherCounterDoesNotEndCatchUp(t *testing.T) {
	for offset := 3; offset < historySize; offset += 4 {
		f, nonce := newRestartedFixture(t)
		history := f.guard.encodeHistory(1)
		history[offset]++
		if f.deliverFrame(2, f.signHistory(nonce, 3, 1, history)); !f.guard.isCatchingUp() {
			t.Errorf("a history with a higher counter %d has ended the catch-up", offset/4)
		}
	}
}

func TestOnlyFreshSignedHistoryOfThisMemberEndsCatchUp(t *testing.T) {
	f, nonce := newRestartedFixture(t)
	empty := make([]byte, historySize)
	altered := f.signHistory(nonce, 3, 1, slices.Repeat([]byte{1}, historySize))
	altered.GetClockReading().History = empty
	for name, frame := range map[string]*wire.CeremonyFrame{
		"another nonce":            f.signHistory(make([]byte, hashSize), 3, 1, empty),
		"another member's history": f.signHistory(nonce, 3, 4, empty),
		"no history":               f.signHistory(nonce, 3, 0, nil),
		"an altered history":       altered,
		"the synced peer":          f.signHistory(nonce, 2, 1, empty),
	} {
		if f.deliverFrame(2, frame); !f.guard.isCatchingUp() {
			t.Fatalf("a reading with %s has ended the catch-up", name)
		}
	}
	if f.deliverFrame(2, f.signHistory(nonce, 3, 1, empty)); f.guard.isCatchingUp() {
		t.Error("a sync and a valid history have not ended the catch-up")
	}
}

func TestHistoriesDoNotCountOnIncompleteDisk(t *testing.T) {
	f, nonce := newRestartedFixture(t)
	f.deliverMessages(f.signAs(1, Message{Kind: KindReport}))
	if f.deliverFrame(2, f.signHistory(nonce, 3, 1, make([]byte, historySize))); !f.guard.isCatchingUp() {
		t.Error("a history has ended the catch-up of a disk that lacked a message")
	}
}

func TestProxyQueriesTakeTurnsOncePerInterval(t *testing.T) {
	f := newFixture(t)
	for member, version := range map[int]int{2: clockWireVersion, 3: clockWireVersion, 4: 0} {
		f.HandleConnection(f.clock.Instant, member, version)
	}
	var requesters []byte
	for f.clock.Wall.Before(testStart.Add(3 * maxClockQueryInterval)) {
		var queries []*wire.ClockQuery
		for _, requester := range []byte{2, 3} {
			query := &wire.ClockQuery{Nonce: slices.Repeat([]byte{requester}, hashSize), Requester: uint32(requester), Members: []byte{1 << 3}, ProxyLimit: 1}
			frame := &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_ClockQuery{ClockQuery: query}}
			queries = append(queries, listClockQueries(f.deliverFrame(int(requester), frame))...)
		}
		for _, query := range append(queries, listClockQueries(f.runUntil(f.clock.Wall.Add(time.Second)))...) {
			requesters = append(requesters, query.GetNonce()[0])
		}
	}
	if expected := []byte{2, 3, 2, 3}; !slices.Equal(requesters, expected) {
		t.Errorf("sent proxy queries for members %v, expected %v", requesters, expected)
	}
}

// The history describes the requester's messages, and the requester has chosen the nonce, so the reading may be old.
func TestProxyTakesNoWitnessOrClockFromForwardedReading(t *testing.T) {
	for _, historyAuthor := range []int{1, 3} {
		f, _ := newRestartedFixture(t)
		f.HandleConnection(f.clock.Instant, 3, clockWireVersion)
		nonce := slices.Repeat([]byte{3}, hashSize)
		query := &wire.ClockQuery{Nonce: nonce, Requester: 3, Members: []byte{1 << 3}, ProxyLimit: 1, HistoryAuthor: uint32(historyAuthor)}
		for f.clockRelay.proxy.query == nil && f.clock.Wall.Before(testDeadline) {
			f.runUntil(f.clock.Wall.Add(time.Second))
			f.deliverFrame(3, &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_ClockQuery{ClockQuery: query}})
		}
		output := f.deliverFrame(2, f.signHistory(nonce, 4, historyAuthor, make([]byte, historySize)))
		if !slices.ContainsFunc(output.Envelopes, func(envelope Envelope) bool { return envelope.Frame.GetClockReading().GetRequester() == 3 }) {
			t.Fatalf("historyAuthor %d: the proxy has not forwarded the reading", historyAuthor)
		}
		if f.guard.witnesses.contains(4) || f.guard.memberClocks.readings[4].isRelayed {
			t.Errorf("historyAuthor %d: witnesses are %b and readings %+v, expected nothing relayed from member 4", historyAuthor, f.guard.witnesses, f.guard.memberClocks.readings)
		}
	}
}
