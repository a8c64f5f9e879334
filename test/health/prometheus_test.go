//go:build e2e

package health_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

var listenPattern = regexp.MustCompile(`msg="Listening on".* address=(\S+)\s`)

type prometheusServer struct{ address string }

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// startServer runs command in directory until the test ends, and returns the path of its log.
func startServer(t *testing.T, command *exec.Cmd, directory string) string {
	logFile, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	command.Dir, command.Stderr = directory, logFile
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); command.ProcessState.Exited() {
			t.Errorf("%s exited by itself:\n%s", command.Path, readFile(t, logFile.Name()))
		}
	})
	return logFile.Name()
}

// startPrometheus runs the unmodified rules, and the example configuration with other targets and shorter intervals.
func startPrometheus(t *testing.T, nodes []manifest.Node) prometheusServer {
	var targets []string
	for _, node := range nodes {
		targets = append(targets, node.APIAddress)
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("../../deploy/prometheus")))
	config := strings.NewReplacer("127.0.0.1:7401", strings.Join(targets, `", "`), "15s", "3s").Replace(readFile(t, "../../deploy/prometheus/prometheus.yml"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(config), 0o600))
	logPath := startServer(t, exec.CommandContext(t.Context(), "prometheus",
		"--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0"), directory)
	var match []string
	waitUntil(t, "Prometheus listens", func() bool {
		match = listenPattern.FindStringSubmatch(readFile(t, logPath))
		return match != nil
	})
	return prometheusServer{address: match[1]}
}

func (s prometheusServer) querySeries(query string) ([]json.RawMessage, error) {
	response, err := http.Get("http://" + s.address + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("query %s has status %s", query, response.Status)
	}
	var reply struct {
		Data struct{ Result []json.RawMessage }
	}
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply.Data.Result, err
}

func (s prometheusServer) waitForSeries(t *testing.T, query string) {
	t.Helper()
	waitUntil(t, query+" has a result", func() bool {
		series, err := s.querySeries(query)
		return err == nil && len(series) > 0
	})
}

// checkQueries checks that every metric of the alert rules exists, and that every query of the dashboard has a result for node.
func (s prometheusServer) checkQueries(t *testing.T, node manifest.Node) {
	for _, metric := range regexp.MustCompile(`tuvara_\w+`).FindAllString(readFile(t, "../../deploy/prometheus/alerts.yml"), -1) {
		s.waitForSeries(t, metric)
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readFile(t, "../../deploy/grafana/dashboard.json")), &dashboard))
	if len(dashboard.Panels) == 0 {
		t.Fatal("the dashboard has no panel")
	}
	variables := strings.NewReplacer("$instance", node.APIAddress, "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			s.waitForSeries(t, variables.Replace(target.Expr))
		}
	}
}
