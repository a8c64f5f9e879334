package burner

import (
	"syscall"
	"unsafe"
)

const (
	// ProcessName is the name of a child in ps and top.
	ProcessName = "tuvara-burn"
	// ChildEnvironment is the environment entry that makes the program serve
	// each [Message] on its standard input and output instead of running main.
	ChildEnvironment = childVariable + "=" + childValue

	childVariable = "_TUVARA_BURN_CHILD"
	childValue    = "1"
)

// init runs on the main thread, whose scheduling policy the parent sets.
func init() {
	if value, _ := syscall.Getenv(childVariable); value != childValue {
		return
	}
	name := []byte(ProcessName + "\x00")
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_NAME, uintptr(unsafe.Pointer(&name[0])), 0) // Cosmetic.
	serveRequests()
	syscall.Exit(0)
}

// serveRequests returns when a pipe closes. A Message is shorter than PIPE_BUF,
// so it is never split, and Go's signal handlers restart interrupted calls.
func serveRequests() {
	for {
		var request Message
		if count, _ := syscall.Read(syscall.Stdin, request[:]); count != len(request) {
			return
		}
		reply := EncodeMessage(BurnCPU(DecodeMessage(request)))
		if count, _ := syscall.Write(syscall.Stdout, reply[:]); count != len(reply) {
			return
		}
	}
}
