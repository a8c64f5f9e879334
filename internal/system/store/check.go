package store

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/selfexec"
)

// bbolt follows page references through a memory map, partly in goroutines of its own, so a damaged file can crash the
// process that checks it or make it allocate without end. Therefore a child process runs verifyFile.
const (
	checkProcessName = "tuvara-check"
	// checkPathVariable makes the program check that file instead of running main.
	checkPathVariable = "_TUVARA_CHECK_DATABASE"
	// checkStartedMarker precedes the child's report. It separates a crash of the check from a failure to reach it.
	checkStartedMarker = "\ntuvara-check started\n"
	// crashExitCode is that of a Go program after a panic or a fatal error.
	crashExitCode = 2

	maxCheckStackSize = 8 << 20
	// The check may allocate baseCheckHeapSize plus the size of the file.
	baseCheckHeapSize = 64 << 20
	// The limit on CPU time is far above what a file of the smallest records needs.
	baseCheckCPUTime    = 5 * time.Second
	checkCPUTimePerByte = 2 * time.Microsecond
	usageCheckInterval  = 20 * time.Millisecond
	// outputTimeout ends the wait for a process that an init function started with the child's output.
	outputTimeout = 10 * time.Second
)

// defaultRuntimeSettings keep the host's settings from changing the child's memory use and crash report.
var defaultRuntimeSettings = []string{"GOGC=", "GOMEMLIMIT=", "GODEBUG=", "GOTRACEBACK="}

// checkReport is the result of verifyFile.
type checkReport struct {
	Metadata map[string]string
	// Damage describes corruption, and Failure any other reason why the file was not verified.
	Damage, Failure string
}

func (r checkReport) getError() error {
	switch {
	case r.Failure != "":
		return errors.New(r.Failure)
	case r.Damage != "":
		return fmt.Errorf("%w: %s", ErrCorrupt, r.Damage)
	}
	return nil
}

func init() {
	if path := os.Getenv(checkPathVariable); path != "" {
		debug.SetMaxStack(maxCheckStackSize)
		go limitResources(path)
		fmt.Fprint(os.Stderr, checkStartedMarker)
		fmt.Print(checkStartedMarker)
		_ = json.NewEncoder(os.Stdout).Encode(verifyFile(path)) // Fails only if the parent has exited.
		syscall.Exit(0)
	}
}

// limitResources crashes a check that does more work than a valid page tree of that size can cause. It counts CPU
// time, so that a slow disk or a busy machine is never taken for damage.
func limitResources(path string) {
	var fileSize int64
	if info, err := os.Stat(path); err == nil {
		fileSize = info.Size()
	}
	// A host program's init functions have run.
	initialHeapSize, initialCPUTime := readUsage()
	heapLimit := 2*initialHeapSize + baseCheckHeapSize + uint64(fileSize)
	cpuLimit := initialCPUTime + baseCheckCPUTime + time.Duration(fileSize)*checkCPUTimePerByte
	for range time.Tick(usageCheckInterval) {
		if heapSize, cpuTime := readUsage(); heapSize > heapLimit || cpuTime > cpuLimit {
			panic("the page tree is larger than the file")
		}
	}
}

func readUsage() (heapSize uint64, cpuTime time.Duration) {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return heap[0].Value.Uint64(), time.Duration(usage.Utime.Nano())
}

// checkFile runs verifyFile in a child process, which it kills when ctx ends. It uses this process only where the
// program can never be started again.
func checkFile(ctx context.Context, logger *slog.Logger, path string) checkReport {
	var output, crashOutput bytes.Buffer
	var reaped <-chan struct{}
	command, err := selfexec.BuildCommand(checkProcessName, checkPathVariable+"="+path)
	if err == nil {
		// The host program's init functions run in the child, and may need what they had in this process.
		command.Args = append(command.Args, os.Args[1:]...)
		command.Env = slices.Concat(os.Environ(), defaultRuntimeSettings, command.Env)
		command.Stdout = &output
		command.Stderr = &crashOutput
		command.WaitDelay = outputTimeout
		reaped, err = selfexec.Start(command, func() {})
	}
	switch {
	case errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission):
		logger.Warn("checking the database without a child process", "error", err)
		return verifyFile(path)
	case err != nil:
		return buildProcessFailure("did not start: %v", err)
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })()
	<-reaped
	_, encoded, hasStarted := bytes.Cut(output.Bytes(), []byte(checkStartedMarker))
	_, crashReport, _ := strings.Cut(crashOutput.String(), checkStartedMarker)
	var report checkReport
	decodeError := json.NewDecoder(bytes.NewReader(encoded)).Decode(&report)
	switch {
	case decodeError == nil:
		return report
	case !hasStarted:
		return buildProcessFailure("ended with %s in this program's initialization, which must be able to run twice: %.200q", command.ProcessState, crashOutput.Bytes())
	case command.ProcessState.ExitCode() == crashExitCode:
		return classifyCrash(crashReport)
	}
	return buildProcessFailure("ended with %s", command.ProcessState)
}

func buildProcessFailure(format string, arguments ...any) checkReport {
	return checkReport{Failure: "the process that checks " + FileName + " " + fmt.Sprintf(format, arguments...)}
}

// damageCrashPrefixes start the Go runtime's report of the crashes that a damaged file causes in bbolt.
var damageCrashPrefixes = []string{"panic: ", "unexpected fault address", "runtime: goroutine stack exceeds", "fatal error: checkptr"}

// classifyCrash reports damage only if the file can have caused the crash, because an operator discards a corrupt database.
// Other output, such as the host program's or the race detector's, can precede the runtime's report.
func classifyCrash(crashOutput string) checkReport {
	lines := strings.Split(crashOutput, "\n")
	for _, line := range lines {
		if slices.ContainsFunc(damageCrashPrefixes, func(prefix string) bool { return strings.HasPrefix(line, prefix) }) {
			return checkReport{Damage: fmt.Sprintf("its check crashed: %.200s", line)}
		}
	}
	return buildProcessFailure("failed: %.200s", lines[0])
}
