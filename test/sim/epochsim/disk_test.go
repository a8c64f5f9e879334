package epochsim

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
)

const (
	maxDiskLatency = 20 * time.Millisecond
	// maxSlowDeletionTime is that of one epoch's rounds, which can be gigabytes.
	maxSlowDeletionTime = 10 * time.Second

	ceremonyCommit = "ceremony commit"
)

// storedEpoch is everything that the disk holds of one epoch.
type storedEpoch struct {
	announcement *chain.Announcement
	// index can lack the outcome of the stored certificate.
	index                              lifecycle.Record
	outcome                            chain.Outcome
	hasShare, hasTranscript, hasRounds bool
	// hasLostVotes means that the transcript was deleted at some time.
	hasLostVotes bool
}

type disk struct {
	epochs map[uint64]*storedEpoch
	// No write completes before writeStallEnd, and no read before readStallEnd.
	writeStallEnd, readStallEnd time.Time
}

// listDescending returns the stored epochs in the order of the index.
func (d *disk) listDescending() []*storedEpoch {
	return slices.SortedFunc(maps.Values(d.epochs), func(a, b *storedEpoch) int { return b.index.Compare(a.index.Epoch) })
}

// accessDisk runs access after a latency and the end of a stall, and then complete after another latency.
func (p *process) accessDisk(stallEnd *time.Time, access, complete func()) {
	p.runAfter(p.world.DrawDuration(0, maxDiskLatency/2), func() {
		if delay := stallEnd.Sub(p.world.Now()); delay > 0 {
			p.runAfter(delay, func() { p.accessDisk(stallEnd, access, complete) })
			return
		}
		access()
		p.runAfter(p.world.DrawDuration(0, maxDiskLatency/2), complete)
	})
}

func (p *process) readDisk(read, complete func()) {
	p.readCount++
	p.accessDisk(&p.world.disk.readStallEnd, read, func() {
		p.readCount--
		complete()
	})
}

// writeDisk can crash the process just before or just after write.
func (p *process) writeDisk(name string, write, complete func()) {
	w := p.world
	crashRate := w.commitCrashRate
	if name == ceremonyCommit {
		crashRate /= 20 // These outnumber all other writes.
	}
	p.accessDisk(&w.disk.writeStallEnd, func() {
		switch {
		case w.isHealed || !w.DrawBool(crashRate):
			write()
			w.counters[name]++
		case w.DrawBool(0.5):
			w.counters["crash before "+name]++
			w.crash()
		default:
			write()
			w.counters["crash after "+name]++
			w.crash()
		}
	}, complete)
}

func (p *process) runTask(task lifecycle.Task) {
	w, stored := p.world, p.world.disk.epochs[task.Epoch]
	complete := func() {
		if task.Kind == lifecycle.TaskCommit {
			p.learnChange(task)
		}
		p.apply(p.machine.HandleTaskDone(p.clock.Now(), task.Epoch))
	}
	switch task.Kind {
	case lifecycle.TaskRead:
		p.runRead(task.Epoch)
	case lifecycle.TaskSyncRounds:
		p.writeDisk("round sync", p.syncRounds, complete)
	case lifecycle.TaskDeleteRounds:
		p.checkDeletion(task)
		delay := w.DrawDuration(0, w.maxDeletionTime)
		p.deletionEnds[task.Epoch] = w.Now().Add(delay)
		p.runAfter(delay, func() {
			p.writeDisk("round deletion", func() {
				stored.hasRounds = false
				delete(p.unsyncedRounds, task.Epoch)
			}, complete)
		})
	case lifecycle.TaskCommit:
		if task.Change == lifecycle.ChangePruneTranscript {
			p.checkDeletion(task)
		}
		p.writeDisk(task.Change.String(), func() { p.commitChange(task) }, complete)
	}
}

func (p *process) commitChange(task lifecycle.Task) {
	w := p.world
	p.checkCommit(task)
	if task.Change == lifecycle.ChangeAnnouncement {
		epoch := handover.NewEpoch(task.Announcement, w.network.BeaconPeriod)
		record := lifecycle.NewRecord(epoch, task.Announcement.CeremonyID(w.network.ChainID), w.network.Schedule)
		w.disk.epochs[task.Epoch] = &storedEpoch{announcement: task.Announcement, index: record}
		return
	}
	stored := w.disk.epochs[task.Epoch]
	stored.index = stored.index.Apply(task.Change)
	if task.Change == lifecycle.ChangePruneTranscript {
		stored.hasTranscript = false
		stored.hasLostVotes = true
	}
}

func (p *process) runRead(number uint64) {
	var read *lifecycle.Stored
	p.readDisk(func() {
		if stored := p.world.disk.epochs[number]; stored != nil {
			read = &lifecycle.Stored{Record: stored.index, Announcement: stored.announcement, Result: p.buildResult(stored, lifecycle.ModeArchived)}
		}
	}, func() {
		if read != nil {
			p.known[number] = read.Record
			p.learnResult(number, read.Result)
		}
		p.apply(p.machine.HandleRead(p.clock.Now(), number, read))
	})
}

func (p *process) runScan(scan lifecycle.Scan) {
	var result lifecycle.ScanResult
	p.readDisk(func() {
		var records []lifecycle.Record
		for _, stored := range p.world.disk.listDescending() {
			records = append(records, stored.index)
		}
		result = scan.Run(slices.Values(records))
	}, func() {
		// Commits and steps of the clock overtake a slow scan.
		p.readCount++
		p.runAfter(p.world.DrawDuration(0, p.world.maxScanTime), func() {
			p.readCount--
			p.apply(p.machine.HandleScan(p.clock.Now(), result))
		})
	})
}

func (p *process) syncRounds() {
	for number := range p.unsyncedRounds {
		p.world.disk.epochs[number].hasRounds = true
	}
	clear(p.unsyncedRounds)
}
