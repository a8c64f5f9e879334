package ceremonysim

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// maxOffsetDelay is how long peers may take to notice a step of a node's clock.
const maxOffsetDelay = 5 * time.Second

// node is one machine. It outlives its processes.
type node struct {
	*simulation
	// address identifies the node in the network model.
	address int
	member  int
	clock   *sim.Clock
	// observedSkew is the skew of the clock as peers know it.
	observedSkew time.Duration
	disk         *sim.Disk[store.Record]
	burn         time.Duration
	// hardware is nil, or set on all nodes.
	hardware *hardware
	// commitLatency, if not 0, replaces that of the run.
	commitLatency time.Duration
	// process is nil while the node is down.
	process *process
	// attacker is nil unless the member is malicious.
	attacker *attacker

	// isOffline prevents starts.
	isOffline bool
	// lacksAnnouncements means that the chain node has not sent any epoch yet.
	lacksAnnouncements bool
	plannedCrash       *plannedCrash
	// partsEnd is the time until which no whole dealing and no remainder reaches the node.
	partsEnd time.Time
	// losesParts extends that to the parts.
	losesParts bool
	// reports holds what the node's API last showed. The loss of the disk resets it.
	reports map[*epoch]*ceremonyrunner.Result
	// diskCreatedAt is the true time at which a process last started on an empty disk.
	diskCreatedAt time.Time
	tenureState
	// witnessDisks holds the disks of all correct members at the time of this node's last rollback.
	witnessDisks [][]store.Record

	// The counters cover all processes of the node.
	sentFrameCount, sentByteCount, commitCount int
	// The other counters need hardware. cpuTime excludes burns.
	receivedByteCount, closedConnectionCount int
	cpuTime                                  time.Duration
}

func (s *simulation) addNode(member int) *node {
	n := &node{
		simulation: s, address: len(s.nodes), member: member, burn: s.timing.burn,
		clock: sim.NewClock(s.Scheduler, s.announcement.CeremonyStart.Sub(ceremonyStart)), disk: sim.NewDisk[store.Record](s.Scheduler),
		reports: map[*epoch]*ceremonyrunner.Result{},
	}
	s.nodes = append(s.nodes, n)
	s.instances[member] = append(s.instances[member], n)
	return n
}

// isHonest reports whether the node runs only production code. It may still be Byzantine.
func (n *node) isHonest() bool { return n.attacker == nil }

// isCorrect reports whether the node's member is not Byzantine.
func (n *node) isCorrect() bool { return !n.ledger.byzantine[n.member] }

var emptyReport = &ceremonyrunner.Result{}

// getReport returns the last report of the main epoch.
func (n *node) getReport() *ceremonyrunner.Result { return n.getEpochReport(n.epoch) }

func (n *node) getEpochReport(reported *epoch) *ceremonyrunner.Result {
	return cmp.Or(n.reports[reported], emptyReport)
}

// getMachine returns the running state machine of the main epoch, which the caller may only read.
func (n *node) getMachine() *ceremony.Ceremony { return n.process.findParticipant(n.epoch).machine }

// Scan implements [ceremonyrunner.Store] on the durable records.
func (n *node) Scan(bucket store.Bucket, prefix []byte, visit func(key, value []byte) error) error {
	for _, record := range n.readRecords(prefix) {
		if record.Bucket != bucket {
			continue
		}
		if err := visit(record.Key, record.Value); err != nil {
			return err
		}
	}
	return nil
}

// ReadTranscript implements [ceremonyrunner.Store] on the durable records.
func (n *node) ReadTranscript(epoch uint64, selectKey func(key string) store.Selection) (transcript store.Transcript, err error) {
	err = n.Scan(store.TranscriptBucket, ceremonyrunner.BuildKey(epoch, ""), func(key, value []byte) error {
		switch suffix := string(key[ceremonyrunner.EpochKeySize:]); selectKey(suffix) {
		case store.SelectKey:
			transcript.Records = append(transcript.Records, store.TranscriptRecord{Key: suffix})
		case store.SelectRecord:
			transcript.Records = append(transcript.Records, store.TranscriptRecord{Key: suffix, Value: value})
		}
		return nil
	})
	return transcript, err
}

// readRecords returns the newest durable record of each key with the prefix, in key order.
func (n *node) readRecords(prefix []byte) []store.Record {
	newest := map[string]store.Record{}
	for _, record := range n.disk.Snapshot() {
		if bytes.HasPrefix(record.Key, prefix) {
			newest[string(record.Key)] = record
		}
	}
	return slices.SortedFunc(maps.Values(newest), func(a, b store.Record) int { return bytes.Compare(a.Key, b.Key) })
}

func (n *node) startProcess() { n.startProcessWith(false) }

func (n *node) startProcessWith(isStandby bool) {
	if n.process != nil || n.isOffline {
		return
	}
	recordCount := len(n.disk.Snapshot())
	n.traceEvent("member %d starts with %d records", n.member, recordCount)
	if recordCount == 0 {
		n.diskCreatedAt = n.Now()
	}
	n.dateNewDirectory()
	n.process, n.observedSkew = newProcess(n), n.clock.Skew()
	n.setStandby(isStandby)
	n.loadEpochs()
}

func (n *node) loadEpochs() {
	p := n.process
	p.runAction(func() {
		for _, announced := range n.epochs {
			if !n.lacksAnnouncements && p.findParticipant(announced) == nil {
				p.startParticipant(announced)
			}
		}
	})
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

func (n *node) takeOffline() {
	n.isOffline = true
	n.crashProcess()
}

func (n *node) bringOnline() {
	n.isOffline = false
	n.startProcess()
}

// setPaused freezes the process, or lets it handle the events that arrived meanwhile.
func (n *node) setPaused(isPaused bool) {
	p := n.process
	if p == nil || p.isPaused == isPaused {
		return
	}
	n.traceEvent("member %d paused: %v", n.member, isPaused)
	if isPaused {
		p.pausedAt = n.Now()
	} else {
		p.recordDisruption(n.Now().Sub(p.pausedAt))
	}
	p.isPaused = isPaused
	p.runBacklog()
	n.refreshConnections()
}

func (n *node) setStandby(isStandby bool) {
	p := n.process
	p.runAction(func() {
		if p.isStandby && !isStandby {
			n.markReached(pathStandby)
			p.activeSince = n.Now()
			for _, participant := range p.participants {
				participant.resetCatchUp()
			}
		}
		p.isStandby = isStandby
		n.refreshConnections()
		p.runtime.SetStandby(isStandby)
	})
}

func (n *node) stepClock(delta time.Duration) {
	n.traceEvent("the clock of member %d steps by %v", n.member, delta)
	n.clock.Step(delta)
	n.After(n.DrawDuration(0, maxOffsetDelay), func() { n.observedSkew = n.clock.Skew() })
	if p := n.process; p != nil {
		for _, participant := range p.participants {
			participant.scheduleDeclarationCheck(maxStepDetectionDelay)
		}
	}
}
