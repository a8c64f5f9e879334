package ceremonysim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// remoteFloodRate exceeds every budget, and reaches the largest mesh frame.
var remoteFloodRate = floodRate{interval: 50 * time.Millisecond, frameCount: 500, frameSize: 3_800_000}

// RemoteMesh carries the frames of malicious members to real processes. Both are identified by positions.
type RemoteMesh interface {
	Send(sender, recipient int, payload []byte)
	IsBacklogged(sender, recipient int) bool
	// Reconnect replaces the connection.
	Reconnect(sender, recipient int)
}

// CoalitionConfig describes the malicious members of one real ceremony.
type CoalitionConfig struct {
	Network      *chain.Network
	Announcement *chain.Announcement
	// Keys holds the keys of all members in order. Those of honest members only provide their messages of other
	// ceremonies, and their dealings in advance.
	Keys []*keyfile.Key
	// Strategies holds the names of the strategies of each malicious member.
	Strategies map[int][]string
	// Victim is the honest member that floods aim at.
	Victim int
	Seed   uint64
	Mesh   RemoteMesh
}

// Coalition is a simulation that follows the real time and runs only malicious members. All other members are real
// processes, so the strategies that the simulator uses also run against those. It is not safe for concurrent use.
type Coalition struct {
	simulation *simulation
	checks     sync.WaitGroup
}

// listCoalitionStrategies adds the strategies that a random scenario does not draw like the others.
func listCoalitionStrategies(victim *node) []strategy {
	markUse := func(a attack) { a.markReached(a.path) }
	return append(slices.Clone(strategies), newBadShareForOffline([]*node{victim}),
		strategy{copiedKey.getName(), markUse}, strategy{firstInvalidKey.getName(), markUse})
}

func listNames(listed []strategy) []string {
	names := make([]string, len(listed))
	for index := range listed {
		names[index] = listed[index].name
	}
	return names
}

// ListStrategies returns the names of all strategies against a protocol version.
func ListStrategies(protocolVersion uint32) []string {
	names := listNames(listCoalitionStrategies(nil))
	if protocolVersion >= chain.ProtocolVersion3 {
		return names
	}
	version3Names := listNames(slices.Concat(version3Groups...))
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(version3Names, name) })
}

// ListLastingFloods returns the names of the strategies that flood the victim for as long as they run.
func ListLastingFloods() []string { return listNames(lastingFloods) }

// ReplaceEncryptionKeys applies the strategies that act on the announcement.
func ReplaceEncryptionKeys(members []chain.Validator, strategyNames map[int][]string) {
	for member, names := range strategyNames {
		invalidKey := firstInvalidKey + keyFault(member%len(dkgtest.ListInvalidEncryptionKeys()))
		for _, fault := range []keyFault{copiedKey, invalidKey} {
			if slices.Contains(names, fault.getName()) {
				fault.applyTo(members[member-1:])
			}
		}
	}
}

// FindFirstProposer returns the member whose proposal counts in the first view of the dealings' agreement that has proposals.
func (config CoalitionConfig) FindFirstProposer() int {
	return config.newCommittee().findProposer(ceremony.StageDealings, 0)
}

func (config CoalitionConfig) newCommittee() *committee {
	return newCommittee(committeeSpec{memberCount: len(config.Keys)}, config.Network.ChainID, config.Announcement, config.Keys)
}

// NewCoalition starts the malicious members, without connections to real processes. The caller must call Close.
func NewCoalition(config CoalitionConfig) (*Coalition, error) {
	timing := durations{
		dealingWindow: config.Network.DealingWindow, complaintWindow: config.Network.ComplaintWindow,
		leadTime: max(time.Until(config.Announcement.CeremonyStart), defaultLeadTime), maxDelay: time.Millisecond, workerCount: 1,
	}
	s := newSimulation(sim.NewScheduler(config.Seed), config.newCommittee(), timing, sim.Counters{})
	s.isStable, s.remote, s.victim, s.floodRate = true, config.Mesh, config.Victim, remoteFloodRate
	for _, n := range s.nodes {
		names, isMalicious := config.Strategies[n.member]
		if n.isOffline = !isMalicious; isMalicious {
			n.makeMalicious()
		}
		for _, name := range names {
			index := slices.Index(ListStrategies(chain.ProtocolVersion3), name)
			if index < 0 {
				return nil, fmt.Errorf("strategy %q of member %d is unknown", name, n.member)
			}
			n.attacker.addStrategy(listCoalitionStrategies(s.getNode(s.victim))[index])
		}
	}
	// A strategy cannot slow down a real process, and must not slow down the coalition.
	for _, n := range s.nodes {
		n.burn = 0
	}
	s.RunFor(0)
	return &Coalition{simulation: s}, nil
}

// Advance runs everything that is due at the real time now.
func (c *Coalition) Advance(now time.Time) {
	s := c.simulation
	s.realTime = ceremonyStart.Add(now.Sub(s.announcement.CeremonyStart))
	s.RunFor(max(0, s.realTime.Sub(s.Now())))
}

// HandleConnection reports that a malicious member's connection to a real process opened or closed.
func (c *Coalition) HandleConnection(member, peer int, isOpen bool) {
	p := c.simulation.getNode(member).process
	p.runAction(func() { p.setOpen(peer, isOpen) })
}

// HandleFrame passes a mesh frame of a real process to a malicious member. All strategies see its messages.
func (c *Coalition) HandleFrame(member, sender int, payload []byte) {
	s := c.simulation
	incoming := s.decodePayload(payload)
	if s.findEpoch(incoming.frame) == nil {
		return
	}
	for _, message := range incoming.messages {
		if s.ledger.bySignature[message.Signature] == nil {
			s.recordMessage(message)
			s.checkConflict(message)
			c.precomputeChecks(message)
			for _, hook := range s.sendHooks {
				hook(s.getNode(message.Author), message)
			}
		}
	}
	p := s.getNode(member).process.findParticipant(s.epoch)
	p.runAction(func() { p.handlePacket(s.getNode(sender), incoming) })
}

// precomputeChecks verifies a dealing for all malicious members on other cores, so that they keep up with real ones.
func (c *Coalition) precomputeChecks(dealing *ceremony.Message) {
	s := c.simulation
	if dealing.Kind != ceremony.KindDealing || len(dealing.Body) != s.session.DealingSize() {
		return
	}
	c.checks.Go(func() {
		canVerify := func(n *node) bool {
			return !n.isHonest() && s.announcement.Members[n.member-1] == s.keys[n.member].Validator()
		}
		for _, n := range s.selectNodes(canVerify) {
			s.results.getOrCompute(resultKey{dealing.Hash, n.member}, func() ceremony.VerifyResult {
				verdict := dkgtest.VerifyDealing(s.session, dealing.Author, dealing.Body, n.member, s.keys[n.member].EncryptionSecret())
				return ceremony.VerifyResult{Dealer: dealing.Author, DealingHash: dealing.Hash, Shares: verdict.Shares, Complaint: verdict.Complaint}
			})
		}
	})
}

// HasUsed reports whether a strategy has sent a forged message or frame to a real process, or withheld something.
func (c *Coalition) HasUsed(strategyName string) bool {
	return c.simulation.counters[strategyPathPrefix+strategyName] > 0
}

// GetClockError returns what a malicious member adds to the time of day that it tells its peers.
func (c *Coalition) GetClockError(member int) time.Duration {
	return c.simulation.getNode(member).attacker.clockError
}

// HasInvalidDealing reports whether a member may be disqualified.
func (c *Coalition) HasInvalidDealing(member int) bool {
	return c.simulation.ledger.faultyDealers[member]
}

// Close returns an error if a real process sent an invalid frame or signed conflicting messages.
func (c *Coalition) Close() error {
	c.checks.Wait()
	return c.simulation.violation
}

func (s *simulation) isRemote(member int) bool {
	return s.remote != nil && s.getNode(member).isHonest()
}

func (p *process) sendToRemote(recipient int, outgoing packet) {
	if p.connections[recipient].isOpen {
		p.markForgedPaths(outgoing)
		payload := mustSucceed(proto.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: outgoing.frame}}))
		p.remote.Send(p.member, recipient, payload)
	}
}
