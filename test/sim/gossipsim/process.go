package gossipsim

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// process does for a Machine what gossip.Service does in production.
type process struct {
	host       *Host
	machine    *gossip.Machine
	clock      *sim.Clock
	nonce      gossip.Nonce
	checker    *checker // nil unless Config.IsChecked
	endpoints  []*endpoint
	lastLinkID gossip.LinkID
	startedAt  time.Time
	wakeAt     time.Time
	wakeEvent  *sim.Event
	isPaused   bool
	backlog    []func(time.Time) gossip.Output // events that arrived during a pause
}

func (p *process) isAlive() bool { return p.host.process == p }

func (p *process) handleEvent(event func(now time.Time) gossip.Output) {
	switch {
	case !p.isAlive():
	case p.isPaused:
		p.backlog = append(p.backlog, event)
	default:
		output := event(p.clock.Now())
		if p.checker != nil {
			p.host.world.reportViolation(p.host, p.checker.checkStep(&output))
		}
		p.applyOutput(&output)
	}
}

func (p *process) resume() {
	backlog := p.backlog
	p.isPaused, p.backlog = false, nil
	for _, event := range backlog {
		p.handleEvent(event)
	}
}

func (p *process) applyOutput(output *gossip.Output) {
	for _, envelope := range output.Messages {
		if p.host.Tamper != nil {
			p.host.Tamper(envelope.Message)
		}
		p.findEndpoint(envelope.Link).sendMessage(envelope.Message)
	}
	for _, id := range output.ClosedLinks {
		p.findEndpoint(id).close(true)
	}
	for _, dial := range output.Dials {
		p.dialPeer(dial)
	}
	for _, probe := range output.Probes {
		p.runProbe(probe)
	}
	for _, task := range output.CertificateTasks {
		p.runCertificateTask(task)
	}
	if output.Commit != nil {
		p.writeCommit(output.Commit)
	}
	p.reportRecords(p.host.world.OnReceived, output.Received)
	p.reportRecords(p.host.world.OnVisible, output.Visible)
	if !output.WakeAt.Equal(p.wakeAt) {
		p.wakeEvent.Cancel()
		p.wakeAt = output.WakeAt
		p.wakeEvent = p.clock.At(output.WakeAt, func() {
			p.wakeAt = time.Time{}
			p.handleEvent(p.machine.HandleTimer)
		})
	}
}

func (p *process) reportRecords(observe func(*Host, *addresstable.Entry), entries []*addresstable.Entry) {
	if observe != nil {
		for _, entry := range entries {
			observe(p.host, entry)
		}
	}
}

func (p *process) writeCommit(commit *gossip.Commit) {
	h, w := p.host, p.host.world
	var batch []DiskRecord
	for _, entry := range commit.Entries {
		batch = append(batch, DiskRecord{Entry: entry})
	}
	if commit.Own != nil {
		batch = append(batch, DiskRecord{Own: commit.Own})
	}
	h.Disk.Write(batch...)
	h.Traffic.CommitCount++
	w.After(w.DrawDuration(0, w.config.MaxCommitTime), func() {
		if !p.isAlive() {
			return
		}
		h.Disk.Sync()
		if p.checker != nil {
			p.checker.recordSynced(commit.Entries)
		}
		p.handleEvent(p.machine.HandleCommitted)
	})
}

// runCertificateTask reduces a certificate to its epoch and outcome; package chain tests the verification.
func (p *process) runCertificateTask(task gossip.CertificateTask) {
	h, w := p.host, p.host.world
	if task.Received == nil {
		p.findEndpoint(task.Link).sendMessage(&gossip.Message{Certificate: &chain.Certificate{Epoch: task.Epoch, Outcome: h.Outcomes[task.Epoch]}})
		return
	}
	w.Counters["certificate received"]++
	w.After(w.DrawDuration(0, w.config.MaxCommitTime), func() {
		if p.isAlive() {
			h.StoreOutcome(task.Epoch, task.Received.Outcome)
		}
	})
}

// verifyRecord is the real verification, computed once per world.
func (p *process) verifyRecord(entry *addresstable.Entry) error {
	w := p.host.world
	if p.checker != nil {
		w.reportViolation(p.host, p.checker.checkVerification(entry))
	}
	err, isKnown := w.verified[entry]
	if !isKnown {
		err = rules.Verify(entry)
		w.verified[entry] = err
	}
	return err
}
