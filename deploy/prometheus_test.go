package deploy_test

import (
	"encoding/json"
	"flag"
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
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

var prometheusPath = flag.String("prometheus", "", "path of the Prometheus server binary")

var listenPattern = regexp.MustCompile(`msg="Listening on".* address=(\S+)\s`)

type prometheusServer struct{ address string }

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// startPrometheus runs the unmodified rules, and the example configuration with other targets and shorter intervals.
func startPrometheus(t *testing.T, targets []string) prometheusServer {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("prometheus")))
	config := strings.NewReplacer("127.0.0.1:7401", strings.Join(targets, `", "`), "15s", "1s").Replace(readFile(t, "prometheus/prometheus.yml"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(config), 0o600))
	logFile, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()

	command := exec.CommandContext(t.Context(), *prometheusPath,
		"--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	command.Dir, command.Stderr = directory, logFile
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // Reports the signal.
		if t.Failed() {
			t.Log(readFile(t, logFile.Name()))
		}
	})
	var match []string
	nodetest.WaitUntil(t, "Prometheus listens", func() bool {
		match = listenPattern.FindStringSubmatch(readFile(t, logFile.Name()))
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
	nodetest.WaitUntil(t, query+" has a result", func() bool {
		series, err := s.querySeries(query)
		return err == nil && len(series) > 0
	})
}
