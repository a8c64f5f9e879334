//go:build e2e

// Package health_test provokes each health condition on real processes, and follows it into a real Prometheus.
package health_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// waitUntil allows the documented minute.
var waitUntil = require.Poller{Interval: 250 * time.Millisecond, Timeout: time.Minute}.WaitUntil

func TestMain(m *testing.M) { localnet.Main(m) }

// network is a local network and the Prometheus server that scrapes it.
type network struct {
	*localnet.Network
	t          *testing.T
	files      *manifest.Manifest
	prometheus prometheusServer
	// subject is the last node, which is no seed. others are the rest.
	subject manifest.Node
	others  []manifest.Node
}

// prepareTest skips the test without the programs that .ci/steps/43-health installs.
func prepareTest(t *testing.T) {
	for _, program := range []string{"prometheus", "nginx", "strace", "nft"} {
		_, err := exec.LookPath(program)
		if err != nil {
			t.Skip(err)
		}
	}
	t.Parallel()
}

func runNetwork(t *testing.T, options localnet.Options, test func(*network)) {
	options.Network = chain.Network{BeaconPeriod: 2 * time.Second, DealingWindow: time.Second, ComplaintWindow: time.Second}
	localnet.Run(t, options, func(_ context.Context, local *localnet.Network) error {
		files, err := manifest.Load(local.Directory)
		require.NoError(t, err)
		last := len(local.Nodes) - 1
		test(&network{Network: local, t: t, files: files, prometheus: startPrometheus(t, local.Nodes), subject: local.Nodes[last], others: local.Nodes[:last]})
		return nil
	})
}

// newClient returns a client whose calls are not recorded, because the tests give nodes conflicting inputs on purpose.
func (n *network) newClient(node manifest.Node) *api.Client {
	client := api.NewClient(node.APIAddress, n.files.Token)
	client.HTTPClient = &http.Client{Timeout: 30 * time.Second}
	return client
}

func listValidators(nodes []manifest.Node) (validators []chain.Validator) {
	for _, node := range nodes {
		validators = append(validators, node.Validator)
	}
	return validators
}

func newAnnouncement(epoch uint64, members []manifest.Node, leadTime, timeout time.Duration) *chain.Announcement {
	start := time.Now().Add(leadTime)
	return &chain.Announcement{
		Epoch: epoch, Members: listValidators(members), CeremonyStart: start, CeremonyDeadline: start.Add(timeout), EpochStart: start.Add(timeout),
		ProtocolVersion: chain.ProtocolVersion2, BeaconPeriod: chain.BeaconPeriod(2 * time.Second),
	}
}

func (n *network) announceEpoch(announcement *chain.Announcement, nodes ...manifest.Node) {
	n.t.Helper()
	require.NoError(n.t, observer.ForEach(nodes, func(_ int, node manifest.Node) error {
		_, err := n.newClient(node).AnnounceEpoch(n.t.Context(), announcement)
		return err
	}))
}

// startBeacon runs epoch 1 on nodes until the last of them serves a round.
func (n *network) startBeacon(members, nodes []manifest.Node) *chain.Announcement {
	announcement := newAnnouncement(1, members, 0, 15*time.Second)
	n.announceEpoch(announcement, nodes...)
	n.waitForRound(nodes[len(nodes)-1], 1)
	return announcement
}

func (n *network) waitForRound(node manifest.Node, epoch uint64) {
	n.t.Helper()
	waitUntil(n.t, fmt.Sprintf("%s serves a round of epoch %d", node.Name, epoch), func() bool {
		round, err := n.newClient(node).GetLatestRound(n.t.Context())
		return err == nil && round.Epoch == epoch
	})
}

func (n *network) restartNode(node manifest.Node, arguments ...string) {
	n.Launcher.Kill(node)
	n.Launcher.SetOverrides(node, launcher.Overrides{Arguments: arguments})
	n.startNodes(node)
}

func (n *network) startNodes(nodes ...manifest.Node) {
	require.NoError(n.t, n.Launcher.Start(nodes...))
	for _, node := range nodes {
		waitUntil(n.t, node.Name+" is live", func() bool { return n.newClient(node).CheckLive(n.t.Context()) == nil })
	}
}

// waitForCodes returns once the node lists exactly the expected conditions.
func (n *network) waitForCodes(node manifest.Node, expected ...api.ConditionCode) {
	n.t.Helper()
	var health api.Health
	startedAt := time.Now()
	defer func() {
		if n.t.Failed() || len(expected) > 0 {
			n.t.Logf("%s after %s: %+v", node.Name, time.Since(startedAt).Round(time.Second), health.Conditions)
		}
	}()
	waitUntil(n.t, fmt.Sprintf("%s has the conditions %q", node.Name, expected), func() bool {
		var err error
		health, err = n.newClient(node).GetHealth(n.t.Context())
		return err == nil && slices.EqualFunc(health.Conditions, expected, func(c api.Condition, code api.ConditionCode) bool { return c.Code == code })
	})
}

// expectConditions checks that the subject gets exactly these conditions, and that every other interface reports them.
func (n *network) expectConditions(expected ...api.ConditionCode) {
	n.t.Helper()
	n.waitForCodes(n.subject, expected...)
	status := n.getStatus(n.subject)
	if status.OnTime || len(status.Conditions) != len(expected) {
		n.t.Errorf("status is %+v, expected on_time false and the conditions %q", status, expected)
	}
	for _, condition := range status.Conditions {
		code := condition.Code
		n.prometheus.waitForSeries(n.t, fmt.Sprintf(`ALERTS{code=%q,severity=%q,instance=%q,alertstate="firing"}`, code, condition.Severity, n.subject.APIAddress))
		n.prometheus.waitForSeries(n.t, fmt.Sprintf(`count(ALERTS{code=%q,instance=%q}) == 1`, code, n.subject.APIAddress))
		if log := readFile(n.t, n.Launcher.LogPath(n.subject)); !strings.Contains(log, `raised" code=`+string(code)) {
			n.t.Errorf("the log does not report %s:\n%s", code, log)
		}
	}
	checks, err := n.newClient(n.subject).RunChecks(n.t.Context())
	if err != nil || !slices.ContainsFunc(checks, func(check api.Check) bool { return check.Result != api.CheckPassed }) {
		n.t.Errorf("checks are %+v with error %v, expected one that does not pass", checks, err)
	}
}

// expectNoConditionLogged checks the whole history of nodes, which polling could miss.
func (n *network) expectNoConditionLogged(nodes []manifest.Node) {
	n.t.Helper()
	for _, node := range nodes {
		for line := range strings.Lines(readFile(n.t, n.Launcher.LogPath(node))) {
			if strings.Contains(line, "health condition raised") || strings.Contains(line, `msg="epoch has no key"`) {
				n.t.Errorf("%s logged %s", node.Name, line)
			}
		}
	}
}

// startSpare starts a second process with the subject's key, which takes over at once.
func (n *network) startSpare() manifest.Node {
	spare := localnet.ReserveNodes(n.t, 1)[0]
	spare.Name = "spare"
	directory := n.Launcher.DataPath(spare)
	require.NoError(n.t, errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, "confirm-takeover"), nil, 0o600)))
	require.NoError(n.t, n.Launcher.StartInstance(launcher.Instance{Node: spare, KeyPath: n.files.KeyPath(n.subject)}))
	return spare
}

func (n *network) waitForView(node manifest.Node, epoch uint64, description string, matches func(api.Epoch) bool) (view api.Epoch) {
	n.t.Helper()
	defer func() {
		if n.t.Failed() {
			n.t.Logf("last view: %+v, members %+v", view.Summary(), view.Members)
		}
	}()
	waitUntil(n.t, fmt.Sprintf("epoch %d on %s has %s", epoch, node.Name, description), func() bool {
		var err error
		view, err = n.newClient(node).GetEpoch(n.t.Context(), epoch)
		return err == nil && matches(view)
	})
	return view
}

func (n *network) waitForState(node manifest.Node, epoch uint64, expected api.State) api.Epoch {
	n.t.Helper()
	return n.waitForView(node, epoch, "state "+string(expected), func(view api.Epoch) bool { return view.State == expected })
}

func (n *network) getStatus(node manifest.Node) api.Status {
	n.t.Helper()
	status, err := n.newClient(node).GetStatus(n.t.Context())
	require.NoError(n.t, err)
	return status
}

func (n *network) cancelEpoch(epoch uint64, nodes ...manifest.Node) {
	n.t.Helper()
	for _, node := range nodes {
		require.NoError(n.t, n.newClient(node).CancelEpoch(n.t.Context(), epoch))
	}
}

func (n *network) restartWithEmptyDisk(node manifest.Node) {
	n.Launcher.Kill(node)
	require.NoError(n.t, os.RemoveAll(n.Launcher.DataPath(node)))
	n.startNodes(node)
}
