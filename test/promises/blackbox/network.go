package blackbox

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

const (
	peerPort          = 7400
	firstAPIPort      = 10000
	requestTimeout    = 30 * time.Second
	burningNodeStride = 15 // Only every 15th node burns, because each burn adds a child process.
)

// process is one start of a node. Each has its own API port, so a reply cannot be attributed to another start.
type process struct {
	listen, api, token string
	disk               int
	paused             atomic.Bool
}

// machine i owns the addresses 127.1.i.0/24, and listens on the one that moveCount selects.
type machine struct {
	process         atomic.Pointer[process]
	disk, moveCount int
	isChainDown     atomic.Bool
}

// network is the client of all nodes, and acts as their chain. The last machine is a spare for a second instance of one validator.
type network struct {
	testbed           Testbed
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

func (n *network) getAddress(node int) string { return formatAddress(node, n.machines[node].moveCount) }

func formatAddress(node, moveCount int) string {
	return fmt.Sprintf("127.1.%d.%d:%d", node, 1+moveCount, peerPort)
}

func (n *network) listIDs(nodes []int) (ids []string) {
	for _, node := range nodes {
		ids = append(ids, n.keys[node].ID)
	}
	return ids
}

func (n *network) listListenAddresses(nodes []int) (records []addressRecord) {
	for _, node := range nodes {
		records = append(records, addressRecord{ID: n.keys[node].ID, Addresses: []string{n.getAddress(node)}})
	}
	return records
}

func (n *network) listValidators(nodes []int) (validators []reference.Validator) {
	for _, node := range nodes {
		validators = append(validators, n.keys[node].Validator)
	}
	return validators
}

func (n *network) runCommand(expected expectation, arguments ...string) Entry {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, n.binary, arguments...)
	output, _ := command.CombinedOutput() // The exit code is recorded.
	return n.appendEntry(Entry{Kind: kindLocal, Path: strings.Join(arguments, " "), Body: string(output),
		Status: command.ProcessState.ExitCode(), Expected: &expected})
}

func (n *network) allocateAPIAddress() string {
	return fmt.Sprintf("127.0.0.1:%d", firstAPIPort+n.startCount.Add(1))
}

// startNode starts a process, records what its disk holds, and then sends it the chain's state.
func (n *network) startNode(node int) {
	p := &process{listen: n.getAddress(node), api: n.allocateAPIAddress(), disk: n.machines[node].disk}
	burn := "0s"
	if node%burningNodeStride == 0 {
		burn = "1ms"
	}
	// An empty --api-token-file selects the default, a token that the node generates.
	panicOnError(n.testbed.StartNode(node, Endpoints{p.listen, formatAddress(node, n.machines[node].moveCount+1), p.api},
		"--burn", burn, "--workers", "1", "--retain-epochs", strconv.Itoa(retainedEpochCount), "--log-format", "json", "--api-token-file="))
	status := 0
	for deadline := time.Now().Add(recoveryTimeout); status != http.StatusOK && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		status = n.sendRequest(p, Entry{Node: node, Method: http.MethodGet, Path: "/livez"}, "").Status
	}
	token, _ := os.ReadFile(filepath.Join(n.testbed.GetFiles(node).Data, "api-token")) // A missing token fails the requests that need it.
	p.token = strings.TrimSpace(string(token))
	n.appendEntry(Entry{Kind: kindStart, Node: node, Disk: p.disk, Path: n.getAddress(node), Request: p.token,
		Status: status, Expected: &expectation{commandLine, http.StatusOK, ""}})
	n.machines[node].process.Store(p)
	n.get(node, "/v1/epochs")
	n.get(node, "/v1/addresses")
	n.get(node, "/v1/status")
	n.sendChainState(node)
}

func (n *network) getRegistryHeight() int { return decodeJSON[registryBody](n.registry).Height }

func (n *network) sendChainState(node int) {
	if n.machines[node].isChainDown.Load() {
		return
	}
	if n.registry != "" {
		n.expectReply(node, "PUT /v1/validators", n.registry, expectation{idempotence, http.StatusOK, fmt.Sprintf(`"height":%d`, n.getRegistryHeight())})
	}
	for _, a := range n.announcements {
		n.expectReply(node, "PUT "+formatEpochPath(a.Epoch, ""), encodeJSON(a),
			expectation{idempotence, http.StatusOK, fmt.Sprintf("%x", a.ComputeCeremonyID(chainID))})
		if n.cancelled[a.Epoch] {
			n.expectReply(node, "DELETE "+formatEpochPath(a.Epoch, ""), "", expectation{cancellation, http.StatusOK, `"cancelled":true`})
		}
		if body, included := n.certificates[a.Epoch]; included {
			n.expectReply(node, "PUT "+formatEpochPath(a.Epoch, "/certificate"), body, expectation{chainOverride, http.StatusOK, "ceremony_id"})
		}
	}
}

// killNode reads the node's state just before SIGKILL, for comparison with the state after the restart.
func (n *network) killNode(node int) {
	n.get(node, "/v1/addresses")
	n.get(node, "/v1/epochs")
	// Any other status means that the process had exited before the signal.
	n.stopNode(node, n.testbed.KillNode, expectation{noCrash, -1, "signal: killed"})
}

func (n *network) restartNode(node int) {
	n.killNode(node)
	n.startNode(node)
}

func (n *network) terminateNode(node int) {
	n.stopNode(node, n.testbed.TerminateNode, expectation{commandLine, 0, ""})
}

func (n *network) stopNode(node int, stop func(node int) *os.ProcessState, expected expectation) {
	n.machines[node].process.Store(nil)
	state := stop(node)
	n.appendEntry(Entry{Kind: kindExit, Node: node, Body: state.String(), Status: state.ExitCode(), Expected: &expected})
}

func (n *network) pauseNode(node int) {
	n.machines[node].process.Load().paused.Store(true)
	n.testbed.PauseNode(node)
}

// recoverNode starts a stopped node or resumes a paused one.
func (n *network) recoverNode(node int) {
	if p := n.machines[node].process.Load(); p == nil {
		n.startNode(node)
	} else if p.paused.Load() {
		n.testbed.ResumeNode(node)
		n.appendEntry(Entry{Kind: kindResume, Node: node})
		p.paused.Store(false)
		n.sendChainState(node)
	}
}

func (n *network) backUpDisk(node int) {
	n.terminateNode(node)
	panicOnError(n.testbed.BackUpDisk(node))
	n.startNode(node)
}

// replaceDisk gives a stopped node its backup, or an empty disk.
func (n *network) replaceDisk(node int, useBackup bool) {
	panicOnError(n.testbed.ReplaceDisk(node, useBackup))
	n.machines[node].disk++
	n.appendEntry(Entry{Kind: kindCause, Node: node, Path: "not_voting"})
}

// confirmTakeover is the runbook's step for a restored backup, and for a switch between two working machines.
func (n *network) confirmTakeover(node int) {
	directory := n.testbed.GetFiles(node).Data
	panicOnError(os.MkdirAll(directory, 0o700))
	panicOnError(os.WriteFile(filepath.Join(directory, "confirm-takeover"), nil, 0o600))
}

func (n *network) setClockOffset(node int, offset time.Duration) {
	start := time.Now()
	panicOnError(n.testbed.SetClockOffset(node, offset))
	n.appendEntry(Entry{Kind: kindClock, Node: node, Start: start, ClockOffset: offset})
}

func (n *network) correctClock(node int) { n.setClockOffset(node, 0) }

func (n *network) partitionNodes(side []int) {
	panicOnError(n.testbed.PartitionNodes(excludeNodes(listIndexes(len(n.machines)), side), side))
}

// healNetwork ends all faults and returns the time at which the last one ended.
func (n *network) healNetwork() time.Time {
	panicOnError(n.testbed.HealNetwork())
	runParallel(n.validators, n.recoverNode)
	return time.Now()
}

func (n *network) get(node int, path string) Entry {
	return n.callNode(Entry{Node: node, Method: http.MethodGet, Path: path})
}

// expectReply sends request, of the form "METHOD PATH", and records the reply together with expected.
func (n *network) expectReply(node int, request, body string, expected expectation) Entry {
	method, path, _ := strings.Cut(request, " ")
	return n.callNode(Entry{Node: node, Method: method, Path: path, Request: body, Expected: &expected})
}

// callNode sends nothing to a node that the driver has stopped or paused.
func (n *network) callNode(e Entry) Entry {
	p := n.machines[e.Node].process.Load()
	if p == nil || p.paused.Load() {
		return e
	}
	return n.sendRequest(p, e, "")
}

func (n *network) sendRequest(p *process, e Entry, host string) Entry {
	return n.appendEntry(n.exchangeRequest(p, e, host))
}

// exchangeRequest returns e with its reply, and records nothing.
func (n *network) exchangeRequest(p *process, e Entry, host string) Entry {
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
		e.Status, e.Body = response.StatusCode, strings.TrimSpace(string(body))
		e.AllowOrigin, e.CacheControl = response.Header.Get("Access-Control-Allow-Origin"), response.Header.Get("Cache-Control")
	}
	if err != nil {
		e.Status, e.Body = 0, err.Error()
	}
	return e
}
