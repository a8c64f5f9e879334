package ceremony

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

func countRelayRequests(output Output) (count int) {
	for _, envelope := range output.Envelopes {
		if len(envelope.Frame.GetRelayRequest().GetAuthors()) > 0 {
			count++
		}
	}
	return count
}

// connectMember opens a connection, on which the member's first frame arrives at once.
func (f *fixture) connectMember(member int) {
	f.HandleConnection(f.clock.Instant, member, true)
	f.deliverFrame(member, f.buildLivenessFrame(true))
}

func newUnconnectedFixture(t *testing.T, memberCount int) *fixture {
	f := newFixtureOfSize(t, memberCount)
	for member := 2; member <= memberCount; member++ {
		f.HandleConnection(f.clock.Instant, member, false)
	}
	f.runUntil(testStart.Add(time.Second))
	return f
}

func TestFormingMeshPostponesRelayRequestsForBoundedTime(t *testing.T) {
	const connectionInterval = 100 * time.Millisecond
	for memberCount, isRequestExpected := range map[int]bool{16: false, 31: true} {
		f, count := newUnconnectedFixture(t, memberCount), 0
		for member := 2; member <= memberCount; member++ {
			f.connectMember(member)
			count += countRelayRequests(f.runUntil(f.clock.Wall.Add(connectionInterval)))
		}
		if (count > 0) != isRequestExpected {
			t.Errorf("a mesh that forms in %v caused %d requests; the limit of the delay is %v", time.Duration(memberCount-1)*connectionInterval, count, maxUpdateDelay)
		}
	}
}

func TestMemberWithoutLinksToMajorityAsksFewerRelays(t *testing.T) {
	for linkCount, expected := range map[int]int{14: sparseRelayCount, 15: relayCount} {
		f := newUnconnectedFixture(t, 31)
		for member := 2; member < 2+linkCount; member++ {
			f.connectMember(member)
		}
		if count := countRelayRequests(f.runUntil(f.clock.Wall.Add(time.Second))); count != expected {
			t.Errorf("with %d links the member asked %d relays, expected %d", linkCount, count, expected)
		}
	}
}

func TestRelayForwardsFirstDealingOnlyWithSecond(t *testing.T) {
	f := newFixtureOfSize(t, 7)
	f.deliverFrame(4, f.buildRelayFrame([]byte{0b10}))
	for index, expected := range []int{0, 2, 1} {
		f.runUntil(f.clock.Wall.Add(forwardInterval))
		if count := len(f.listSentMessages(f.deliverMessages(f.signAs(2, Message{Kind: KindDealing, Body: []byte{byte(index)}})), 4)); count != expected {
			t.Errorf("dealing %d made the relay forward %d, expected %d", index, count, expected)
		}
	}
}

func TestRelayJoinsMessagesOfOneIntervalAndWaitsForNoCommit(t *testing.T) {
	f := newFixtureOfSize(t, 7)
	f.deliverFrame(7, f.buildRelayFrame([]byte{0b11110}))
	var output Output
	for author := 2; author <= 5; author++ {
		output.Envelopes = append(output.Envelopes, f.deliverMessages(f.signAs(author, Message{Kind: KindConfirmation, Subject: chain.Hash{1}})).Envelopes...)
	}
	output.Envelopes = append(output.Envelopes, f.runUntil(f.clock.Wall.Add(forwardInterval)).Envelopes...)
	if count := len(f.listSentMessages(output, 7)); count != 4 || len(output.Envelopes) != 2 || !output.Envelopes[1].IsImmediate {
		t.Errorf("forwarded %d messages in %+v, expected 4 in two immediate frames", count, output.Envelopes)
	}
}
