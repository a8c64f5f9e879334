package pacer

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

const (
	subprocessVariable = "PACER_TEST_SUBPROCESS"
	nobodyID           = 65534
)

// processStatus is part of /proc/PID/stat.
type processStatus struct {
	pid, parentPID, policy int
	state                  string
}

func readProcessStatus(pid int) (status processStatus, found bool) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(content[strings.LastIndexByte(string(content), ')')+1:]))
	if err != nil || len(fields) < 39 {
		return status, false
	}
	status = processStatus{pid: pid, state: fields[0]}
	_, err = fmt.Sscan(fields[1]+" "+fields[38], &status.parentPID, &status.policy)
	return status, err == nil
}

// listChildren includes zombies.
func listChildren(t *testing.T, parentPID int) (children []processStatus) {
	t.Helper()
	entries, err := os.ReadDir("/proc")
	require.NoError(t, err)
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if status, found := readProcessStatus(pid); found && status.parentPID == parentPID {
				children = append(children, status)
			}
		}
	}
	return children
}

func waitForIdleChild(t *testing.T, parentPID int) (pid int) {
	t.Helper()
	waitUntil(t, "a child runs at idle priority", func() bool {
		for _, child := range listChildren(t, parentPID) {
			if child.policy == unix.SCHED_IDLE && child.state == "R" {
				pid = child.pid
			}
		}
		return pid != 0
	})
	return pid
}

func waitUntilChildrenAreReaped(t *testing.T) {
	t.Helper()
	waitUntil(t, "all children are reaped", func() bool { return len(listChildren(t, os.Getpid())) == 0 })
}

func readChildrenCPU(t *testing.T) time.Duration {
	t.Helper()
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// buildSubprocess returns a command that runs only this test, or nil inside that command.
func buildSubprocess(t *testing.T) *exec.Cmd {
	if os.Getenv(subprocessVariable) != "" {
		return nil
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), subprocessVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func TestChildIsReusedThenReapedAndAccounted(t *testing.T) {
	pacer := newPacer(t, Config{Burn: 30 * time.Millisecond, Workers: 1})
	before := readChildrenCPU(t)
	for jobCount := 5; jobCount > 0; jobCount-- {
		requireFullBurn(t, pacer, startJob(t.Context(), pacer, newOverdueBacklog(jobCount)))
	}
	pacer.pool.reapers.Wait()
	stats := pacer.Stats()
	if accounted := readChildrenCPU(t) - before; accounted < 5*pacer.config.Burn || stats.ChildStartCount > 1+stats.EscalationCount {
		t.Errorf("the kernel accounted %s with %+v, expected five full burns in one child per priority", accounted, stats)
	}
}

func TestUnusedChildExits(t *testing.T) {
	require.E2E(t)
	pacer := newPacer(t, Config{Burn: time.Millisecond, Workers: 1})
	requireFullBurn(t, pacer, startJob(t.Context(), pacer, newOverdueBacklog(100)))
	waitUntilChildrenAreReaped(t)
}

func TestKilledChildIsReplaced(t *testing.T) {
	require.E2E(t)
	pacer := newPacer(t, Config{Burn: MaxBurn, Workers: 1})
	results := startJob(t.Context(), pacer, Backlog{})
	killedPID := waitForIdleChild(t, os.Getpid())
	require.NoError(t, syscall.Kill(killedPID, syscall.SIGKILL))
	waitUntil(t, "another child runs", func() bool { return waitForIdleChild(t, os.Getpid()) != killedPID })
	if len(results) != 0 {
		t.Errorf("Run returned %+v, expected the job to continue", <-results)
	}
}

func TestBurnCompletesWhenNoChildCanStart(t *testing.T) {
	pacer := newPacer(t, Config{Burn: 20 * time.Millisecond})
	var previous syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &previous))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 0, Max: previous.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &previous)) }()
	requireFullBurn(t, pacer, startJob(t.Context(), pacer, Backlog{}))
	if stats := pacer.Stats(); stats.ChildStartCount != 0 || stats.FallbackCount != 1 {
		t.Errorf("Stats = %+v, expected no child and one fallback slice", stats)
	}
}

func TestChildDiesWithKilledParent(t *testing.T) {
	parent := buildSubprocess(t)
	if parent == nil {
		<-startJob(t.Context(), newPacer(t, Config{Burn: MaxBurn}), Backlog{})
		return
	}
	require.NoError(t, parent.Start())
	childPID := waitForIdleChild(t, parent.Process.Pid)
	// A stopped child cannot see its pipe close, so only the parent-death signal ends it.
	require.NoError(t, syscall.Kill(childPID, syscall.SIGSTOP))
	require.NoError(t, parent.Process.Kill())
	_ = parent.Wait() // Reports the signal.
	waitUntil(t, "the child has exited", func() bool {
		status, found := readProcessStatus(childPID)
		return !found || status.state == "Z"
	})
}

// runAsNobody makes command run a world-readable copy of its program without privileges.
func runAsNobody(t *testing.T, command *exec.Cmd) {
	t.Helper()
	program, err := os.ReadFile(command.Path)
	require.NoError(t, err)
	command.Dir = t.TempDir()
	command.Path = filepath.Join(command.Dir, "pacer.test")
	require.NoError(t, os.WriteFile(command.Path, program, 0o700))
	for _, path := range []string{command.Path, command.Dir, filepath.Dir(command.Dir)} {
		require.NoError(t, os.Chmod(path, 0o755))
	}
	command.SysProcAttr.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
}

// pinThread binds the calling goroutine, and the children that it starts, to the
// highest usable core. The thread exits with the goroutine.
func pinThread() error {
	runtime.LockOSThread()
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return err
	}
	for core := 0; cores.Count() > 1; core++ {
		cores.Clear(core)
	}
	return unix.SchedSetaffinity(0, &cores)
}

func TestStarvedJobEscalatesWithoutRoot(t *testing.T) {
	require.E2E(t)
	if command := buildSubprocess(t); command != nil {
		if os.Geteuid() == 0 {
			runAsNobody(t, command)
		}
		require.NoError(t, pinThread())
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("unprivileged subprocess: %v\n%s", err, output)
		}
		return
	}
	var coTenant sync.WaitGroup
	t.Cleanup(coTenant.Wait)
	runtime.GOMAXPROCS(2) // The co-tenant must not occupy the only P.
	coTenant.Go(func() {
		for t.Context().Err() == nil {
			burner.BurnCPU(10 * time.Millisecond)
		}
	})

	pacer := newPacer(t, Config{Burn: 500 * time.Millisecond, Workers: 1})
	burnCPU, err := pacer.Run(t.Context(), Slice{Backlog: Backlog{JobCount: 2, FinishWithin: 5 * time.Second}}, func() {})
	if stats := pacer.Stats(); err != nil || burnCPU < pacer.config.Burn || stats.EscalationCount != 1 || stats.FallbackCount != 0 {
		t.Fatalf("Run = %s, %v with %+v; expected a full burn in children with one escalation", burnCPU, err, stats)
	}
	lastChild := pacer.pool.takeChild()
	defer pacer.pool.discardChild(lastChild)
	if status, _ := readProcessStatus(lastChild.Pid); status.state == "" || status.policy != unix.SCHED_NORMAL {
		t.Errorf("the child that finished the job has %+v, expected SCHED_NORMAL", status)
	}
}

func TestChildrenStayWithinTheLimitOnProcesses(t *testing.T) { checkBurnsUseChildren(t, 64, 42) }

// The node needs up to 18 threads on one core, and its one worker 16.
func TestChildStartsUnderTheDocumentedLimitOnProcesses(t *testing.T) { checkBurnsUseChildren(t, 34, 0) }

func TestRootIgnoresTheLimitOnProcesses(t *testing.T) {
	if userMap, _ := os.ReadFile("/proc/self/uid_map"); os.Getuid() != 0 || !bytes.Contains(userMap, []byte("4294967295")) {
		t.Skip("needs root in the initial user namespace")
	}
	if command := buildSubprocess(t); command != nil {
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("subprocess: %v\n%.2000s", err, output)
		}
		return
	}
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NPROC, &unix.Rlimit{Cur: 1, Max: 1}))
	pacer := newPacer(t, Config{Burn: time.Millisecond, Workers: 2})
	requireFullBurn(t, pacer, startJob(t.Context(), pacer, newOverdueBacklog(1)))
	if stats := pacer.Stats(); pacer.Workers() != 2 || stats.FallbackCount != 0 {
		t.Errorf("%d workers have %+v, expected 2 that burn in children", pacer.Workers(), stats)
	}
}

func checkBurnsUseChildren(t *testing.T, threadLimit uint64, otherCount int) {
	require.E2E(t)
	const workerCount, blockedThreadCount = 16, 6
	if command := buildSubprocess(t); command != nil {
		if os.Geteuid() != 0 {
			t.Skip("needs root, to run as a user without other processes")
		}
		runAsNobody(t, command)
		command.SysProcAttr.Credential.Uid = uint32(nobodyID - 1 - os.Getpid()%10_000)
		require.NoError(t, pinThread())
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("unprivileged subprocess: %v\n%.2000s", err, output)
		}
		return
	}
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NPROC, &unix.Rlimit{Cur: threadLimit, Max: threadLimit}))
	for range blockedThreadCount {
		isLocked := make(chan struct{})
		go func() {
			runtime.LockOSThread()
			close(isLocked)
			<-t.Context().Done()
		}()
		<-isLocked
	}
	// Other processes use the limit while the Pacer starts.
	var others []*exec.Cmd
	for range otherCount {
		other := exec.CommandContext(t.Context(), "/bin/sleep", "60")
		require.NoError(t, other.Start())
		others = append(others, other)
	}
	pacer := newPacer(t, Config{Burn: 50 * time.Millisecond, Workers: workerCount})
	for _, other := range others {
		require.NoError(t, other.Process.Kill())
		_ = other.Wait() // Reports the signal.
	}
	var jobs []<-chan jobResult
	for range workerCount {
		jobs = append(jobs, startJob(t.Context(), pacer, newOverdueBacklog(workerCount)))
	}
	for _, results := range jobs {
		requireFullBurn(t, pacer, results)
	}
	// The lowest limit need not cover a second child while an escalation replaces the first.
	if stats := pacer.Stats(); stats.ChildStartCount == 0 || (stats.FallbackCount != 0 && pacer.Workers() > 1) {
		t.Errorf("Stats = %+v, expected the burns in children", stats)
	}
}

func TestChildSurvivesTheExitOfTheCallersThread(t *testing.T) {
	pacer := newPacer(t, Config{Burn: time.Millisecond, Workers: 1})
	for range 5 {
		results := make(chan jobResult, 1)
		go func() {
			runtime.LockOSThread() // The thread exits with this goroutine.
			burnCPU, err := pacer.Run(t.Context(), Slice{Backlog: newOverdueBacklog(100)}, func() {})
			results <- jobResult{burnCPU, err}
		}()
		requireFullBurn(t, pacer, results)
	}
	if stats := pacer.Stats(); stats.FallbackCount != 0 {
		t.Errorf("Stats = %+v, expected no child to be lost", stats)
	}
}

func BenchmarkChildLifetime(b *testing.B) {
	for b.Loop() {
		process, err := startChild(b.Context(), false)
		require.NoError(b, err)
		process.terminate()
	}
}
