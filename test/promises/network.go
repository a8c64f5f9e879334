package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	peerPort            = 7400
	clockOffsetVariable = "TEST_CLOCK_OFFSET_FILE" // Names a file of native-endian 64-bit nanoseconds; see test/clockbuild.
	firstAPIPort        = 10000
	requestTimeout      = 30 * time.Second
	burningNodeStride   = 15 // Only every 15th node burns, because each burn adds a child process.
)

// process is one start of a node. Each has its own API port, so a reply cannot be attributed to another start.
type process struct {
	command            *exec.Cmd
	listen, api, token string
	disk               int
	paused             atomic.Bool
}

// machine i owns the addresses 127.1.i.0/24, and listens on the one that moveCount selects.
type machine struct {
	process         atomic.Pointer[process]
	disk, moveCount int
	isChainDown     bool
}

// network launches nodes and acts as their chain. The last machine is a spare for a second instance of one validator.
type network struct {
	recorder
	binary, directory string
	client            http.Client
	keys              []keyFile
	machines          []machine
	validators        []int
	announcements     []announcement
	cancelled         map[int]bool
	certificates      map[int]string // Those that the chain has included.
	registry          string
	startCount        atomic.Int32
}

func (n *network) getPath(node int, suffix string) string {
	return filepath.Join(n.directory, fmt.Sprintf("%03d.%s", node, suffix))
}

func (n *network) getNetworkPath() string { return filepath.Join(n.directory, "network.json") }

func (n *network) getAddress(node int) string {
	return fmt.Sprintf("127.1.%d.%d:%d", node, 1+n.machines[node].moveCount, peerPort)
}

func (n *network) listIDs(nodes []int) (ids []string) {
	for _, node := range nodes {
		ids = append(ids, n.keys[node].ID)
	}
	return ids
}

func (n *network) listValidators(nodes []int) (validators []validator) {
	for _, node := range nodes {
		validators = append(validators, n.keys[node].validator)
	}
	return validators
}

func (n *network) runCommand(expected expectation, arguments ...string) entry {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, n.binary, arguments...)
	output, _ := command.CombinedOutput() // The exit code is recorded.
	return n.appendEntry(entry{Kind: kindLocal, Path: strings.Join(arguments, " "), Body: string(output),
		Status: command.ProcessState.ExitCode(), Expected: &expected})
}

func (n *network) buildRunArguments(keyNode, dataNode int, listen, api string) []string {
	return []string{"run", "--listen", listen, "--api", api, "--network", n.getNetworkPath(),
		"--key", n.getPath(keyNode, "key"), "--data", n.getPath(dataNode, "data")}
}

// startNode starts a process, records what its disk holds, and then sends it the chain's state.
func (n *network) startNode(node int) {
	p := &process{listen: n.getAddress(node), api: fmt.Sprintf("127.0.0.1:%d", firstAPIPort+n.startCount.Add(1)), disk: n.machines[node].disk}
	burn := "0s"
	if node%burningNodeStride == 0 {
		burn = "1ms"
	}
	logFile := must(os.OpenFile(n.getPath(node, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer logFile.Close()
	p.command = exec.Command(n.binary, append(n.buildRunArguments(node, node, p.listen, p.api),
		"--burn", burn, "--workers", "1", "--retain-epochs", strconv.Itoa(retainedEpochCount), "--log-format", "json")...)
	p.command.Env, p.command.Stderr = []string{"GOMAXPROCS=2", clockOffsetVariable + "=" + n.getPath(node, "clock")}, logFile
	n.writeClockFile(node, nil)
	panicOnError(p.command.Start())
	status := 0
	for deadline := time.Now().Add(recoveryTimeout); status != http.StatusOK && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		status = n.sendRequest(p, entry{Node: node, Method: http.MethodGet, Path: "/livez"}, "").Status
	}
	token, _ := os.ReadFile(n.getPath(node, "data/api-token")) // A missing token fails the requests that need it.
	p.token = strings.TrimSpace(string(token))
	n.appendEntry(entry{Kind: kindStart, Node: node, Disk: p.disk, Path: n.getAddress(node), Request: p.token,
		Status: status, Expected: &expectation{commandLine, http.StatusOK, ""}})
	n.machines[node].process.Store(p)
	n.get(node, "/v1/epochs")
	n.get(node, "/v1/addresses")
	n.get(node, "/v1/status")
	n.sendChainState(node)
}

func (n *network) sendChainState(node int) {
	if n.machines[node].isChainDown {
		return
	}
	if n.registry != "" {
		n.expectReply(node, "PUT /v1/validators", n.registry, expectation{idempotence, http.StatusOK, "height"})
	}
	for _, a := range n.announcements {
		n.expectReply(node, "PUT "+formatEpochPath(a.Epoch, ""), encodeJSON(a),
			expectation{idempotence, http.StatusOK, fmt.Sprintf("%x", a.computeCeremonyID())})
		if n.cancelled[a.Epoch] {
			n.expectReply(node, "DELETE "+formatEpochPath(a.Epoch, ""), "", expectation{cancellation, http.StatusOK, `"cancelled":true`})
		}
		if body, included := n.certificates[a.Epoch]; included {
			n.expectReply(node, "PUT "+formatEpochPath(a.Epoch, "/certificate"), body, expectation{chainOverride, http.StatusOK, "ceremony_id"})
		}
	}
}

func (n *network) recordFault(node int, description string) {
	n.appendEntry(entry{Kind: kindFault, Node: node, Path: description})
}

// killNode reads the node's state just before SIGKILL, for comparison with the state after the restart.
func (n *network) killNode(node int) {
	n.get(node, "/v1/addresses")
	n.get(node, "/v1/epochs")
	n.stopNode(node, syscall.SIGKILL, nil)
}

func (n *network) restartNode(node int) {
	n.killNode(node)
	n.startNode(node)
}

func (n *network) terminateNode(node int) {
	n.stopNode(node, syscall.SIGTERM, &expectation{commandLine, 0, ""})
}

func (n *network) stopNode(node int, signal syscall.Signal, expected *expectation) {
	command := n.machines[node].process.Swap(nil).command
	panicOnError(command.Process.Signal(signal))
	defer time.AfterFunc(recoveryTimeout, func() { _ = command.Process.Kill() }).Stop()
	_ = command.Wait() // The exit code is recorded.
	if expected == nil {
		expected = &expectation{noCrash, -1, "signal: killed"} // Any other status means that the process had exited before the signal.
	}
	n.appendEntry(entry{Kind: kindFault, Node: node, Path: signal.String(), Body: command.ProcessState.String(),
		Status: command.ProcessState.ExitCode(), Expected: expected})
}

func (n *network) pauseNode(node int) {
	p := n.machines[node].process.Load()
	p.paused.Store(true)
	panicOnError(p.command.Process.Signal(syscall.SIGSTOP))
	n.recordFault(node, "pause")
}

// recoverNode starts a stopped node or resumes a paused one.
func (n *network) recoverNode(node int) {
	if p := n.machines[node].process.Load(); p == nil {
		n.startNode(node)
	} else if p.paused.Load() {
		panicOnError(p.command.Process.Signal(syscall.SIGCONT))
		n.appendEntry(entry{Kind: kindResume, Node: node})
		p.paused.Store(false)
		n.sendChainState(node)
	}
}

func (n *network) backUpDisk(node int) {
	n.terminateNode(node)
	panicOnError(os.RemoveAll(n.getPath(node, "backup")))
	runTool("", "cp", "-a", n.getPath(node, "data"), n.getPath(node, "backup"))
	n.startNode(node)
}

// replaceDisk gives a stopped node its backup, or an empty disk.
func (n *network) replaceDisk(node int, useBackup bool) {
	panicOnError(os.RemoveAll(n.getPath(node, "data")))
	if useBackup {
		panicOnError(os.Rename(n.getPath(node, "backup"), n.getPath(node, "data")))
	}
	n.machines[node].disk++
	n.recordFault(node, fmt.Sprintf("replace disk, backup=%t", useBackup))
}

// writeClockFile never shortens the file, because the node has it mapped. Empty content only creates it.
func (n *network) writeClockFile(node int, content []byte) {
	file := must(os.OpenFile(n.getPath(node, "clock"), os.O_CREATE|os.O_WRONLY, 0o600))
	must(file.Write(content))
	panicOnError(errors.Join(file.Truncate(8), file.Close()))
}

func (n *network) setClockOffset(node int, offset time.Duration) {
	start := time.Now()
	n.writeClockFile(node, binary.NativeEndian.AppendUint64(nil, uint64(offset)))
	n.appendEntry(entry{Kind: kindClock, Node: node, Start: start, ClockOffset: offset})
}

func (n *network) correctClock(node int) { n.setClockOffset(node, 0) }

// setFirewall atomically replaces the rules. The input hook drops packets without an error for the sender.
func (n *network) setFirewall(rules string) {
	runTool("flush ruleset\ntable ip promises {\nchain input {\ntype filter hook input priority 0;\n"+rules+"\n}\n}\n", "nft", "-f", "-")
	n.recordFault(-1, "firewall: "+rules)
}

func (n *network) partitionNodes(side []int) {
	var subnets []string
	for _, node := range side {
		subnets = append(subnets, fmt.Sprintf("127.1.%d.0/24", node))
	}
	n.setFirewall(fmt.Sprintf("ip saddr {%[1]s} ip daddr != {%[1]s} drop\nip daddr {%[1]s} ip saddr != {%[1]s} drop", strings.Join(subnets, ",")))
}

// healNetwork ends all faults and returns the time at which the last one ended.
func (n *network) healNetwork() time.Time {
	n.setFirewall("")
	runParallel(n.validators, n.recoverNode)
	return time.Now()
}

func runTool(input, name string, arguments ...string) {
	command := exec.Command(name, arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		panic(fmt.Errorf("%s %v: %w: %s", name, arguments, err, output))
	}
}

func (n *network) get(node int, path string) entry {
	return n.callNode(entry{Node: node, Method: http.MethodGet, Path: path})
}

// expectReply sends request, of the form "METHOD PATH", and records the reply together with expected.
func (n *network) expectReply(node int, request, body string, expected expectation) entry {
	method, path, _ := strings.Cut(request, " ")
	return n.callNode(entry{Node: node, Method: method, Path: path, Request: body, Expected: &expected})
}

// callNode sends nothing to a node that the driver has stopped or paused.
func (n *network) callNode(e entry) entry {
	p := n.machines[e.Node].process.Load()
	if p == nil || p.paused.Load() {
		return e
	}
	return n.sendRequest(p, e, "")
}

func (n *network) sendRequest(p *process, e entry, host string) entry {
	request := must(http.NewRequest(e.Method, "http://"+p.api+e.Path, strings.NewReader(e.Request)))
	request.Host = host
	if e.Method != http.MethodGet && p.token != "" {
		request.Header.Set("Authorization", "Bearer "+p.token)
	}
	e.Kind, e.Disk, e.Start = kindCall, p.disk, time.Now()
	response, err := n.client.Do(request)
	if err == nil {
		defer response.Body.Close()
		var body []byte
		body, err = io.ReadAll(response.Body)
		e.Status, e.Body = response.StatusCode, string(body)
		e.AllowOrigin, e.CacheControl = response.Header.Get("Access-Control-Allow-Origin"), response.Header.Get("Cache-Control")
	}
	if err != nil {
		e.Status, e.Body = 0, err.Error()
	}
	return n.appendEntry(e)
}
