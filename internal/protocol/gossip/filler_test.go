package gossip

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const (
	fillRoundTrip  = 100 * time.Millisecond
	fillBlockCount = 12
)

// fillPeer returns the reply of a scripted peer to a request, or nil.
type fillPeer func(keys []uint64) *Message

func serveTable(table *addresstable.Table) fillPeer {
	return func(keys []uint64) *Message {
		reply := &Message{Pong: true}
		for _, key := range keys {
			reply.Fetched = append(reply.Fetched, table.List(addresstable.SingleKey(key))...)
		}
		return reply
	}
}

// newJoiner returns a machine without links whose registry has fillBlockCount blocks, and the full table.
func newJoiner(t *testing.T) (*Machine, *addresstable.Table) {
	registry, entries := buildLargeRegistry(fillBlockCount * fetchWindowSize)
	machine := newLinkedMachine(t)
	machine.records.verify = func(*addresstable.Entry) error { return nil }
	machine.SetRegistry(registry)
	machine.HandleLinkClosed(1)
	machine.FinishStep()
	return machine, addresstable.NewTable(registry, entries)
}

// runFill links machine to peers, and returns the time and the number of requested keys until it stops filling.
func runFill(t *testing.T, machine *Machine, peers ...fillPeer) (elapsed time.Duration, keyCount int) {
	var replies []Envelope
	for index := range peers {
		openInboundLink(t, machine, LinkID(2+index), 1+index)
		replies = append(replies, Envelope{Link: LinkID(2 + index), Message: &Message{}})
	}
	for ; machine.filler.isFilling(); elapsed += fillRoundTrip {
		machine.BeginStep(testTime.Add(elapsed))
		sent := machine.FinishStep().Messages
		for _, reply := range takeValue(&replies) {
			sent = append(sent, deliverMessage(t, machine, reply.Link, reply.Message).Messages...)
		}
		for _, envelope := range sent {
			keyCount += len(envelope.Message.Requests)
			reply := peers[envelope.Link-2](envelope.Message.Requests)
			if reply != nil && envelope.Message.Ping {
				replies = append(replies, Envelope{Link: envelope.Link, Message: reply})
			}
		}
	}
	return elapsed, keyCount
}

func TestFillingNodeSpreadsItsRequestsOverAllLinks(t *testing.T) {
	machine, full := newJoiner(t)
	elapsed, keyCount := runFill(t, machine, serveTable(full), serveTable(full), serveTable(full))
	timeLimit, keyLimit := (3+fillBlockCount/3)*fillRoundTrip, full.Len()+3*fetchWindowSize
	if missing := machine.table.CountMissing(); missing > fetchWindowSize || elapsed > timeLimit || keyCount > keyLimit {
		t.Errorf("%d records are missing after %v and %d keys, limits %d, %v and %d", missing, elapsed, keyCount, fetchWindowSize, timeLimit, keyLimit)
	}
}

func TestWithholdingPeersDoNotDelayFilling(t *testing.T) {
	for _, reply := range []*Message{nil, {Pong: true}} {
		machine, full := newJoiner(t)
		peers := gossiptest.MakeList(maxInboundLinks-1, func(uint64) fillPeer { return func([]uint64) *Message { return reply } })
		elapsed, _ := runFill(t, machine, append(peers, serveTable(full))...)
		limit := (3 + fillBlockCount) * fillRoundTrip
		if missing := machine.table.CountMissing(); missing > fetchWindowSize || elapsed > limit {
			t.Errorf("with the reply %v, %d records are missing after %v, limits %d and %v", reply, missing, elapsed, fetchWindowSize, limit)
		}
	}
}

func TestRequestsForUnpublishedRecordsAreRateLimitedAndEnd(t *testing.T) {
	machine, full := newJoiner(t)
	elapsed, keyCount := runFill(t, machine, serveTable(addresstable.NewTable(nil, nil)))
	if limit := fetchWindowSize + int(elapsed/unansweredKeyPause); elapsed > tableGrowthTimeout+fillRoundTrip || keyCount > limit {
		t.Errorf("requested %d keys in %v, limits %d and %v", keyCount, elapsed, limit, tableGrowthTimeout)
	}
	summary := &Message{Digests: []addresstable.Digest{full.ComputeDigest(addresstable.KeyRange{})}}
	if countStamps(deliverMessage(t, machine, 2, summary), 2) == 0 {
		t.Error("the node ignores a summary after it has stopped filling")
	}
}

func countStamps(output Output, id LinkID) (count int) {
	for _, envelope := range output.Messages {
		if envelope.Link == id {
			count += len(envelope.Message.Stamps)
		}
	}
	return count
}

// A peer of wire version 2 never reports that it is filling.
func TestOnlyAFillingPeerGetsNoStampsOfFirstRecords(t *testing.T) {
	const newCount, updatedCount = 100, 10
	registry, entries := buildLargeRegistry(2 * fetchWindowSize)
	fetched := entries[:newCount:newCount]
	for _, entry := range entries[newCount:][:updatedCount] {
		fetched = append(fetched, addresstable.NewEntry(addresstable.Record{Validator: entry.Validator, Version: 2}))
	}
	for _, isFilling := range []bool{false, true} {
		machine := newLinkedMachine(t, entries[newCount:]...)
		machine.records.verify = func(*addresstable.Entry) error { return nil }
		machine.SetRegistry(registry)
		expected := [2]int{machine.table.Len(), newCount + updatedCount}
		if isFilling {
			expected = [2]int{0, updatedCount}
		}
		summary := &Message{Digests: []addresstable.Digest{{}}, Status: &LinkStatus{IsFilling: isFilling}}
		require.NoError(t, machine.HandleLinkOpened(LinkInfo{ID: 2, Peer: gossiptest.IDs[2]}, summary))
		listedCount := countStamps(deliverMessage(t, machine, 1, &Message{Fetched: fetched}), 2)
		machine.BeginStep(testTime.Add(repairAnnounceDelay))
		if counts := [2]int{listedCount, countStamps(machine.FinishStep(), 2)}; counts != expected {
			t.Errorf("with IsFilling %t, the listed and announced stamps are %v, expected %v", isFilling, counts, expected)
		}
	}
}
