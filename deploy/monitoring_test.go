// Package deploy_test checks the alert rules and the dashboard against real nodes and a real Prometheus.
package deploy_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// startFaultyNodes returns the API address of a node for each alert that it provokes.
func startFaultyNodes(t *testing.T) map[string]string {
	// Two of four members run: epoch 1 fails, and epoch 2 has no quorum and too long a burn.
	network := nodetest.NewNetwork(t, 4)
	network.Configs[0].Burn, network.Configs[0].CPULimit, network.Configs[0].Workers = time.Minute, 0.01, 4
	member, peer := network.StartNode(t, 0), network.StartNode(t, 1)
	failing := network.NewAnnouncement(1, 4, 3*time.Second)
	nodetest.AnnounceEpoch(t, failing, member, peer)
	member.WaitForState(t, 1, api.StateFailed)
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(2, 4, 10*time.Minute), member, peer)

	other := nodetest.StartNetwork(t, 2)
	replaced := other.Nodes[1]
	other.Configs[1].DataDirectory = t.TempDir()
	other.StartNode(t, 1)

	return map[string]string{
		"TuvaraEpochWithoutKey":   member.APIAddress(),
		"TuvaraCeremonyLate":      member.APIAddress(),
		"TuvaraBurnEscalated":     member.APIAddress(),
		"TuvaraQuorumUnreachable": member.APIAddress(),
		"TuvaraStandby":           replaced.APIAddress(),
		"TuvaraNotReady":          replaced.APIAddress(),
		"TuvaraNoGossipPeers":     nodetest.StartNetwork(t, 1).Nodes[0].APIAddress(),
	}
}

func TestMonitoringAgainstRealNodes(t *testing.T) {
	if *prometheusPath == "" {
		t.Skip("needs -prometheus PATH and takes over a minute")
	}
	healthy := nodetest.StartNetwork(t, 5)
	nodetest.AnnounceEpoch(t, healthy.NewAnnouncement(1, 4, time.Minute), healthy.Nodes...)
	healthyAddress, stopped := healthy.Nodes[0].APIAddress(), healthy.Nodes[4]
	addressByAlert := startFaultyNodes(t)
	addressByAlert["TuvaraNodeDown"] = stopped.APIAddress()
	server := startPrometheus(t, append(slices.Compact(slices.Sorted(maps.Values(addressByAlert))), healthyAddress))
	require.NoError(t, stopped.Stop())

	for alert, address := range addressByAlert {
		state := "firing"
		if slices.Contains([]string{"TuvaraQuorumUnreachable", "TuvaraNotReady", "TuvaraNoGossipPeers"}, alert) {
			state = "pending|firing" // Their "for" durations are several minutes.
		}
		server.waitForSeries(t, fmt.Sprintf("ALERTS{alertname=%q,instance=%q,alertstate=~%q}", alert, address, state))
	}
	// The disk belongs to the test machine, so its alerts may be right.
	falseAlerts := fmt.Sprintf(`count_over_time(ALERTS{instance=%q,alertname!~".*Disk.*"}[30s])`, healthyAddress)
	if series, err := server.querySeries(falseAlerts); err != nil || len(series) > 0 {
		t.Errorf("the healthy node has alerts %s, %v; expected none", series, err)
	}

	for _, metric := range regexp.MustCompile(`tuvara_\w+`).FindAllString(readFile(t, "prometheus/alerts.yml"), -1) {
		server.waitForSeries(t, metric)
	}
	variables := strings.NewReplacer("$instance", addressByAlert["TuvaraCeremonyLate"], "$__rate_interval", "1m")
	for _, query := range listDashboardQueries(t) {
		server.waitForSeries(t, variables.Replace(query))
	}
}

func listDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readFile(t, "grafana/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no query")
	}
	return queries
}
