package blackbox

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

const (
	// followerNode is the Node of the follower's entries.
	followerNode = -1
	// closedUpstream is the one upstream that every start has. Nothing listens there.
	closedUpstream = "http://127.0.0.1:9"
)

// follower runs `tuvara follow` on one data directory. Only recordReply is safe for concurrent use.
type follower struct {
	network    *network
	trustedKey string
	command    *exec.Cmd
	process    atomic.Pointer[process]
}

func (n *network) newFollower(trusted announcement) *follower {
	certificate := decodeJSON[reference.Certificate](n.certificates[trusted.Epoch])
	return &follower{network: n, trustedKey: fmt.Sprintf("%d:%x:%x", trusted.Epoch, certificate.GroupKey, certificate.CeremonyID)}
}

func (f *follower) getAddress() string { return f.process.Load().api }

// startProcess follows the current processes of upstreams.
func (f *follower) startProcess(upstreams []int) {
	f.process.Store(&process{api: f.network.allocateAPIAddress()})
	arguments := []string{"follow", "--trusted-key", f.trustedKey, "--data", filepath.Join(f.network.directory, "follower"),
		"--api", f.getAddress(), "--upstream", closedUpstream}
	for _, node := range upstreams {
		arguments = append(arguments, "--upstream", "http://"+f.network.machines[node].process.Load().api)
	}
	f.command = exec.Command(f.network.binary, arguments...) //nolint:noctx // killProcess ends it.
	panicOnError(f.command.Start())
	f.waitForReply("/livez", "")
}

func (f *follower) killProcess() {
	_ = f.command.Process.Kill() // The exit status shows an earlier end.
	_ = f.command.Wait()
	state := f.command.ProcessState
	f.network.appendEntry(Entry{Kind: kindLocal, Node: followerNode, Body: state.String(), Status: state.ExitCode(), Expected: &expectation{noCrash, -1, "signal: killed"}})
}

func (f *follower) recordReply(path string, expected *expectation) Entry {
	e := f.network.exchangeRequest(f.process.Load(), Entry{Node: followerNode, Method: http.MethodGet, Path: path, Expected: expected}, "")
	e.Kind = kindFollower
	return f.network.appendEntry(e)
}

// waitForReply polls until the reply has status 200 and text, and then expects both.
func (f *follower) waitForReply(path, text string) {
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(roundReadInterval) {
		if e := f.recordReply(path, nil); e.Status == http.StatusOK && strings.Contains(e.Body, text) {
			break
		}
	}
	f.recordReply(path, &expectation{followerReplies, http.StatusOK, text})
}
