package health

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/system/cgroup"
	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

const (
	// cpuAveragingTime keeps a burst of another program from raising a condition.
	cpuAveragingTime = time.Minute

	// A member's peak memory is about baseMemory, memoryPerMember for each connection, and the dealings.
	baseMemory      = 40 << 20
	memoryPerMember = 80 << 10
	// baseDescriptorCount covers the gossip links, the API and the files.
	baseDescriptorCount = 100
)

// Host is what the machine offers this process. A value that is unknown is not limited.
type Host struct {
	// Cores is the CPU time per wall time that this process would have got recently at normal priority.
	Cores           float64
	MemoryBytes     int64
	DescriptorCount uint64
}

// coreTimes divides the time of the cores that this process may use. busy includes own.
type coreTimes struct{ steal, idle, busy, own time.Duration }

// HostMeter measures a Host. It is not safe for concurrent use.
type HostMeter struct {
	coreCount float64
	previous  coreTimes
	// lostFraction is the average part of the cores that this process could not have had.
	lostFraction float64
}

// NewHostMeter returns a meter that assumes an idle machine at first.
func NewHostMeter() *HostMeter {
	return &HostMeter{coreCount: float64(runtime.NumCPU()), previous: readCoreTimes(0)}
}

// MeasureHost takes the CPU time that the pacer has burned so far.
func (m *HostMeter) MeasureHost(burnTime time.Duration) Host {
	limit := syscall.Rlimit{Cur: math.MaxUint64}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only for an unknown resource.
	return Host{Cores: m.updateCores(readCoreTimes(burnTime)), MemoryBytes: readUsableMemory(), DescriptorCount: limit.Cur}
}

// updateCores counts steal time as lost, and half of other programs' time: a thread of normal priority shares a core equally.
// A burn is counted when it ends, so one interval's loss can be negative: it corrects the intervals before it.
func (m *HostMeter) updateCores(current coreTimes) float64 {
	steal, busy := current.steal-m.previous.steal, current.busy-m.previous.busy
	if total := steal + busy + current.idle - m.previous.idle; total > 0 {
		lost := steal + (busy-(current.own-m.previous.own))/2
		weight := min(1, float64(total)/m.coreCount/float64(cpuAveragingTime))
		m.lostFraction += weight * (float64(lost)/float64(total) - m.lostFraction)
		m.previous = current
	}
	return m.coreCount * (1 - max(0, m.lostFraction))
}

func readCoreTimes(burnTime time.Duration) coreTimes {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for an unknown target.
	steal, busy := burner.ReadStealTime()
	return coreTimes{steal: steal, idle: burner.ReadIdleTime(), busy: busy, own: burnTime + time.Duration(usage.Utime.Nano()+usage.Stime.Nano())}
}

// readUsableMemory returns the least of the control groups' limits, and what this process holds and other programs leave.
func readUsableMemory() int64 {
	usable := min(cgroup.System.ReadLimit("memory.max"), cgroup.System.ReadLimit("memory.limit_in_bytes"))
	if available, own := readKibibytes("/proc/meminfo", "MemAvailable"), readKibibytes("/proc/self/status", "RssAnon"); own > 0 {
		usable = min(usable, (available+own)<<10)
	}
	return usable
}

// readKibibytes returns 0 without the file or the field.
func readKibibytes(path, field string) (count int64) {
	content, _ := os.ReadFile(path)
	_, value, _ := bytes.Cut(content, []byte(field+":"))
	_, _ = fmt.Fscan(bytes.NewReader(value), &count)
	return count
}

// detectSmallHost compares the host with the next ceremony of which this node is a member, during which it keeps the active mesh.
func detectSmallHost(f *Facts) finding {
	epoch := f.findAnnounced((*api.Epoch).IsTakingPart)
	if epoch == nil {
		return finding{}
	}
	memory := int64(baseMemory + epoch.MemberCount*memoryPerMember + epoch.CountDealers()*layout.DealingSize(epoch.Threshold, epoch.GetTotalWeight()))
	if memory > f.Host.MemoryBytes {
		return finding{epoch: &epoch.Epoch, message: fmt.Sprintf("the ceremony of epoch %d needs about %d MiB of memory, and this process can have %d",
			epoch.Epoch, memory>>20, f.Host.MemoryBytes>>20)}
	}
	if count := uint64(baseDescriptorCount + max(epoch.MemberCount, f.MeshPeerCount)); count > f.Host.DescriptorCount {
		return finding{epoch: &epoch.Epoch, message: fmt.Sprintf("the ceremony of epoch %d needs about %d file descriptors, and RLIMIT_NOFILE is %d",
			epoch.Epoch, count, f.Host.DescriptorCount)}
	}
	return finding{}
}
