package tuvara

import (
	"fmt"
	"path/filepath"

	"github.com/tuvara-chain/tuvara/internal/operator/apiserver"
	"github.com/tuvara-chain/tuvara/internal/operator/metrics"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// APIAddress returns the bound address of the HTTP API, or "" if it is off.
func (n *Node) APIAddress() string { return n.apiEndpoint.GetAddress() }

// MetricsAddress returns the bound address of the metrics listener, or "" if it is off.
func (n *Node) MetricsAddress() string { return n.metricsEndpoint.GetAddress() }

func (n *Node) bindHTTP() (err error) {
	if n.config.APITokenFile != "" {
		n.apiToken, err = apiserver.ReadToken(n.config.APITokenFile)
		if err != nil {
			return fmt.Errorf("Config.APITokenFile (--api-token-file): %w", err)
		}
	}
	n.supervisor.AddClosers(n.apiEndpoint.Close, n.metricsEndpoint.Close)
	if err := n.apiEndpoint.Bind(n.config.APIAddress); err != nil {
		return fmt.Errorf("Config.APIAddress (--api) %q: %w", n.config.APIAddress, err)
	}
	if err := n.metricsEndpoint.Bind(n.config.MetricsAddress); err != nil {
		return fmt.Errorf("Config.MetricsAddress (--metrics-listen) %q: %w", n.config.MetricsAddress, err)
	}
	return nil
}

func (n *Node) addHTTPServices() (err error) {
	if n.config.APIAddress != "" && n.apiToken == "" {
		n.apiToken, err = apiserver.ReadOrCreateToken(filepath.Join(n.config.DataDirectory, store.TokenFileName))
		if err != nil {
			return fmt.Errorf("load the API token: %w", err)
		}
	}
	config := apiserver.Config{
		Node:         n,
		Events:       &n.events,
		Clock:        n.clock,
		Metrics:      metrics.NewHandler(n.monitor.CollectMetrics),
		Token:        n.apiToken,
		AllowedHosts: append([]string{n.config.APIAddress}, n.config.APIAllowedHosts...),
	}
	n.supervisor.AddServices(n.apiEndpoint.NewService(apiserver.NewHandler(config), n.config.Logger),
		n.metricsEndpoint.NewService(apiserver.NewMonitoringHandler(config), n.config.Logger))
	return nil
}
