package ceremonysim

import (
	"crypto/ed25519"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// hardware limits a node. Without it, only burns, commits and waits for a budget take time, and frames are datagrams.
// Nodes may share each resource, as on one machine.
type hardware struct {
	sim.Endpoint
	cores *sim.Cores
}

// The CPU time of a member's work, from profiles of real members; see journal/simulated-resources.md.
const (
	actionCost          = 5 * time.Microsecond
	actionCostPerMember = 25 * time.Nanosecond
	receivedFrameCost   = 40 * time.Microsecond
	receivedByteCost    = 8 * time.Nanosecond
	sentFrameCost       = 25 * time.Microsecond
	sentByteCost        = 3 * time.Nanosecond
	signatureCheckCost  = 80 * time.Microsecond
	handshakeCost       = time.Millisecond
	commitCost          = time.Millisecond
	committedByteCost   = 5 * time.Nanosecond
	dealingCostPerShare = 900 * time.Microsecond
	// The check of one dealing also evaluates each of its commitments.
	checkCost              = 2 * time.Millisecond
	checkCostPerCommitment = 9 * time.Microsecond
	// Version 3 checks in batches. These are the means of a batch without vector instructions.
	batchedCheckCost              = 450 * time.Microsecond
	batchedCheckCostPerCommitment = 2500 * time.Nanosecond
	// A part's header is packed by its sender, and unpacked by its receiver.
	partCostPerCommitment = 700 * time.Nanosecond
)

// minComputeTime saves events: a process runs further actions at once until their cost reaches it.
const minComputeTime = 500 * time.Microsecond

// cpuState tracks the thread that runs a process's actions.
type cpuState struct {
	// unpaidCost is the CPU time of finished actions that the cores have not supplied yet.
	unpaidCost time.Duration
	// isComputing delays all actions, timers included, while the cores supply it.
	isComputing bool
}

func (p *process) isWaitingForCores() bool {
	return p.isComputing || (p.hardware != nil && p.hardware.cores.IsSuspended())
}

// addCost makes the running action take longer.
func (p *process) addCost(cost time.Duration) {
	if p.hardware != nil {
		p.unpaidCost += cost
		p.cpuTime += cost
	}
}

func (p *process) addCommitCost(records []store.Record) {
	p.addCost(commitCost)
	for _, record := range records {
		p.addCost(time.Duration(len(record.Value)) * committedByteCost)
	}
}

func (p *process) addPartCost(messages []*ceremony.Message) {
	for _, message := range messages {
		if message.Form == ceremony.FormPart {
			p.addCost(time.Duration(p.announcement.Threshold) * partCostPerCommitment)
		}
	}
}

// finishAction may start the wait for the cores. The action's effects have already happened.
func (p *process) finishAction() {
	if p.hardware == nil {
		return
	}
	p.addCost(actionCost + time.Duration(p.memberCount)*actionCostPerMember)
	if p.unpaidCost < minComputeTime {
		return
	}
	p.isComputing = true
	p.hardware.cores.Compute(p.unpaidCost, func() {
		p.isComputing = false
		p.runBacklog()
	})
	p.unpaidCost = 0
}

// runWorker calls finish as an action, after a worker thread has burned and, if hasCheck, has checked a dealing.
func (p *process) runWorker(burn time.Duration, hasCheck bool, finish func()) {
	if p.hardware == nil {
		p.scheduleAction(burn, finish)
		return
	}
	var cost time.Duration
	switch {
	case !hasCheck:
	case p.announcement.ProtocolVersion >= chain.ProtocolVersion3:
		cost = batchedCheckCost + time.Duration(p.announcement.Threshold)*batchedCheckCostPerCommitment
	default:
		cost = checkCost + time.Duration(p.announcement.Threshold)*checkCostPerCommitment
	}
	p.cpuTime += cost
	p.hardware.cores.Compute(burn+cost, func() { p.runAction(finish) })
}

// verifySignature adds the cost that the simulation's cache saves.
func (p *process) verifySignature(publicKey ed25519.PublicKey, message, signature []byte) bool {
	p.addCost(signatureCheckCost)
	return p.simulation.verifySignature(publicKey, message, signature)
}
