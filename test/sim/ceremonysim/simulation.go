package ceremonysim

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// durations holds the durations of a run without faults.
type durations struct {
	dealingWindow, complaintWindow time.Duration
	burn, commitLatency            time.Duration
	minDelay, maxDelay             time.Duration
	// leadTime is how long before ceremony_start the nodes start.
	leadTime    time.Duration
	workerCount int
}

// defaultLeadTime lets the mesh connect.
const defaultLeadTime = 2 * time.Second

// simulation is one run. Faults and strategies aim at its main epoch, which it embeds.
type simulation struct {
	*epoch
	// epochs starts with the main epoch.
	epochs  []*epoch
	timing  durations
	network *sim.Network
	// nodes holds member i at index i-1, followed by second instances.
	nodes []*node
	// instances lists the nodes of each position.
	instances map[int][]*node
	// remote is set if the honest members are real processes. The run then catches up with realTime.
	remote   RemoteMesh
	realTime time.Time

	// isStable is set once all transient faults have ended.
	isStable bool
	// hasGossip makes nodes also pass certificates outside the ceremony's own frames.
	hasGossip bool
	// victim is the member on which colluding attackers concentrate.
	victim    int
	floodRate floodRate
	// fillerDealings holds the malformed dealings that colluding attackers refer to, for the victim and for all others.
	fillerDealings [2][]*ceremony.Message

	// longestHonestWait is the longest time for which a frame of an honest member waited for that member's budget.
	longestHonestWait time.Duration
	sharedDealing     *sharedDealing
	trafficByKind     map[string]traffic
	signatureResults  map[string]bool
	lastPayload       []byte
	lastPacket        packet
}

func newSimulation(scheduler *sim.Scheduler, members *committee, timing durations, counters sim.Counters) *simulation {
	scheduler.RunFor(ceremonyStart.Add(-timing.leadTime).Sub(scheduler.Now()))
	main := newEpoch(&recorder{Scheduler: scheduler, counters: counters}, members)
	s := &simulation{
		epoch: main, epochs: []*epoch{main}, timing: timing, floodRate: defaultFloodRate,
		network:   sim.NewNetwork(scheduler, sim.Conditions{MinDelay: timing.minDelay, MaxDelay: timing.maxDelay}),
		instances: map[int][]*node{}, signatureResults: map[string]bool{},
	}
	for member := 1; member <= members.memberCount; member++ {
		s.After(0, s.addNode(member).startProcess)
	}
	return s
}

func (s *simulation) getNode(member int) *node { return s.nodes[member-1] }

// selectNodes returns the nodes that satisfy condition.
func (s *simulation) selectNodes(condition func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !condition(n) })
}

// runUntil runs events until isDone, a violation or the deadline, and returns false in the last case.
func (s *simulation) runUntil(deadline time.Time, isDone func() bool) bool {
	return s.RunUntil(deadline, func() bool { return s.violation != nil || isDone() })
}

// verifySignature is ed25519.Verify, computed once per run for equal arguments.
func (s *simulation) verifySignature(publicKey ed25519.PublicKey, message, signature []byte) bool {
	key := slices.Concat([]byte(publicKey), signature, message)
	isValid, isKnown := s.signatureResults[string(key)]
	if !isKnown {
		isValid = ed25519.Verify(publicKey, message, signature)
		s.signatureResults[string(key)] = isValid
	}
	return isValid
}

func (s *simulation) drawMember() int { return 1 + s.Rand.IntN(s.memberCount) }

// drawMembers returns count distinct positions in random order.
func (s *simulation) drawMembers(count int) []int {
	members := s.Rand.Perm(s.memberCount)[:count]
	for index := range members {
		members[index]++
	}
	return members
}

var stages = []ceremony.Stage{ceremony.StageDealings, ceremony.StageReports}

func (s *simulation) drawStage() ceremony.Stage {
	return drawElement(s.Scheduler, stages...)
}

func (s *simulation) drawBytes(count int) []byte {
	data := make([]byte, 0, count+8)
	for len(data) < count {
		data = binary.LittleEndian.AppendUint64(data, s.Rand.Uint64())
	}
	return data[:count:count]
}

func (s *simulation) drawHash() chain.Hash { return chain.Hash(s.drawBytes(hashSize)) }

func drawElement[Element any](scheduler *sim.Scheduler, elements ...Element) Element {
	return elements[scheduler.Rand.IntN(len(elements))]
}
