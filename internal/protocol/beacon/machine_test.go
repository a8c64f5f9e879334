package beacon

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	testPeriod = 30 * time.Second
	// clockLead is the time since the epoch's start, on the member's clock and on that of each of its peers.
	clockLead = 2 * time.Hour
)

// testMember is the first of 150 members, and has no gossip link.
type testMember struct {
	*Machine
	now timing.Instant
	// peers holds the routes to the other members.
	peers []Route
}

func newTestMember(period chain.BeaconPeriod) *testMember {
	announcement := &chain.Announcement{Epoch: 1, EpochStart: time.Unix(1_800_000_000, 0), Threshold: 52, BeaconPeriod: period}
	var routes []Route
	for index := range byte(150) {
		announcement.Members = append(announcement.Members, chain.Validator{ID: chain.ValidatorID{index + 1}})
		routes = append(routes, Route{Peer: chain.ValidatorID{index + 1}, IsMesh: true})
	}
	member := &testMember{
		Machine: NewMachine(Config{
			Self: routes[0].Peer, Rand: rand.New(rand.NewPCG(1, 1)), ListLinks: func() []Link { return nil },
			GetClockOffset: func(chain.ValidatorID) (time.Duration, bool) { return 0, true },
			GetRoundTrip:   func(chain.ValidatorID) time.Duration { return 0 },
		}),
		now:   timing.Instant{Wall: announcement.EpochStart.Add(clockLead), Monotonic: time.Second},
		peers: routes[1:],
	}
	member.SetEpochs(member.now, []Epoch{{
		PlannedEpoch: handover.PlannedEpoch{Epoch: handover.NewEpoch(announcement, testPeriod), IsActive: true, HasMesh: true},
		Announcement: announcement, Keys: NewBLSKeys(announcement, &chain.Certificate{}, routes[0].Peer, []dkg.Share{{31: 1}}),
		IsSigner: true, Rounds: &RoundSet{},
	}})
	return member
}

// runJobs returns the number of sent messages with a partial signature.
func (m *testMember) runJobs() (partialCount int) {
	m.HandleTimer(m.now)
	for _, class := range []Class{ClassForeground, ClassBackground} {
		for job := m.TakeJob(class); job != nil; job = m.TakeJob(class) {
			job.Run()
			for _, envelope := range m.HandleJob(m.now, job).Messages {
				if envelope.Message.Kind == KindPartial {
					partialCount++
				}
			}
		}
	}
	return partialCount
}

// The member's clock may be two hours ahead, and its first f connections may be malicious members that report that time.
func TestFirstPeersCannotConfirmClockThatIsAhead(t *testing.T) {
	for peerCount, expectsPartials := range map[int]bool{1: false, 49: false, 50: true} {
		member := newTestMember(0)
		for _, route := range member.peers[:peerCount] {
			member.HandleConnected(member.now, route)
		}
		for round := range uint64(clockLead / testPeriod) {
			member.HandleMessage(member.now, member.peers[0], Message{Key: Key{1, round + 2}, Kind: KindRequest})
		}
		if partialCount := member.runJobs(); (partialCount > 0) != expectsPartials {
			t.Errorf("with %d peers the member sent %d partial signatures, expected any: %t", peerCount, partialCount, expectsPartials)
		}
	}
}

func TestCollectorKeepsBoundedPartialsAboveItsMarkAndSignsNone(t *testing.T) {
	const roundCount = 1000
	member := newTestMember(chain.ChainPaced)
	senders := member.peers[:2]
	for _, route := range senders {
		member.HandleConnected(member.now, route)
		for round := range uint64(roundCount) {
			for _, kind := range []Kind{KindRequest, KindPartial, KindHighestRound} {
				member.HandleMessage(member.now, route, Message{Key: Key{1, round + 1}, Kind: kind, Partial: make([]byte, 96), IsUrgent: true})
			}
		}
	}
	heldCount := 0
	for round := range uint64(roundCount) {
		heldCount += member.CountPartials(Key{1, round + 1})
	}
	sentCount := member.runJobs()
	if mark := member.GetReleaseMark(1); heldCount != 64*len(senders) || sentCount != 0 || mark != 0 {
		t.Errorf("%d partial signatures are held, %d were sent, and the mark is %d; expected 64 per sender, 0 and 0", heldCount, sentCount, mark)
	}
}

func TestQueuedSignatureIsNotSentAfterTheEpochsEnd(t *testing.T) {
	member := newTestMember(0)
	for _, route := range member.peers {
		member.HandleConnected(member.now, route)
	}
	member.HandleTimer(member.now)
	job := member.TakeJob(ClassForeground)
	member.endEpoch()
	job.Run()
	if sent := member.HandleJob(member.now, job).Messages; len(sent) > 0 {
		t.Errorf("the member sent %v, expected nothing", sent)
	}
}

// The receiver would otherwise ignore this honest member for the rest of the epoch.
func TestInvalidPartialIsNotProxied(t *testing.T) {
	const signerShareIndex = 3
	member := newTestMember(chain.ChainPaced)
	key := Key{1, 1}
	subscriber, signer := member.peers[0], member.peers[signerShareIndex-2]
	member.ReleaseRound(member.now, key)
	member.HandleMessage(member.now, subscriber, Message{Key: key, Kind: KindRequest, Unconnected: big.NewInt(1 << signerShareIndex)})
	member.runJobs()
	sent := member.HandleMessage(member.now, signer, Message{Key: key, Kind: KindPartial, Partial: make([]byte, 96)}).Messages
	job := member.TakeJob(ClassForeground)
	if len(sent) > 0 || job == nil {
		t.Fatalf("the member sent %v, expected a verification first", sent)
	}
	job.Run()
	output := member.HandleJob(member.now, job)
	if len(output.Messages) > 0 || len(output.Violations) != 1 || output.Violations[0].Peer != signer.Peer {
		t.Fatalf("the output is %+v, expected only the signer's violation", output)
	}
}

func TestDecodeMessageRejectsFieldsOutOfRange(t *testing.T) {
	proxy := func(shareIndex uint32, signatureSize int) *wire.BeaconFrame {
		proxied := &wire.BeaconProxiedPartial{ShareIndex: shareIndex, Signature: make([]byte, signatureSize)}
		return &wire.BeaconFrame{Payload: &wire.BeaconFrame_ProxiedPartial{ProxiedPartial: proxied}}
	}
	for name, frame := range map[string]*wire.BeaconFrame{
		"share index 0":        proxy(0, 96),
		"high share index":     proxy(chain.MaxWeightedCommitteeSize+1, 96),
		"short signature":      proxy(1, 95),
		"long signature":       proxy(1, maxPartialSize+96),
		"high preceding count": {Round: 1000, Payload: &wire.BeaconFrame_Request{Request: &wire.BeaconRequest{PrecedingCount: maxCopyBatchSize}}},
		"preceding round 0":    {Round: 5, Payload: &wire.BeaconFrame_Request{Request: &wire.BeaconRequest{PrecedingCount: 5}}},
		"long bitmap":          {Payload: &wire.BeaconFrame_Request{Request: &wire.BeaconRequest{UnconnectedMembers: make([]byte, maxBitmapSize+1)}}},
	} {
		if _, err := DecodeMessage(frame); err == nil {
			t.Errorf("the frame with %s was accepted", name)
		}
	}
}

// signCurrentRound returns the current round, after the member has sent its partial signature to the collectors.
func (m *testMember) signCurrentRound(t *testing.T) *pendingRound {
	t.Helper()
	for _, route := range m.peers {
		m.HandleConnected(m.now, route)
	}
	if m.runJobs() == 0 {
		t.Fatal("the member sent no partial signature")
	}
	return m.rounds.epochs[0].current[0]
}

// endEpoch moves the epoch's end before the current round.
func (m *testMember) endEpoch() {
	epoch := m.rounds.epochs[0].Epoch
	epoch.End = epoch.Start.Add(clockLead / 2)
	m.SetEpochs(m.now, []Epoch{epoch})
}

// proxyOwnPartial reports whether the member proxies its own verified partial signature of p to a subscriber.
func (m *testMember) proxyOwnPartial(p *pendingRound) bool {
	p.putPartial(1, heldPartial{isVerified: true})
	p.proxy.addSubscriber(m.peers[0], big.NewInt(1<<1))
	m.collector.proxyHeldPartials(p)
	return slices.ContainsFunc(m.outbox.Messages, func(sent Envelope) bool { return sent.Message.Kind == KindProxiedPartial })
}

func TestOwnPartialIsNotProxiedAfterTheEpochsEnd(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		member := newTestMember(0)
		p := member.signCurrentRound(t)
		if hasEnded {
			member.endEpoch()
		}
		if isProxied := member.proxyOwnPartial(p); isProxied == hasEnded {
			t.Errorf("hasEnded is %t, and isProxied is %t", hasEnded, isProxied)
		}
	}
}

func TestOwnPartialIsNotProxiedAboveTheMark(t *testing.T) {
	for _, mark := range []uint64{1, 2} {
		member := newTestMember(chain.ChainPaced)
		member.ReleaseRound(member.now, Key{1, mark})
		p := member.rounds.epochs[0].openRound(2, member.now.Monotonic)
		if isProxied := member.proxyOwnPartial(p); isProxied != (mark == p.Round) {
			t.Errorf("with the mark %d, isProxied is %t for round %d", mark, isProxied, p.Round)
		}
	}
}

func TestOwnPartialIsNotAggregatedAfterTheEpochsEnd(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		member := newTestMember(0)
		key := member.signCurrentRound(t).Key
		for _, route := range member.peers[:51] {
			member.HandleMessage(member.now, route, Message{Key: key, Kind: KindPartial, Partial: make([]byte, 96)})
		}
		if hasEnded {
			member.endEpoch()
		}
		if job := member.TakeJob(ClassForeground); (job != nil && job.kind == jobAggregate) == hasEnded {
			t.Errorf("hasEnded is %t, and the job is %+v", hasEnded, job)
		}
	}
}

// The previous release sends these frames on each new connection, and while its disk stalls.
func TestReservedPayloadsAreIgnoredWithoutACharge(t *testing.T) {
	for name, payload := range map[string][]byte{
		"sync_query": {8<<3 | 2, 0}, "synced_rounds": {9<<3 | 2, 0}, "last_round_request": {14 << 3, 1}, "last_round": {15<<3 | 2, 0},
	} {
		var frame wire.BeaconFrame
		require.NoError(t, wire.Unmarshal(append(wire.Marshal(&wire.BeaconFrame{Epoch: 1, Round: 1}), payload...), &frame))
		message, err := DecodeMessage(&frame)
		require.NoError(t, err)
		member := newTestMember(0)
		if output := member.HandleMessage(member.now, member.peers[0], message); len(output.Charges)+len(output.Messages)+len(output.Violations) > 0 {
			t.Errorf("%s has the output %+v, expected none", name, output)
		}
	}
}

func TestDamagedRoundStaysDueAndIsRequested(t *testing.T) {
	member, key := newTestMember(chain.ChainPaced), Key{1, 5}
	epoch := member.rounds.epochs[0].Epoch
	epoch.Rounds = &RoundSet{}
	epoch.Rounds.AddRange(1, key.Round)
	member.SetEpochs(member.now, []Epoch{epoch})
	member.HandleConnected(member.now, member.peers[0])
	member.HandleDamaged(member.now, key)
	isRequest := func(sent Envelope) bool { return sent.Message.Kind == KindRequest && sent.Message.Key == key }
	member.HandleTimer(member.now.Add(reserveDelay))
	isRequested := slices.ContainsFunc(member.HandleTimer(member.now.Add(pushTimeout)).Messages, isRequest)
	if mark := member.GetReleaseMark(1); !member.IsAbsent(key) || mark != key.Round || !isRequested {
		t.Errorf("IsAbsent is %t, the mark is %d and isRequested is %t; expected true, %d and true", member.IsAbsent(key), mark, isRequested, key.Round)
	}
}

func TestFewOfManyNewMeshConnectionsAreCompared(t *testing.T) {
	member := newTestMember(chain.ChainPaced)
	countComparisons := func(routes ...Route) (count int) {
		for _, route := range routes {
			for _, envelope := range member.HandleConnected(member.now, route).Messages {
				if envelope.Message.Kind == KindHighestRound {
					count++
				}
			}
		}
		return count
	}
	meshCount, linkCount := countComparisons(member.peers...), countComparisons(Route{Peer: member.peers[0].Peer, LinkID: 1})
	member.now.Monotonic += highestRoundInterval
	if laterCount := countComparisons(member.peers[0]); meshCount != sampledConnectionCount || linkCount != 1 || laterCount != 1 {
		t.Errorf("the mesh, a link and a later connection got %d, %d and %d comparisons, expected %d, 1 and 1", meshCount, linkCount, laterCount, sampledConnectionCount)
	}
}

func TestNonMemberRepeatsItsRequestOnFewOfManyNewMeshConnections(t *testing.T) {
	node := newTestMember(chain.ChainPaced)
	epoch := node.rounds.epochs[0].Epoch
	epoch.IsSigner = false
	config := node.Machine.peers.Config
	config.Self = chain.ValidatorID{255}
	node.Machine = NewMachine(config)
	node.SetEpochs(node.now, []Epoch{epoch})
	node.ReleaseRound(node.now, Key{1, 1})
	for p := node.rounds.epochs[0].pending[1]; !p.isRequestRepeated; node.HandleTimer(node.now) {
		node.now = node.now.Add(node.outbox.WakeAt.GetTime() - node.now.Monotonic)
	}
	for _, route := range node.peers {
		node.HandleConnected(node.now, route)
	}
	if count := node.GetCounters().Requests; count != sampledConnectionCount {
		t.Errorf("%d new connections got %d requests, expected %d", len(node.peers), count, sampledConnectionCount)
	}
}

func TestOnlyTheFirstMembersInTheOrderAreAskedForProxies(t *testing.T) {
	member := newTestMember(chain.ChainPaced)
	for _, route := range member.peers[:100] {
		member.HandleConnected(member.now, route)
	}
	p := member.rounds.epochs[0].openRound(1, 0)
	p.proxy.isRequested = true
	member.requester.sendRequest(p, slices.Clone(member.peers[:100]), countAskingMembers(1))
	var proxies, others []Route
	for _, envelope := range member.outbox.takeOutput().Messages {
		if envelope.Message.Unconnected != nil {
			proxies = append(proxies, envelope.Routes...)
		} else {
			others = append(others, envelope.Routes...)
		}
	}
	isSelf := func(route Route) bool { return route.Peer == member.Machine.peers.Self }
	expected := slices.DeleteFunc(member.Machine.peers.rankCollectors(p, 25), isSelf)[:24]
	if !slices.Equal(proxies, expected) || len(others) != 76 {
		t.Errorf("%d members are asked for proxies and %d are not, expected the first 24 in the order and 76", len(proxies), len(others))
	}
}

func TestOverloadedMemberAsksFewMembersOnBehalfOfAPeer(t *testing.T) {
	for lag, expectedRoundCount := range map[time.Duration]int{0: 20, maxSlowdown * normalLag: 1} {
		member := newTestMember(chain.ChainPaced)
		for _, route := range member.peers {
			member.HandleConnected(member.now, route)
		}
		member.ReleaseRound(member.now, Key{1, 20})
		member.load.meanLag = lag
		for round := range uint64(20) {
			everyone := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 151), big.NewInt(1))
			member.HandleMessage(member.now, member.peers[0], Message{Key: Key{1, round + 1}, Kind: KindRequest, IsUrgent: true, Unconnected: everyone})
		}
		if count := int(member.GetCounters().Requests); count != expectedRoundCount*len(member.peers) {
			t.Errorf("with a lag of %s the member sent %d requests, expected those of %d rounds", lag, count, expectedRoundCount)
		}
	}
}
