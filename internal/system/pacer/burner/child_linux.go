package burner

import (
	"syscall"
	"time"
	"unsafe"
)

const (
	// ProcessName is the name of a child in ps and top.
	ProcessName = "tuvara-burn"
	// YieldingEnvironment is an environment entry that makes the program serve each [Message] on its standard input
	// and output instead of running main. The child pauses while another process needs its core.
	YieldingEnvironment = modeVariable + "=" + yieldingMode
	// CompetingEnvironment is like YieldingEnvironment, but the child never pauses.
	CompetingEnvironment = modeVariable + "=competing"

	modeVariable = "_TUVARA_BURN_CHILD"
	yieldingMode = "yielding"
)

// init runs on the main thread, whose scheduling policy the parent sets.
func init() {
	mode, _ := syscall.Getenv(modeVariable)
	if mode == "" {
		return
	}
	name := []byte(ProcessName + "\x00")
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_NAME, uintptr(unsafe.Pointer(&name[0])), 0) // Cosmetic.
	// The inherited timer slack suits the runtime's threads, but would lengthen the pauses of this one.
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(time.Microsecond), 0)
	if mode == yieldingMode {
		startExitThread()
		serveRequests(new(yielder).burnCPU)
		exitMainThread()
	}
	serveRequests(BurnCPU)
	syscall.Exit(0)
}

// serveRequests returns when a pipe closes. A Message is shorter than PIPE_BUF,
// so it is never split, and Go's signal handlers restart interrupted calls.
func serveRequests(burn func(time.Duration) time.Duration) {
	for {
		var request Message
		if count, _ := syscall.Read(syscall.Stdin, request[:]); count != len(request) {
			return
		}
		reply := EncodeMessage(burn(DecodeMessage(request)))
		if count, _ := syscall.Write(syscall.Stdout, reply[:]); count != len(reply) {
			return
		}
	}
}
