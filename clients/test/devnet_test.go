//go:build e2e

package clienttest

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/lightclient"
)

// The guide's commands name lastEpoch.
const (
	failedEpoch     = 4
	clockPacedEpoch = 5
	lastEpoch       = 7
	messageText     = "a bridge's root"
	committeeSize   = 4
	ceremonyTimeout = 12 * time.Second
)

var waitUntil = require.Poller{Interval: 50 * time.Millisecond, Timeout: 90 * time.Second}.WaitUntil

func TestInstalledClientsFollowDevnetThroughFollower(t *testing.T) {
	binaryDirectory := t.TempDir()
	runCommand(t, checkout, "go", "build", "-o", binaryDirectory, "./cmd/tuvara")
	t.Setenv("PATH", binaryDirectory+string(filepath.ListSeparator)+os.Getenv("PATH"))
	network := startDevnet(t)
	url := startFollower(t, network)
	t.Setenv("URL", url)
	t.Setenv("KEY", network.firstKey)
	network.releaseMessage(1)
	for epoch := uint64(2); epoch <= lastEpoch; epoch++ {
		network.runEpoch(epoch)
	}
	network.releaseMessage(lastEpoch)

	round, err := network.nodes[0].GetBeaconRound(t.Context(), lastEpoch, 1)
	require.NoError(t, err)
	waitUntil(t, "the follower has the last round and the messages", func() bool {
		follower := api.NewClient(url, "")
		latest, err := follower.GetLatestRound(t.Context())
		_, firstErr := follower.GetMessage(t.Context(), 1, 0)
		_, lastErr := follower.GetMessage(t.Context(), lastEpoch, 0)
		return errors.Join(err, firstErr, lastErr) == nil && latest.Epoch == lastEpoch
	})
	description := fmt.Sprintf("%d 1 %s", lastEpoch, round.Randomness)

	t.Run("Go", func(t *testing.T) {
		checkEqual(t, "the example's output", runCommand(t, ".", buildGoExample(t)), description)
		first, err := lightclient.ParseTrustedKey(network.firstKey)
		require.NoError(t, err)
		for _, address := range []string{url, network.addresses[0]} {
			checkGoClient(t, lightclient.NewClient(address, first))
		}
	})
	t.Run("TypeScript", func(t *testing.T) {
		runCommand(t, resolvePath(t, "clients/typescript"), "env", "PROJECT="+buildTypeScriptExample(t), "DESCRIPTION="+description, "MESSAGE="+messageText,
			"node", "--test", "test/devnet.js")
	})
	t.Run("Solidity", func(t *testing.T) { checkContracts(t, round.Randomness) })
}

func checkEqual[Value comparable](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func checkGoClient(t *testing.T, client *lightclient.Client) {
	for epoch := uint64(1); epoch <= lastEpoch; epoch++ {
		if epoch == failedEpoch {
			_, err := client.FetchEpoch(t.Context(), epoch)
			checkEqual(t, "the failed epoch's being untrusted", errors.Is(err, lightclient.ErrUntrustedEpoch), true)
			continue
		}
		round, err := client.FetchRound(t.Context(), epoch, 1)
		require.NoError(t, err)
		checkEqual(t, fmt.Sprintf("epoch %d's having due times", epoch), !round.Time.IsZero(), epoch == clockPacedEpoch)
	}
	for _, epoch := range []uint64{1, lastEpoch} {
		message, err := client.FetchMessage(t.Context(), epoch, 0)
		require.NoError(t, err)
		checkEqual(t, "message_hash", message.MessageHash, sha256.Sum256([]byte(messageText)))
	}
}

func checkContracts(t *testing.T, randomness chain.Hash) {
	lightClientArtifact, lotteryArtifact := buildSolidityExample(t)
	lines := strings.Fields(runCommand(t, ".", "bash", "-ec", readExample(t, "sh")))
	if len(lines) != 8 {
		t.Fatalf("the guide's commands print %d lines, expected the constructor, 5 handovers, a message and a proof", len(lines))
	}
	evm, err := NewEVM(Osaka)
	require.NoError(t, err)
	lightClient, err := evm.Deploy(lightClientArtifact, hexutil.MustDecode(lines[0]))
	require.NoError(t, err)
	runCalldata := func(arguments string) string {
		return runCommand(t, ".", "bash", "-c", `tuvara calldata --trusted-key "$KEY" --upstream "$URL" `+arguments)
	}
	for _, line := range append(lines[1:7:7], runCalldata("message 1 0"), runCalldata("round 5 1")) {
		_, err := lightClient.Send(hexutil.MustDecode(line))
		require.NoError(t, err)
	}
	checkEqual(t, "the handovers after epoch 5", runCalldata("handovers --after 5"), strings.Join(lines[4:6], "\n"))
	results, err := lightClient.Call("latestEpoch")
	require.NoError(t, err)
	checkEqual(t, "latestEpoch", results[0].(uint64), lastEpoch)

	arguments, err := lotteryArtifact.ABI.Pack("", lightClient.Address, uint64(lastEpoch), uint64(1))
	require.NoError(t, err)
	lottery, err := evm.Deploy(lotteryArtifact, arguments)
	require.NoError(t, err)
	results, err = lottery.Call("drawRandomness", hexutil.MustDecode(lines[7]))
	require.NoError(t, err)
	checkEqual(t, "the lottery's randomness", results[0].([32]byte), randomness)
}

// startTuvara runs a command until the test ends, and returns its standard output.
func startTuvara(t *testing.T, arguments ...string) io.Reader {
	command := exec.CommandContext(t.Context(), "tuvara", arguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	t.Cleanup(func() { _ = command.Wait() })
	return stdout
}

// devnet makes the calls of the validators' chain nodes, after `tuvara devnet` has run the first epoch.
type devnet struct {
	t          *testing.T
	firstKey   string
	addresses  []string
	nodes      []*api.Client
	validators []chain.Validator
}

func startDevnet(t *testing.T) devnet {
	var report struct {
		Epochs []struct {
			GroupKey string `json:"group_key"`
		}
		TokenFile string `json:"api_token_file"`
		Nodes     []struct {
			Validator chain.Validator
			Address   string `json:"api_address"`
		}
	}
	stdout := startTuvara(t, "devnet", "--keep", "--json", "--dir", filepath.Join(t.TempDir(), "devnet"), "--epochs", "1", "--burn", "0s",
		"--validators", "6", "--committee", fmt.Sprint(committeeSize), "--beacon-period", "chain", "--ceremony-timeout", ceremonyTimeout.String())
	require.NoError(t, json.NewDecoder(stdout).Decode(&report))
	token, err := os.ReadFile(report.TokenFile)
	require.NoError(t, err)
	network := devnet{t: t, firstKey: "1:" + report.Epochs[0].GroupKey}
	for _, node := range report.Nodes {
		network.addresses = append(network.addresses, node.Address)
		network.nodes = append(network.nodes, api.NewClient(node.Address, string(token)))
		network.validators = append(network.validators, node.Validator)
	}
	return network
}

func startFollower(t *testing.T, network devnet) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	address := listener.Addr().String()
	startTuvara(t, "follow", "--upstream", "http://"+network.addresses[0], "--upstream", "http://"+network.addresses[1],
		"--trusted-key", network.firstKey, "--data", t.TempDir(), "--api", address)
	return "http://" + address
}

func (d devnet) callEach(call func(*api.Client) error) {
	d.t.Helper()
	for _, node := range d.nodes {
		require.NoError(d.t, call(node))
	}
}

func (d devnet) releaseMessage(epoch uint64) {
	d.callEach(func(node *api.Client) error { return node.ReleaseMessage(d.t.Context(), epoch, 0, []byte(messageText)) })
}

// buildAnnouncement gives every epoch the same timeout, because the epochs are ordered by their starts.
func (d devnet) buildAnnouncement(epoch uint64) *chain.Announcement {
	start := time.Now()
	announcement := &chain.Announcement{ProtocolVersion: chain.ProtocolVersion3, Epoch: epoch, BeaconPeriod: chain.ChainPaced,
		CeremonyStart: start, CeremonyDeadline: start.Add(ceremonyTimeout), EpochStart: start.Add(ceremonyTimeout)}
	for offset := range committeeSize {
		announcement.Members = append(announcement.Members, d.validators[(int(epoch)+offset)%len(d.validators)])
	}
	switch epoch {
	case failedEpoch:
		// The running members are a majority, which can abort, but no quorum.
		for range committeeSize - 1 {
			var absent chain.Validator
			require.NoError(d.t, json.Unmarshal([]byte(runCommand(d.t, d.t.TempDir(), "tuvara", "keygen", "--key", "key")), &absent))
			announcement.Members = append(announcement.Members, absent)
		}
	case clockPacedEpoch:
		// The next epoch, which is announced after this one's start, still starts later.
		announcement.EpochStart = announcement.EpochStart.Truncate(time.Second).Add(time.Second)
		announcement.BeaconPeriod = chain.BeaconPeriod(time.Second)
	}
	return announcement
}

// runEpoch returns when the epoch has failed, or has its first round and its handover.
func (d devnet) runEpoch(epoch uint64) {
	ctx, announcement := d.t.Context(), d.buildAnnouncement(epoch)
	d.callEach(func(node *api.Client) error {
		_, err := node.AnnounceEpoch(ctx, announcement)
		return err
	})
	var certificate *chain.Certificate
	waitUntil(d.t, fmt.Sprintf("epoch %d has a certificate", epoch), func() bool {
		certificate, _ = d.nodes[0].GetCertificate(ctx, epoch)
		return certificate != nil
	})
	if hasFailed := len(certificate.Commitments) == 0; hasFailed != (epoch == failedEpoch) {
		d.t.Fatalf("epoch %d: failure is %t, expected a failure only of epoch %d", epoch, hasFailed, failedEpoch)
	}
	d.callEach(func(node *api.Client) error { return node.PutCertificate(ctx, certificate) })
	if epoch == failedEpoch {
		return
	}
	if announcement.IsChainPaced() {
		d.callEach(func(node *api.Client) error {
			_, err := node.ReleaseRound(ctx, epoch, 1)
			return err
		})
	}
	waitUntil(d.t, fmt.Sprintf("epoch %d has a round and a handover", epoch), func() bool {
		_, roundErr := d.nodes[0].GetBeaconRound(ctx, epoch, 1)
		_, handoverErr := d.nodes[0].GetHandover(ctx, epoch)
		return roundErr == nil && handoverErr == nil
	})
}
