package faults

import (
	"bufio"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// SyncFault is an action of strace's option "inject".
type SyncFault string

// The faults of InjectSyncFault.
const (
	SyncStalls SyncFault = "delay_enter=3600s"
	SyncFails  SyncFault = "error=EIO"
)

// InjectSyncFault applies fault to every sync of node's running process until end is called. It needs strace.
func (i *Injector) InjectSyncFault(node manifest.Node, fault SyncFault) (end func(), _ error) {
	nodes := []manifest.Node{node}
	i.beginFault(history.FaultDiskFull, nodes)
	tracer := exec.Command("strace", "--follow-forks", "--output=/dev/null", "--trace=fsync,fdatasync",
		"--inject=fsync,fdatasync:"+string(fault), "--attach="+strconv.Itoa(i.launcher.GetProcessID(node)))
	messages, err := tracer.StderrPipe()
	if err == nil {
		err = tracer.Start()
	}
	if err != nil {
		return nil, err
	}
	end = func() {
		_ = tracer.Process.Signal(syscall.SIGKILL) // The kernel then resumes the node. Fails only if strace has exited.
		_ = tracer.Wait()
		i.endFault(history.FaultDiskFull, nodes)
	}
	if line, _ := bufio.NewReader(messages).ReadString('\n'); !strings.Contains(line, "attached") {
		end()
		return nil, fmt.Errorf("attach to %s: strace printed %q", node.Name, line)
	}
	return end, nil
}
