package tuvara

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"

	"github.com/tuvara-chain/tuvara/internal/operator/apiserver"
	"github.com/tuvara-chain/tuvara/internal/operator/metrics"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// httpEndpoints holds the optional HTTP listeners; one that is off is nil.
type httpEndpoints struct {
	apiListener     net.Listener
	metricsListener net.Listener
	token           string
}

// APIAddress returns the bound address of the HTTP API, or "" if it is off.
func (n *Node) APIAddress() string { return formatListenerAddress(n.http.apiListener) }

// MetricsAddress returns the bound address of the metrics listener, or "" if it is off.
func (n *Node) MetricsAddress() string { return formatListenerAddress(n.http.metricsListener) }

func formatListenerAddress(listener net.Listener) string {
	if listener == nil {
		return ""
	}
	return listener.Addr().String()
}

func (n *Node) bindHTTP() (err error) {
	if n.config.APITokenFile != "" {
		n.http.token, err = apiserver.ReadToken(n.config.APITokenFile)
		if err != nil {
			return fmt.Errorf("Config.APITokenFile (--api-token-file): %w", err)
		}
	}
	n.http.apiListener, err = n.bindListener(n.config.APIAddress)
	if err != nil {
		return fmt.Errorf("Config.APIAddress (--api) %q: %w", n.config.APIAddress, err)
	}
	n.http.metricsListener, err = n.bindListener(n.config.MetricsAddress)
	if err != nil {
		return fmt.Errorf("Config.MetricsAddress (--metrics-listen) %q: %w", n.config.MetricsAddress, err)
	}
	return nil
}

func (n *Node) bindListener(address string) (net.Listener, error) {
	if address == "" {
		return nil, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	n.releases = append(n.releases, func() error {
		// If the node ran, its server has closed the listener already.
		if err := listener.Close(); !errors.Is(err, net.ErrClosed) {
			return err
		}
		return nil
	})
	return listener, nil
}

func (n *Node) addHTTPServices() (err error) {
	if n.http.apiListener != nil && n.http.token == "" {
		n.http.token, err = apiserver.ReadOrCreateToken(filepath.Join(n.config.DataDirectory, store.TokenFileName))
		if err != nil {
			return fmt.Errorf("load the API token: %w", err)
		}
	}
	config := apiserver.Config{
		Node:         n,
		Events:       &n.events,
		Clock:        n.clock,
		Metrics:      metrics.NewHandler(n.monitor.CollectMetrics),
		Token:        n.http.token,
		AllowedHosts: append([]string{n.config.APIAddress}, n.config.APIAllowedHosts...),
	}
	n.addHTTPService(n.http.apiListener, apiserver.NewHandler(config))
	n.addHTTPService(n.http.metricsListener, apiserver.NewMonitoringHandler(config))
	return nil
}

func (n *Node) addHTTPService(listener net.Listener, handler http.Handler) {
	if listener != nil {
		n.services = append(n.services, func(ctx context.Context) error { return apiserver.Serve(ctx, listener, handler, n.config.Logger) })
	}
}
