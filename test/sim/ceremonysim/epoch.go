package ceremonysim

import (
	"fmt"
	"io"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// recorder collects the results of a run.
type recorder struct {
	*sim.Scheduler
	counters  sim.Counters
	trace     io.Writer
	violation error
}

// epoch is the global view of one ceremony.
type epoch struct {
	*recorder
	*committee
	role    ceremonyrunner.Role
	ledger  ledger
	outcome outcome
	// sendHooks run when a signed message first leaves its author.
	sendHooks []func(author *node, message *ceremony.Message)
	// forgeHooks run when an attacker has signed a new message.
	forgeHooks []func(message *ceremony.Message)
	// dropRules make the network lose every matching message, whoever relays it.
	dropRules []func(recipient int, message *ceremony.Message) bool
	// isDropUnnoticed lets a reply complete its fetch although a rule has removed messages from it.
	isDropUnnoticed bool
	// forgedPaths maps each forged message to the coverage path that its delivery reaches.
	forgedPaths map[chain.Signature]string
}

func newEpoch(recorder *recorder, committee *committee) *epoch {
	return &epoch{
		recorder: recorder, committee: committee, ledger: newLedger(), forgedPaths: map[chain.Signature]string{},
		outcome: outcome{certificates: map[chain.Outcome]*chain.Certificate{}},
	}
}

// addEpoch announces another ceremony of the same members, which starts at startOffset after the main one. It shares
// each node's workers, commit queue, disk, connections and budgets. Malicious members follow its protocol.
func (s *simulation) addEpoch(startOffset, timeout time.Duration) *epoch {
	spec := committeeSpec{
		protocolVersion: s.protocolVersion, memberCount: s.memberCount, weightProfile: s.weightProfile, dealers: s.dealers,
		timeout: timeout, epochIndex: len(s.epochs), startOffset: startOffset,
	}
	added := newEpoch(s.recorder, getCommittee(spec))
	added.ledger.byzantine, added.ledger.followsRunbook = s.ledger.byzantine, s.ledger.followsRunbook
	s.epochs = append(s.epochs, added)
	return added
}

// setRole changes an epoch's position in the handover on every node.
func (s *simulation) setRole(changed *epoch, role ceremonyrunner.Role) {
	changed.role = role
	for _, n := range s.nodes {
		if p := n.process.findParticipant(changed); p != nil {
			p.runAction(func() { p.runner.SetRole(role) })
		}
	}
}

// reportViolation ends the run. The message starts with the name of the check.
func (e *epoch) reportViolation(format string, arguments ...any) {
	if e.violation == nil {
		e.violation = fmt.Errorf("%s (n = %d, epoch %d, %v after ceremony_start)",
			fmt.Sprintf(format, arguments...), e.memberCount, e.announcement.Epoch, e.Now().Sub(ceremonyStart)-e.startOffset)
	}
}

// markReached counts a path at most once per run.
func (r *recorder) markReached(path string) {
	if r.counters[path] == 0 {
		r.counters[path] = 1
		r.traceEvent("reached %s", path)
	}
}

func (r *recorder) traceEvent(format string, arguments ...any) {
	if r.trace != nil {
		fmt.Fprintf(r.trace, "%10.4f %s\n", r.Now().Sub(ceremonyStart).Seconds(), fmt.Sprintf(format, arguments...))
	}
}
