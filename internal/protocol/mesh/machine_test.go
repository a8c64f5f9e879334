package mesh

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const testStartTime = time.Duration(0)

func makeIDs(count int) []chain.ValidatorID {
	ids := make([]chain.ValidatorID, count)
	for index := range ids {
		ids[index] = chain.ValidatorID{byte(index >> 8), byte(index)}
	}
	return ids
}

// newTestMachine returns the Machine of the first of makeIDs.
func newTestMachine() *Machine { return NewMachine(chain.ValidatorID{}, rand.New(rand.NewPCG(1, 2))) }

func TestEachPairHasOnePreferredDialerAndLoadIsEven(t *testing.T) {
	ids := makeIDs(150)
	for _, self := range ids {
		dialCount := 0
		for _, peer := range ids {
			if peer != self && IsPreferredDialer(self, peer) == IsPreferredDialer(peer, self) {
				t.Fatalf("%s and %s disagree on the preferred dialer", self, peer)
			}
			if IsPreferredDialer(self, peer) {
				dialCount++
			}
		}
		if dialCount < 50 || dialCount > 100 {
			t.Errorf("%s dials %d peers, expected about 75", self, dialCount)
		}
	}
}

func TestDialBudgetLimitsRateAndStarvesNoPeer(t *testing.T) {
	ids := makeIDs(chain.MaxCommitteeSize)
	machine := newTestMachine()
	isDialed := map[chain.ValidatorID]bool{}
	dialCount := 0
	output := machine.SetPeers(testStartTime, ids)
	for now := testStartTime; len(isDialed) < len(ids)-1; {
		for pending := output.Dials; len(pending) > 0; pending = append(pending[1:], output.Dials...) {
			isDialed[pending[0]] = true
			dialCount++
			pending = append(pending, machine.HandleDialFailure(now, pending[0], false).Dials...)
			output = machine.HandleAddressChange(now, pending[0])
		}
		elapsed := now - testStartTime
		if limit := DialBurst + 1 + int(elapsed.Seconds()*DialsPerSecond); dialCount > limit || elapsed > time.Minute {
			t.Fatalf("%d dials (limit %d) reached %d peers in %s", dialCount, limit, len(isDialed), elapsed)
		}
		now = output.WakeAt.GetTime()
		output = machine.HandleTimer(now)
	}
}

func TestDialsWithoutAddressLeaveBudgetUnused(t *testing.T) {
	ids := makeIDs(DialBurst)
	machine, now := newTestMachine(), testStartTime
	failDials := func(output Output) {
		for pending := output.Dials; len(pending) > 0; pending = pending[1:] {
			pending = append(pending, machine.HandleMissingAddress(now, pending[0]).Dials...)
		}
	}
	failDials(machine.SetPeers(now, ids))
	failDials(machine.RedialPeers(now, ids))
	now += MinRedialInterval
	for _, id := range ids[1:] {
		isDialed := slices.Contains(machine.HandleAddressChange(now, id).Dials, id)
		if IsPreferredDialer(ids[0], id) && !isDialed {
			t.Fatalf("the first address of %s started no dial", id)
		}
		machine.HandleConnection(now, Connection{Peer: id, Outbound: isDialed})
	}
}

func TestReconnectingPeerCannotPostponeFallbackDial(t *testing.T) {
	peers := slices.DeleteFunc(makeIDs(200)[1:], func(id chain.ValidatorID) bool { return IsPreferredDialer(chain.ValidatorID{}, id) })
	machine, now := newTestMachine(), testStartTime
	machine.SetPeers(now, peers)
	for _, id := range peers[1:] {
		machine.HandleConnection(now, Connection{Peer: id})
	}
	// The second peer reconnects in a loop, which must not postpone the dial to the first.
	for len(machine.HandleConnection(now, Connection{Peer: peers[1]}).Dials) == 0 && now-testStartTime < time.Minute {
		now += 10 * time.Millisecond
	}
	expected := minFallbackDelay + 2*initialDialTime
	if delay := now - testStartTime; (delay - expected).Abs() > 10*time.Millisecond {
		t.Errorf("the dial started after %s, expected %s", delay, expected)
	}
}

// selectPeersByPreference returns one peer of newTestMachine for each result of IsPreferredDialer.
func selectPeersByPreference() map[bool]chain.ValidatorID {
	peers := map[bool]chain.ValidatorID{}
	for _, id := range makeIDs(16)[1:] {
		peers[IsPreferredDialer(chain.ValidatorID{}, id)] = id
	}
	return peers
}

func TestFallbackDelayFollowsOnlyRecentDialTimes(t *testing.T) {
	peers := selectPeersByPreference()
	for sampleAge, dialTime := range map[time.Duration]time.Duration{time.Second: 5 * time.Second, time.Hour: initialDialTime} {
		machine, now := newTestMachine(), testStartTime+5*time.Second
		machine.SetPeers(testStartTime, []chain.ValidatorID{peers[true]})
		machine.HandleConnection(now, Connection{Peer: peers[true], Outbound: true})
		now += sampleAge
		delay := machine.SetPeers(now, []chain.ValidatorID{peers[true], peers[false]}).WakeAt.GetTime() - now
		if delay != minFallbackDelay+2*dialTime {
			t.Errorf("%s after a dial of 5 s, the fallback delay is %s", sampleAge, delay)
		}
	}
}

func TestAddressFloodStartsOneDialPerInterval(t *testing.T) {
	ids := makeIDs(8)
	machine := newTestMachine()
	machine.SetPeers(testStartTime, ids)
	dialCounts := map[chain.ValidatorID]int{}
	for elapsed := time.Duration(0); elapsed < 100*MinRedialInterval; elapsed += 10 * time.Millisecond {
		for _, id := range ids {
			for _, dialed := range machine.HandleAddressChange(testStartTime+elapsed, id).Dials {
				dialCounts[dialed]++
			}
		}
	}
	for _, id := range ids[1:] {
		if dialCounts[id] < 1 || dialCounts[id] > 100 {
			t.Errorf("%s was dialed %d times, expected 1 to 100", id.Short(), dialCounts[id])
		}
	}
}

func TestHeldConnectionsAreBoundedAndLeaveRoomForPeers(t *testing.T) {
	ids := makeIDs(MaxHeldConnections + 3)
	peer, excess := ids[len(ids)-1], ids[len(ids)-2]
	machine := newTestMachine()
	machine.SetPeers(testStartTime, []chain.ValidatorID{peer})
	for _, id := range ids[1:] {
		output := machine.HandleConnection(testStartTime, Connection{Peer: id})
		if (len(output.Closed) == 1) != (id == excess) || (len(output.Activated) == 1) != (id == peer) {
			t.Fatalf("connection from %s gives %+v", id.Short(), output)
		}
	}
	if count := len(machine.HandleTimer(testStartTime + HoldTimeout).Closed); count != MaxHeldConnections {
		t.Errorf("%d held connections were closed, expected %d", count, MaxHeldConnections)
	}
}

func TestTransientConnectionsAreBoundedAndEvictTheOldest(t *testing.T) {
	ids := makeIDs(MaxTransientConnections + 2)[1:]
	machine, now := newTestMachine(), testStartTime
	var closed []Connection
	for _, id := range ids {
		now += time.Millisecond
		output := machine.HandleConnection(now, Connection{Peer: id, IsTransient: true})
		if closed = append(closed, output.Closed...); len(output.Activated) != 1 {
			t.Fatalf("connection from %s gives %+v", id.Short(), output)
		}
	}
	if len(closed) != 1 || closed[0].Peer != ids[0] {
		t.Errorf("closed %+v, expected the first connection", closed)
	}
	if count := len(machine.HandleTimer(now + TransientTimeout).Closed); count != MaxTransientConnections {
		t.Errorf("%d transient connections were closed, expected %d", count, MaxTransientConnections)
	}
}

func TestConcurrentDialsAreBoundedUntilTheyLookUnanswered(t *testing.T) {
	machine := newTestMachine()
	output := machine.SetPeers(testStartTime, makeIDs(chain.MaxCommitteeSize))
	if len(output.Dials) != MaxConcurrentDials {
		t.Fatalf("%d dials started, expected %d", len(output.Dials), MaxConcurrentDials)
	}
	if output = machine.HandleDialFailure(testStartTime, output.Dials[0], false); len(output.Dials) != 1 {
		t.Fatalf("%d dials followed a failure, expected 1", len(output.Dials))
	}
	if count := len(machine.HandleTimer(testStartTime + minDialSlotTime + 4*initialDialTime).Dials); count != MaxConcurrentDials {
		t.Errorf("%d dials started beside the unanswered ones, expected %d", count, MaxConcurrentDials)
	}
}

func TestRestartedMemberOfTheLargestHandoverDialsAllPeersAtOnce(t *testing.T) {
	const peerCount = chain.MaxWeightedCommitteeSize * 4 / 3
	machine := newTestMachine()
	now, output := testStartTime, machine.SetPeers(testStartTime, makeIDs(1+peerCount))
	for connectedCount := 0; connectedCount < peerCount; output = machine.HandleTimer(now) {
		for pending := output.Dials; len(pending) > 0; pending = append(pending[1:], output.Dials...) {
			connectedCount++
			output = machine.HandleConnection(now, Connection{Peer: pending[0], Outbound: true})
		}
		if now-testStartTime > time.Second {
			t.Fatalf("%d peers are connected after %s, expected %d within 1s", connectedCount, now-testStartTime, peerCount)
		}
		now += maxScanDelay
	}
}

func TestSlotOfSuccessfulDialIsReusedWithinScanDelay(t *testing.T) {
	machine := newTestMachine()
	dialed := machine.SetPeers(testStartTime, makeIDs(chain.MaxCommitteeSize)).Dials[0]
	wakeAt := machine.HandleConnection(testStartTime, Connection{Peer: dialed, Outbound: true}).WakeAt
	if count := len(machine.HandleTimer(wakeAt.GetTime()).Dials); count != 1 || !wakeAt.IsDue(testStartTime+maxScanDelay) {
		t.Errorf("%d dials started at %s, expected 1 within %s", count, wakeAt.GetTime(), maxScanDelay)
	}
}

// One peer answers each refused dial with a short connection, so it keeps looking like a heal.
func TestFlappingPeerCausesFewDialsToOfflinePeers(t *testing.T) {
	const duration = time.Hour
	ids := makeIDs(50)
	flapping := ids[1]
	machine := newTestMachine()
	dialCounts := map[bool]int{}
	output := machine.SetPeers(testStartTime, ids)
	for now := testStartTime; now-testStartTime < duration; output = machine.HandleTimer(now) {
		for pending := output.Dials; len(pending) > 0; pending = append(pending[1:], output.Dials...) {
			dialCounts[pending[0] == flapping]++
			output = machine.HandleDialFailure(now, pending[0], false)
			if connection := (Connection{Peer: flapping}); pending[0] == flapping {
				pending = slices.Concat(pending, output.Dials, machine.HandleConnection(now, connection).Dials)
				output = machine.HandleDisconnection(now, connection)
			}
		}
		now = output.WakeAt.GetTime()
	}
	if limit := int(duration/ProbeInterval) + len(ids)*int(duration/MaxBackoff); dialCounts[false] > limit || dialCounts[true] < 100 {
		t.Errorf("%d returns caused %d other dials, expected at most %d", dialCounts[true], dialCounts[false], limit)
	}
}

// A third of the peers ignore each dial and then connect briefly, while another third is cut off.
func TestFakedHealsDoNotDelayRealOne(t *testing.T) {
	ids := makeIDs(150)
	for healAt := time.Minute; healAt < 10*time.Minute; healAt += 257 * time.Second {
		malicious, cutOff := ids[1:50], slices.Clone(ids[50:100])
		machine, now := newTestMachine(), testStartTime
		var pending []chain.ValidatorID
		var wakeAt time.Duration
		applyOutput := func(output Output) {
			pending = append(pending, output.Dials...)
			wakeAt = output.WakeAt.GetTime()
		}
		applyOutput(machine.SetPeers(now, ids))
		for len(cutOff) > 0 {
			for ; len(pending) > 0; pending = pending[1:] {
				switch id := pending[0]; {
				case slices.Contains(malicious, id):
					applyOutput(machine.HandleDialFailure(now, id, true))
					applyOutput(machine.HandleConnection(now, Connection{Peer: id}))
					applyOutput(machine.HandleDisconnection(now, Connection{Peer: id}))
				case slices.Contains(cutOff, id) && now < healAt:
					applyOutput(machine.HandleDialFailure(now, id, true))
				default:
					applyOutput(machine.HandleConnection(now, Connection{Peer: id, Outbound: true}))
					cutOff = slices.DeleteFunc(cutOff, func(other chain.ValidatorID) bool { return other == id })
				}
			}
			if limit := 10 * time.Second; now > healAt+limit {
				t.Fatalf("%d peers are not connected %s after the heal at %s", len(cutOff), limit, healAt)
			}
			now = wakeAt
			applyOutput(machine.HandleTimer(now))
		}
	}
}

// checkArbitraryEvents feeds a Machine events in any order, stale ones included. Each connection must be closed exactly
// once, and an expected peer must always be connected, being dialed, or due for a dial.
func checkArbitraryEvents(t *rapid.T) {
	ids := makeIDs(4)
	peerGenerator := rapid.SampledFrom(ids[1:])
	machine, now := newTestMachine(), testStartTime
	connections := []Connection{{}}
	isOpen, isDialing := map[Connection]bool{}, map[chain.ValidatorID]bool{}
	var expectedPeers []chain.ValidatorID

	checkOutput := func(output Output) {
		for _, id := range output.CancelledDials {
			isDialing[id] = false
		}
		for _, id := range output.Dials {
			if isDialing[id] {
				t.Fatalf("second dial to %s", id.Short())
			}
			isDialing[id] = true
		}
		for _, connection := range output.Closed {
			if !isOpen[connection] {
				t.Fatalf("connection %d is closed twice", connection.ID)
			}
			delete(isOpen, connection)
		}
		for _, connection := range output.Activated {
			if !isOpen[connection] {
				t.Fatalf("closed connection %d is activated", connection.ID)
			}
		}
		isConnected := map[chain.ValidatorID]bool{}
		for connection := range isOpen {
			isConnected[connection.Peer] = true
		}
		if len(isConnected) != len(isOpen) {
			t.Fatalf("%d connections are open to %d peers", len(isOpen), len(isConnected))
		}
		isDialDue := output.WakeAt.GetTime() > now && output.WakeAt.GetTime()-now <= maxProbeCycle
		for _, id := range expectedPeers {
			if !isConnected[id] && !isDialing[id] && !isDialDue {
				t.Fatalf("no connection, dial or timer for %s", id.Short())
			}
		}
	}
	t.Repeat(map[string]func(*rapid.T){
		"SetPeers": func(t *rapid.T) {
			expectedPeers = rapid.SliceOf(peerGenerator).Draw(t, "peers")
			checkOutput(machine.SetPeers(now, expectedPeers))
		},
		"HandleConnection": func(t *rapid.T) {
			connection := Connection{
				ID: uint64(len(connections)), Peer: peerGenerator.Draw(t, "peer"), Outbound: rapid.Bool().Draw(t, "outbound"),
				Nonce: Nonce{rapid.ByteMax(1).Draw(t, "nonce")}, IsTransient: rapid.Bool().Draw(t, "transient"),
			}
			connections, isOpen[connection] = append(connections, connection), true
			checkOutput(machine.HandleConnection(now, connection))
		},
		"HandleDisconnection": func(t *rapid.T) {
			connection := rapid.SampledFrom(connections).Draw(t, "connection")
			delete(isOpen, connection)
			checkOutput(machine.HandleDisconnection(now, connection))
		},
		"HandleDialFailure": func(t *rapid.T) {
			id := peerGenerator.Draw(t, "peer")
			isDialing[id] = false
			checkOutput(machine.HandleDialFailure(now, id, rapid.Bool().Draw(t, "isUnreachable")))
		},
		"HandleAddressChange": func(t *rapid.T) { checkOutput(machine.HandleAddressChange(now, peerGenerator.Draw(t, "peer"))) },
		"RedialPeers":         func(t *rapid.T) { checkOutput(machine.RedialPeers(now, rapid.SliceOf(peerGenerator).Draw(t, "peers"))) },
		"RequestConnections": func(t *rapid.T) {
			checkOutput(machine.RequestConnections(now, rapid.SliceOf(peerGenerator).Draw(t, "peers")))
		},
		"HandleTimer": func(*rapid.T) { checkOutput(machine.HandleTimer(now)) },
		"AdvanceTime": func(t *rapid.T) { now += time.Duration(rapid.IntRange(1, 40).Draw(t, "seconds")) * time.Second },
	})
	expectedPeers = nil
	checkOutput(machine.SetPeers(now+max(HoldTimeout, LeaseDuration), nil))
	for connection := range isOpen {
		if !connection.IsTransient || connection.Outbound {
			t.Fatalf("connection %d outlasts its hold and its lease", connection.ID)
		}
	}
	output := machine.SetPeers(now+TransientTimeout, nil)
	checkOutput(output)
	if len(isOpen) != 0 || len(machine.peersByID) != 0 || output.WakeAt.IsArmed() {
		t.Fatalf("without peers, %d connections, %d states and timer %s remain", len(isOpen), len(machine.peersByID), output.WakeAt.GetTime())
	}
}

func TestMachineInvariantsHoldForArbitraryEvents(t *testing.T) { rapid.Check(t, checkArbitraryEvents) }

func FuzzMachineEvents(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkArbitraryEvents)) }

// BenchmarkColdStart connects the largest committee. Own dials and inbound connections alternate, one per millisecond.
func BenchmarkColdStart(b *testing.B) {
	ids := makeIDs(chain.MaxCommitteeSize)
	dialers := slices.DeleteFunc(slices.Clone(ids[1:]), func(id chain.ValidatorID) bool { return IsPreferredDialer(ids[0], id) })
	for b.Loop() {
		machine, now := newTestMachine(), testStartTime
		pending := map[bool][]chain.ValidatorID{false: dialers, true: machine.SetPeers(now, ids).Dials}
		for isOutbound := true; len(pending[true])+len(pending[false]) > 0; isOutbound = !isOutbound {
			now += time.Millisecond
			if peers := pending[isOutbound]; len(peers) > 0 {
				pending[isOutbound] = peers[1:]
				pending[true] = append(pending[true], machine.HandleConnection(now, Connection{Peer: peers[0], Outbound: isOutbound}).Dials...)
			}
		}
	}
}

func TestMeshConnectionOfFormerPeerIsReadWhileItIsListed(t *testing.T) {
	machine, connection := newTestMachine(), Connection{Peer: makeIDs(2)[1]}
	machine.SetFormerPeers(testStartTime, []chain.ValidatorID{connection.Peer})
	activated := machine.HandleConnection(testStartTime, connection).Activated
	closedEarly := machine.HandleTimer(2 * HoldTimeout).Closed
	closed := machine.SetFormerPeers(2*HoldTimeout, nil).Closed
	if len(activated) != 1 || len(closedEarly) != 0 || len(closed) != 1 {
		t.Errorf("activated %v, closed %v after a hold and %v at the end; expected one, none and one", activated, closedEarly, closed)
	}
}

func TestNodeWithoutConnectionsDialsEveryPeerWithinThreeMinutes(t *testing.T) {
	ids, machine, dialedAt := makeIDs(chain.DefaultCommitteeSize), newTestMachine(), map[chain.ValidatorID]time.Duration{}
	machine.SetGossipConnected(true)
	pending := machine.SetPeers(testStartTime, ids).Dials
	for now := testStartTime; now < 10*time.Minute; now += 50 * time.Millisecond {
		for pending = append(pending, machine.HandleTimer(now).Dials...); len(pending) > 0; pending = pending[1:] {
			dialedAt[pending[0]] = now
			pending = append(pending, machine.HandleDialFailure(now, pending[0], true).Dials...)
		}
		for _, id := range ids[1:] {
			if now-dialedAt[id] > 3*time.Minute {
				t.Fatalf("at %s, peer %s was last dialed at %s", now, id.Short(), dialedAt[id])
			}
		}
	}
}

func TestLateGossipLinkDelaysNoPreferredDial(t *testing.T) {
	ids := makeIDs(chain.DefaultCommitteeSize)
	for linkAt := 2 * time.Minute; linkAt < 8*time.Minute; linkAt += time.Minute {
		machine, dialedAt := newTestMachine(), map[chain.ValidatorID]time.Duration{}
		pending := machine.SetPeers(testStartTime, ids).Dials
		for now := testStartTime; now < linkAt+4*time.Minute; now += 250 * time.Millisecond {
			machine.SetGossipConnected(now >= linkAt)
			for pending = append(pending, machine.HandleTimer(now).Dials...); len(pending) > 0; pending = pending[1:] {
				peer := pending[0]
				if gap := now - dialedAt[peer]; gap > 3*time.Minute && IsPreferredDialer(machine.self, peer) {
					t.Fatalf("with a gossip link from %s, peer %s was not dialed for %s", linkAt, peer.Short(), gap)
				}
				dialedAt[peer] = now
				pending = append(pending, machine.HandleDialFailure(now, peer, true).Dials...)
			}
		}
		for _, peer := range ids[1:] {
			if dialedAt[peer] < linkAt {
				t.Fatalf("peer %s was not dialed after %s", peer.Short(), linkAt)
			}
		}
	}
}

// Two members reach only each other, from a moment after all their dials have failed. Neither has a gossip link.
func TestIsolatedPairWithoutGossipLinkDialsWithinThreeMinutes(t *testing.T) {
	const healAt = 5 * time.Minute
	ids, isDialed := makeIDs(chain.DefaultCommitteeSize), map[[2]chain.ValidatorID]bool{}
	members := ids[:12]
	var violation error
	for _, self := range members {
		machine, lastDialAt := newTestMachine(), map[chain.ValidatorID]time.Duration{}
		machine.self = self
		pending := machine.SetPeers(testStartTime, ids).Dials
		for now := testStartTime; now < healAt+3*time.Minute; now += 250 * time.Millisecond {
			for pending = append(pending, machine.HandleTimer(now).Dials...); len(pending) > 0; pending = pending[1:] {
				isDialed[[2]chain.ValidatorID{self, pending[0]}] = now >= healAt
				// If this end accepts no connections, only its own dial counts.
				if gap := now - lastDialAt[pending[0]]; gap > 3*time.Minute {
					violation = fmt.Errorf("%s has not dialed %s for %s", self.Short(), pending[0].Short(), gap)
				}
				lastDialAt[pending[0]] = now
				pending = append(pending, machine.HandleDialFailure(now, pending[0], true).Dials...)
			}
		}
	}
	if expected := len(members) * (len(ids) - 1); len(isDialed) != expected {
		t.Fatalf("the members dialed %d peers in all, expected %d", len(isDialed), expected)
	}
	for index, first := range members {
		for _, second := range members[:index] {
			if !isDialed[[2]chain.ValidatorID{first, second}] && !isDialed[[2]chain.ValidatorID{second, first}] {
				t.Errorf("neither %s nor %s dialed the other", first.Short(), second.Short())
			}
		}
	}
	require.KnownBug(t, "network-8", violation)
}

// A member without the announcement never dials, and shows as unreachable until the fallback dial. One that does not
// reply has 10 s.
func TestSlowPeerDoesNotDelayFallbackDialToAnother(t *testing.T) {
	const limit = 10 * time.Second
	peers := selectPeersByPreference()
	machine, now := newTestMachine(), testStartTime+limit-time.Second
	machine.SetPeers(testStartTime, []chain.ValidatorID{peers[true], peers[false]})
	output := machine.HandleConnection(now, Connection{Peer: peers[true], Outbound: true})
	for !slices.Contains(output.Dials, peers[false]) {
		if !output.WakeAt.IsArmed() {
			t.Fatal("no fallback dial is scheduled")
		}
		now = output.WakeAt.GetTime()
		output = machine.HandleTimer(now)
	}
	var violation error
	if delay := now - testStartTime; delay > limit {
		violation = fmt.Errorf("the fallback dial started after %s, expected at most %s", delay, limit)
	}
	require.KnownBug(t, "K9", violation)
}
