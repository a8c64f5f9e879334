package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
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
	heapCheckInterval = 20 * time.Millisecond
)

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
		go limitHeap(path)
		fmt.Print(checkStartedMarker)
		_ = json.NewEncoder(os.Stdout).Encode(verifyFile(path)) // Fails only if the parent has exited.
		syscall.Exit(0)
	}
}

func limitHeap(path string) {
	limit := uint64(baseCheckHeapSize)
	if info, err := os.Stat(path); err == nil {
		limit += uint64(info.Size())
	}
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	limit += 2 * heap[0].Value.Uint64() // A host program's init functions may have allocated.
	for range time.Tick(heapCheckInterval) {
		if metrics.Read(heap); heap[0].Value.Uint64() > limit {
			panic("the page tree is larger than the file")
		}
	}
}

// checkFile runs verifyFile in a child process, or in this one if the program cannot be started again.
func checkFile(path string) checkReport {
	command, err := selfexec.BuildCommand(checkProcessName, checkPathVariable+"="+path)
	if err != nil {
		return verifyFile(path)
	}
	var output, crashOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &crashOutput
	reaped, _ := selfexec.Start(command, func() {}) // A child that did not start prints no marker.
	<-reaped
	_, encoded, hasStarted := bytes.Cut(output.Bytes(), []byte(checkStartedMarker))
	var report checkReport
	switch {
	case !hasStarted:
		return verifyFile(path)
	case command.ProcessState.ExitCode() == crashExitCode:
		return classifyCrash(crashOutput.String())
	case json.Unmarshal(encoded, &report) != nil:
		report.Failure = fmt.Sprintf("the process that checks %s ended with %s", FileName, command.ProcessState)
	}
	return report
}

// externalCrashCauses occur in the first line that the Go runtime prints when a resource limit or another process ends it.
var externalCrashCauses = []string{"failed to create new OS thread", "pthread_create failed", "cannot allocate memory", "SIGQUIT", "SIGABRT"}

// classifyCrash reports damage only if the file can have caused the crash, because an operator discards a corrupt database.
func classifyCrash(crashOutput string) checkReport {
	cause, _, _ := strings.Cut(crashOutput, "\n")
	if slices.ContainsFunc(externalCrashCauses, func(external string) bool { return strings.Contains(cause, external) }) {
		return checkReport{Failure: fmt.Sprintf("the process that checks %s failed: %.200s", FileName, cause)}
	}
	return checkReport{Damage: fmt.Sprintf("its check crashed: %.200s", cause)}
}
