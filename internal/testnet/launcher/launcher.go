// Package launcher runs nodes of a test network as `tuvara run` processes on this machine.
//
// No node outlives the launcher's process, even if that process receives SIGKILL. The launcher starts and
// signals processes; it never connects to one.
package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/process"
)

const (
	// shutdownTimeout is the time between SIGTERM and SIGKILL in Close.
	shutdownTimeout = 8 * time.Second
	// logTailSize is the number of log bytes quoted in the error for an unexpected exit.
	logTailSize = 2000
)

// Config sets how nodes are started.
type Config struct {
	// Binary is the path of the tuvara executable.
	Binary   string
	Manifest *manifest.Manifest
	// DataDirectory gets one subdirectory per instance, LogDirectory one file.
	DataDirectory, LogDirectory string
	Burn                        time.Duration
	// NodeCount is the number of nodes that share this machine. Each gets an equal part of the cores as
	// GOMAXPROCS: at the default, 2,000 Go runtimes would exhaust the kernel's thread IDs.
	NodeCount int
	// BindHost, if set, replaces the host of the peer and API listen addresses.
	BindHost string
	// ExtraArguments are appended to every `tuvara run` command.
	ExtraArguments []string
	// ConfirmsTakeover creates the file confirm-takeover in each new data directory. Without it, commit 32be1b4 does not
	// vote with a key file that an earlier run has used, or that a later version has generated.
	ConfirmsTakeover bool
	// OnExit is called when a process exits without a call of Kill, Terminate or Close, unless Instance.MayExit is set.
	OnExit func(error)
}

// Instance is one process to start. Two instances with different names and one KeyPath run one identity twice.
type Instance struct {
	manifest.Node
	// KeyPath overrides the key file that Node.Name selects.
	KeyPath string
	// MayExit marks an exit as expected, as it is on a full or corrupt disk.
	MayExit bool
}

// Overrides changes how the processes of one node are started. Every field is optional.
type Overrides struct {
	Binary string
	// CommandPrefix is a program, such as taskset or nsenter, that executes the node in its own process.
	CommandPrefix []string
	// ListenAddress, AdvertiseAddress and APIListenAddress replace the flags that the manifest gives.
	ListenAddress, AdvertiseAddress, APIListenAddress string
	// Arguments and Environment are appended, so a flag that takes one value replaces the launcher's.
	Arguments, Environment []string
}

type nodeProcess struct {
	command  *exec.Cmd
	isKilled bool
	exited   chan struct{}
}

// Launcher owns a set of node processes, addressed by node name. It is safe for concurrent use.
type Launcher struct {
	config  Config
	group   *process.Group
	waiters sync.WaitGroup

	mutex      sync.Mutex
	processes  map[string]*nodeProcess
	overrides  map[string]Overrides
	cpuTimes   map[string]time.Duration
	exitStates map[string]*os.ProcessState
	isClosed   bool
}

// New returns a launcher with no node running. The caller must call Close.
func New(config Config) (*Launcher, error) {
	if config.Burn < 0 {
		return nil, fmt.Errorf("--burn is %s, expected at least 0s", config.Burn)
	}
	if err := errors.Join(os.MkdirAll(config.DataDirectory, 0o700), os.MkdirAll(config.LogDirectory, 0o755)); err != nil {
		return nil, err
	}
	group, err := process.NewGroup()
	if err != nil {
		return nil, err
	}
	return &Launcher{
		config: config, group: group,
		processes: map[string]*nodeProcess{}, overrides: map[string]Overrides{}, cpuTimes: map[string]time.Duration{},
		exitStates: map[string]*os.ProcessState{},
	}, nil
}

// DataPath returns node's data directory.
func (l *Launcher) DataPath(node manifest.Node) string {
	return filepath.Join(l.config.DataDirectory, node.Name)
}

// LogPath returns the file to which every process of node appends its log.
func (l *Launcher) LogPath(node manifest.Node) string {
	return filepath.Join(l.config.LogDirectory, node.Name+".log")
}

// ReadLogTail returns the last size bytes of node's log.
func (l *Launcher) ReadLogTail(node manifest.Node, size int) []byte {
	log, _ := os.ReadFile(l.LogPath(node)) // A node that never ran has no log.
	return log[max(0, len(log)-size):]
}

// SetOverrides applies from node's next start.
func (l *Launcher) SetOverrides(node manifest.Node, overrides Overrides) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.overrides[node.Name] = overrides
}

// Start starts each of nodes that is not running. It does not wait for their APIs.
func (l *Launcher) Start(nodes ...manifest.Node) error {
	for _, node := range nodes {
		if err := l.StartInstance(Instance{Node: node}); err != nil {
			return err
		}
	}
	return nil
}

// StartSeedsFirst starts nodes like Start, beginning with the network's seeds. It stops early if ctx ends.
func (l *Launcher) StartSeedsFirst(ctx context.Context, nodes []manifest.Node) error {
	nonSeeds := manifest.Subtract(nodes, l.config.Manifest.SelectSeeds())
	for _, node := range slices.Concat(manifest.Subtract(nodes, nonSeeds), nonSeeds) {
		if err := errors.Join(l.Start(node), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// WaitForPorts waits until the peer ports of nodes are free, for at most timeout. The nodes of a killed launcher
// exit shortly after it.
func (l *Launcher) WaitForPorts(ctx context.Context, nodes []manifest.Node, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ticks := time.Tick(20 * time.Millisecond); len(nodes) > 0 && ctx.Err() == nil; {
		listener, err := net.Listen("tcp", l.toListenAddress(nodes[0].PeerAddress))
		if errors.Is(err, syscall.EADDRINUSE) {
			<-ticks
			continue
		}
		if err == nil {
			_ = listener.Close() // The node reports any other error.
		}
		nodes = nodes[1:]
	}
}

// StartInstance starts instance, unless a process with its name is running.
func (l *Launcher) StartInstance(instance Instance) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return fmt.Errorf("start %s: the launcher is closed", instance.Name)
	}
	if l.processes[instance.Name] != nil {
		return nil
	}
	if err := errors.Join(l.writeClockFile(instance.Node, nil), l.confirmNewDirectory(instance.Node)); err != nil {
		return err
	}
	logFile, err := os.OpenFile(l.LogPath(instance.Node), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := l.buildCommand(instance)
	command.Stderr = logFile
	stdout, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := l.group.Start(command); err != nil {
		return fmt.Errorf("start %s: %w", instance.Name, err)
	}
	started := &nodeProcess{command: command, exited: make(chan struct{})}
	l.processes[instance.Name] = started
	l.waiters.Go(func() { l.waitForExit(instance, started, stdout) })
	return nil
}

func (l *Launcher) confirmNewDirectory(node manifest.Node) error {
	if !l.config.ConfirmsTakeover {
		return nil
	}
	err := os.Mkdir(l.DataPath(node), 0o700)
	if errors.Is(err, os.ErrExist) {
		return nil
	}
	return errors.Join(err, os.WriteFile(filepath.Join(l.DataPath(node), "confirm-takeover"), nil, 0o600))
}

func (l *Launcher) buildCommand(instance Instance) *exec.Cmd {
	overrides := l.overrides[instance.Name]
	defaults := []string{
		"--key", cmp.Or(instance.KeyPath, l.config.Manifest.KeyPath(instance.Node)),
		"--network", l.config.Manifest.NetworkPath(),
		"--data", l.DataPath(instance.Node),
		"--listen", cmp.Or(overrides.ListenAddress, l.toListenAddress(instance.PeerAddress)),
		"--advertise", cmp.Or(overrides.AdvertiseAddress, instance.PeerAddress),
		"--api", cmp.Or(overrides.APIListenAddress, l.toListenAddress(instance.APIAddress)),
		"--api-token-file", l.config.Manifest.TokenPath(),
		"--burn", l.config.Burn.String(),
	}
	program := []string{cmp.Or(overrides.Binary, l.config.Binary), "run"}
	arguments := slices.Concat(overrides.CommandPrefix, program, replaceFlags(defaults, slices.Concat(l.config.ExtraArguments, overrides.Arguments)))
	command := exec.Command(arguments[0], arguments[1:]...)
	// TUVARA_ variables and ALL_PROXY configure the operator's real node, such as its seeds, and must not reach a test node.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "TUVARA_") || strings.HasPrefix(strings.ToUpper(entry), "ALL_PROXY=")
	})
	if l.config.NodeCount > 1 {
		command.Env = append(command.Env, "GOMAXPROCS="+strconv.Itoa(divideCores(l.config.NodeCount)))
	}
	command.Env = slices.Concat(command.Env, []string{ClockOffsetVariable + "=" + l.getClockPath(instance.Node)}, overrides.Environment)
	return command
}

// replaceFlags returns those pairs of flag and value in defaults whose flag is not in arguments, followed by arguments.
// `tuvara run` refuses a second file, directory or address.
func replaceFlags(defaults, arguments []string) []string {
	var kept []string
	for pair := range slices.Chunk(defaults, 2) {
		isReplacement := func(argument string) bool { return argument == pair[0] || strings.HasPrefix(argument, pair[0]+"=") }
		// Every --advertise adds an address.
		if pair[0] == "--advertise" || !slices.ContainsFunc(arguments, isReplacement) {
			kept = append(kept, pair...)
		}
	}
	return append(kept, arguments...)
}

// divideCores returns the GOMAXPROCS value for each of nodeCount nodes on this machine.
func divideCores(nodeCount int) int { return max(1, runtime.GOMAXPROCS(0)/nodeCount) }

func (l *Launcher) toListenAddress(address string) string {
	if _, port, err := net.SplitHostPort(address); err == nil && l.config.BindHost != "" {
		return net.JoinHostPort(l.config.BindHost, port)
	}
	return address
}

func (l *Launcher) waitForExit(instance Instance, running *nodeProcess, stdout io.Reader) {
	// Wait blocks an OS thread per process. Reading the pipe to its end first waits in the network poller.
	_, _ = io.Copy(io.Discard, stdout)
	_ = running.command.Wait()
	state := running.command.ProcessState

	l.mutex.Lock()
	delete(l.processes, instance.Name)
	l.cpuTimes[instance.Name] += state.UserTime() + state.SystemTime()
	l.exitStates[instance.Name] = state
	isExpected := running.isKilled || l.isClosed || instance.MayExit
	l.mutex.Unlock()
	close(running.exited)

	if !isExpected {
		l.config.OnExit(fmt.Errorf("%s exited unexpectedly (%s); its log ends with:\n%s",
			instance.Name, state, l.ReadLogTail(instance.Node, logTailSize)))
	}
}

// IsRunning reports whether node has a process, paused or not.
func (l *Launcher) IsRunning(node manifest.Node) bool { return l.GetProcessID(node) != 0 }

// GetProcessID returns the ID of node's process, or 0 if it has none.
func (l *Launcher) GetProcessID(node manifest.Node) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if running := l.processes[node.Name]; running != nil {
		return running.command.Process.Pid
	}
	return 0
}

// CPUTime returns the CPU time that the operating system accounted to node's exited processes.
func (l *Launcher) CPUTime(node manifest.Node) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.cpuTimes[node.Name]
}

// Kill sends SIGKILL to nodes and waits until they have exited.
func (l *Launcher) Kill(nodes ...manifest.Node) {
	for _, killed := range l.sendSignal(syscall.SIGKILL, nodes) {
		<-killed.exited
	}
}

// Terminate sends SIGTERM to node, and SIGKILL after timeout, and waits until it has exited.
func (l *Launcher) Terminate(node manifest.Node, timeout time.Duration) {
	for _, terminated := range l.sendSignal(syscall.SIGTERM, []manifest.Node{node}) {
		select {
		case <-terminated.exited:
		case <-time.After(timeout):
			l.Kill(node)
		}
	}
}

// GetExitState returns the state of node's last exited process, or nil if none has exited.
func (l *Launcher) GetExitState(node manifest.Node) *os.ProcessState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.exitStates[node.Name]
}

// Pause sends SIGSTOP to nodes.
func (l *Launcher) Pause(nodes ...manifest.Node) { l.sendSignal(syscall.SIGSTOP, nodes) }

// Resume sends SIGCONT to nodes.
func (l *Launcher) Resume(nodes ...manifest.Node) { l.sendSignal(syscall.SIGCONT, nodes) }

func (l *Launcher) sendSignal(signal syscall.Signal, nodes []manifest.Node) (signaled []*nodeProcess) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, node := range nodes {
		if running := l.processes[node.Name]; running != nil {
			running.isKilled = running.isKilled || signal == syscall.SIGKILL || signal == syscall.SIGTERM
			_ = running.command.Process.Signal(signal) // Fails only if the process has exited.
			signaled = append(signaled, running)
		}
	}
	return signaled
}

// Close stops every node, with SIGTERM and after shutdownTimeout with SIGKILL, and waits for their exits.
// Later calls do nothing.
func (l *Launcher) Close() {
	l.mutex.Lock()
	wasClosed := l.isClosed
	l.isClosed = true
	l.mutex.Unlock()
	if wasClosed {
		return
	}
	l.group.Signal(syscall.SIGTERM)
	l.group.Signal(syscall.SIGCONT)
	timer := time.AfterFunc(shutdownTimeout, l.group.Kill)
	l.waiters.Wait()
	timer.Stop()
	l.group.Kill()
}
