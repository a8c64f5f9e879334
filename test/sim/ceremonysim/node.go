package ceremonysim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// node is one machine. It outlives its processes.
type node struct {
	*simulation
	// address identifies the node in the network model.
	address int
	member  int
	clock   *sim.Clock
	disk    *sim.Disk[ceremony.Record]
	burn    time.Duration
	// process is nil while the node is down.
	process *process
	// attacker is nil unless the member is malicious.
	attacker *attacker

	// isOffline prevents starts.
	isOffline bool
	// isAnnouncedLate makes the next start that of a ceremony in a process which has run since the beginning.
	isAnnouncedLate bool
	plannedCrash    *plannedCrash
	// lastReport is what the node's API last showed. The loss of the disk resets it.
	lastReport report
	// witnessDisks holds the disks of all correct members at the time of this node's last rollback.
	witnessDisks [][]ceremony.Record
}

func (s *simulation) addNode(member int) *node {
	n := &node{
		simulation: s, address: len(s.nodes), member: member, burn: s.timing.burn,
		clock: sim.NewClock(s.Scheduler, 0), disk: sim.NewDisk[ceremony.Record](s.Scheduler),
	}
	s.nodes = append(s.nodes, n)
	s.instances[member] = append(s.instances[member], n)
	return n
}

// isHonest reports whether the node runs only production code. It may still be Byzantine.
func (n *node) isHonest() bool { return n.attacker == nil }

// isCorrect reports whether the node's member is not Byzantine.
func (n *node) isCorrect() bool { return !n.ledger.byzantine[n.member] }

func (n *node) readClock() timing.Instant {
	return timing.Instant{Wall: n.clock.Now(), Monotonic: n.Now().Sub(sim.StartTime)}
}

func (n *node) buildConfig() ceremony.Config {
	return ceremony.Config{
		ChainID: chainID, Announcement: n.announcement, Key: n.keys[n.member],
		DealingWindow: n.timing.dealingWindow, ComplaintWindow: n.timing.complaintWindow,
		JobLimit: n.timing.jobLimit, StartedAt: n.readClock().Monotonic, VerifySignature: n.verifySignature,
	}
}

// readRecords returns the newest durable record of each key with the prefix, in key order.
func (n *node) readRecords(prefix string) []ceremony.Record {
	newest := map[string]ceremony.Record{}
	for _, record := range n.disk.Snapshot() {
		if strings.HasPrefix(record.Key, prefix) {
			newest[record.Key] = record
		}
	}
	return slices.SortedFunc(maps.Values(newest), func(a, b ceremony.Record) int { return strings.Compare(a.Key, b.Key) })
}

func (n *node) startProcess() {
	if n.process != nil || n.isOffline {
		return
	}
	config, records := n.buildConfig(), n.readRecords("")
	if n.isAnnouncedLate {
		config.StartedAt, n.isAnnouncedLate = 0, false
	}
	if !n.isHonest() && n.attacker.dealing != nil {
		records = append(records, encodeRecord(n.attacker.dealing))
	}
	n.traceEvent("member %d starts with %d records", n.member, len(records))
	p := newProcess(n, mustSucceed(ceremony.New(config, records)), n.readClock().ConvertToWall(config.StartedAt))
	n.process = p
	if status := p.machine.Status(); status.VerifiedCount > status.DealingCount {
		n.reportViolation("status: member %d restored %d results for %d dealings", n.member, status.VerifiedCount, status.DealingCount)
	}
	p.machine.SetRetired(n.isRetired)
	p.handleEvent(p.machine.HandleTimer)
	n.refreshConnections()
}

// crashProcess cuts the power.
func (n *node) crashProcess() {
	if n.process == nil {
		return
	}
	n.traceEvent("member %d crashes", n.member)
	n.process = nil
	if n.disk.Crash() > 0 {
		n.markReached(pathUnsyncedDataLost)
	}
	n.refreshConnections()
}

func (n *node) restartAfter(downtime time.Duration) {
	n.crashProcess()
	n.After(downtime, n.startProcess)
}

// setPaused freezes the process, or lets it handle the events that arrived meanwhile.
func (n *node) setPaused(isPaused bool) {
	p := n.process
	if p == nil || p.isPaused == isPaused {
		return
	}
	n.traceEvent("member %d paused: %v", n.member, isPaused)
	backlog := p.backlog
	p.isPaused, p.backlog = isPaused, nil
	for _, action := range backlog {
		p.runAction(action)
	}
	n.refreshConnections()
}

func (n *node) setStandby(isStandby bool) {
	p := n.process
	if p == nil {
		return
	}
	p.handleEvent(func(now timing.Instant) ceremony.Output {
		if p.isStandby && !isStandby && !now.Wall.Before(ceremonyStart) {
			p.needsCatchUp, p.inventorySenders = true, map[int]bool{}
			n.markReached(pathStandby)
		}
		p.isStandby = isStandby
		n.refreshConnections()
		return p.machine.HandleStandby(now, isStandby)
	})
}
