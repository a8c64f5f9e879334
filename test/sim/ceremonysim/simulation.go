package ceremonysim

import (
	"crypto/ed25519"
	"fmt"
	"io"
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
	// flushDelay is how long records that need no sync stay in memory.
	flushDelay time.Duration
	jobLimit   int
}

// simulation is one run of one ceremony.
type simulation struct {
	*sim.Scheduler
	*committee
	timing  durations
	network *sim.Network
	// nodes holds member i at index i-1, followed by second instances.
	nodes []*node
	// instances lists the nodes of each share index.
	instances map[int][]*node
	ledger    ledger
	outcome   outcome

	// sendHooks run when a signed message first leaves its author.
	sendHooks []func(author *node, message *ceremony.Message)
	// dropRules make the network lose every matching message, whoever relays it.
	dropRules []func(recipient int, message *ceremony.Message) bool
	// isStable is set once all transient faults have ended.
	isStable bool
	// hasGossip makes nodes also pass certificates outside the ceremony's own frames.
	hasGossip bool
	isRetired bool

	// forgedPaths maps each forged message to the coverage path that its delivery reaches.
	forgedPaths      map[chain.Signature]string
	signatureResults map[string]bool
	counters         sim.Counters
	trace            io.Writer
	violation        error
}

func newSimulation(scheduler *sim.Scheduler, spec committeeSpec, timing durations, counters sim.Counters) *simulation {
	s := &simulation{
		Scheduler:        scheduler,
		committee:        committees.getOrCompute(spec, func() *committee { return newCommittee(spec) }),
		timing:           timing,
		network:          sim.NewNetwork(scheduler, sim.Conditions{MinDelay: timing.minDelay, MaxDelay: timing.maxDelay}),
		instances:        map[int][]*node{},
		ledger:           newLedger(),
		outcome:          outcome{certificates: map[chain.Outcome]*chain.Certificate{}},
		forgedPaths:      map[chain.Signature]string{},
		signatureResults: map[string]bool{},
		counters:         counters,
	}
	for member := 1; member <= spec.memberCount; member++ {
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

// reportViolation ends the run. The message starts with the name of the check.
func (s *simulation) reportViolation(format string, arguments ...any) {
	if s.violation == nil {
		s.violation = fmt.Errorf("%s (n = %d, %v after ceremony_start)",
			fmt.Sprintf(format, arguments...), s.memberCount, s.Now().Sub(ceremonyStart))
	}
}

// markReached counts a path at most once per run.
func (s *simulation) markReached(path string) {
	if s.counters[path] == 0 {
		s.counters[path] = 1
		s.traceEvent("reached %s", path)
	}
}

func (s *simulation) traceEvent(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.4f %s\n", s.Now().Sub(ceremonyStart).Seconds(), fmt.Sprintf(format, arguments...))
	}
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

// drawMembers returns count distinct share indexes in random order.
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
	data := make([]byte, count)
	for index := range data {
		data[index] = byte(s.Rand.Uint32())
	}
	return data
}

func (s *simulation) drawHash() chain.Hash { return chain.Hash(s.drawBytes(hashSize)) }

func drawElement[Element any](scheduler *sim.Scheduler, elements ...Element) Element {
	return elements[scheduler.Rand.IntN(len(elements))]
}
