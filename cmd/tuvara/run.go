package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/heaptarget"
	"github.com/tuvara-chain/tuvara/internal/system/startup"
)

type runCommand struct {
	Key       string   `required:"" env:"TUVARA_KEY" placeholder:"FILE" help:"Key file written by keygen."`
	Network   string   `required:"" env:"TUVARA_NETWORK" placeholder:"FILE" help:"Network file."`
	Data      string   `required:"" env:"TUVARA_DATA" placeholder:"DIR" help:"Data directory; created if it does not exist."`
	Listen    string   `required:"" env:"TUVARA_LISTEN" placeholder:"HOST:PORT" help:"Address for peer connections. If it names one IP, dials to addresses of the same scope use that IP as their source."`
	Advertise []string `env:"TUVARA_ADVERTISE" placeholder:"HOST:PORT" help:"Address to publish; repeatable. auto[:PORT] publishes the IPs at which peers reach the node and follows their changes. Default: the listen address, if it names one IP."`
	Seed      []string `env:"TUVARA_SEED" placeholder:"ID@HOST:PORT" help:"Seed in addition to those of the network file; repeatable."`
	Proxy     string   `env:"TUVARA_PROXY,ALL_PROXY,all_proxy" placeholder:"URL" help:"Make all dials and lookups of peers through socks5://[USER:PASSWORD@]HOST[:PORT]; none dials directly."`
	NoInbound bool     `env:"TUVARA_NO_INBOUND" help:"Peers cannot reach this node on purpose, so that is no health condition."`

	API            string   `group:"HTTP" env:"TUVARA_API" default:"${default_api}" placeholder:"HOST:PORT" help:"Address of the HTTP API. Default: ${default}."`
	APITokenFile   string   `group:"HTTP" env:"TUVARA_API_TOKEN_FILE" placeholder:"FILE" help:"File with the API's bearer token. Default: generated as api-token in the data directory."`
	APIAllowedHost []string `group:"HTTP" env:"TUVARA_API_ALLOWED_HOST" placeholder:"NAME" help:"DNS name under which the API answers requests without the token; repeatable."`
	MetricsListen  string   `group:"HTTP" env:"TUVARA_METRICS_LISTEN" placeholder:"HOST:PORT" help:"Also serve /metrics, /livez and /readyz, and nothing else, on this address."`

	Burn         time.Duration `group:"Resources" env:"TUVARA_BURN" default:"${default_burn}" help:"CPU time per dealing."`
	Workers      int           `group:"Resources" env:"TUVARA_WORKERS" placeholder:"N" help:"Size of the verification pool. Default: the usable cores."`
	CPULimit     float64       `group:"Resources" env:"TUVARA_CPU_LIMIT" default:"${default_cpu_limit}" help:"Duty cycle of each worker, from 0.01 to 1."`
	RetainEpochs int           `group:"Resources" env:"TUVARA_RETAIN_EPOCHS" default:"${default_retain_epochs}" help:"Number of epochs whose transcripts are kept."`

	logFlags
}

func (c *runCommand) Run(ctx context.Context, stderr errorWriter) error {
	return c.runWithLogger(stderr, func(logger *slog.Logger) error { return c.runNode(ctx, logger) })
}

func (c *runCommand) runNode(ctx context.Context, logger *slog.Logger) error {
	config, err := c.buildConfig(logger)
	if err != nil {
		return err
	}
	raiseTimerSlack()
	heaptarget.Enable()
	hasSpareProcessors := addSpareProcessors()
	node, err := c.openNode(ctx, config)
	if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		config.Logger.Info("start interrupted", "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	if hasSpareProcessors && runtime.NumCPU() == 1 {
		if events, err := node.Subscribe(ctx, api.EventEpoch); err == nil { // Run reports a node that has stopped.
			go removeSpareProcessorsDuringBurns(events, runtime.GOMAXPROCS)
		}
	}
	if err := errors.Join(node.Run(ctx), node.Close()); err != nil {
		config.Logger.Error("node failed", "error", err)
		return exitCodeError{code: exitCodeFailure}
	}
	return nil
}

func (c *runCommand) buildConfig(logger *slog.Logger) (tuvara.Config, error) {
	config := tuvara.DefaultConfig()
	config.KeyFile = c.Key
	config.DataDirectory = c.Data
	config.ListenAddress = c.Listen
	config.AdvertiseAddresses = trimValues(c.Advertise)
	if !strings.EqualFold(c.Proxy, "none") {
		config.Proxy = c.Proxy
	}
	config.NoInbound = c.NoInbound
	config.APIAddress = c.API
	config.APITokenFile = c.APITokenFile
	config.APIAllowedHosts = trimValues(c.APIAllowedHost)
	config.MetricsAddress = c.MetricsListen
	config.Burn = c.Burn
	config.Workers = c.Workers
	config.CPULimit = c.CPULimit
	config.RetainEpochs = c.RetainEpochs
	config.Logger = logger
	for _, text := range trimValues(c.Seed) {
		seed, err := chain.ParseSeed(text)
		if err != nil {
			return config, fmt.Errorf("--seed: %w", err)
		}
		config.Seeds = append(config.Seeds, seed)
	}
	return config, nil
}

func (c *runCommand) openNode(ctx context.Context, config tuvara.Config) (*tuvara.Node, error) {
	loadNetwork := startup.Step{Activity: "reading the network file", Timeout: startup.ShortTimeout, Action: func(context.Context) (err error) {
		config.Network, err = chain.LoadNetwork(c.Network)
		return err
	}}
	if err := loadNetwork.Run(ctx, config.Logger, func() {}); err != nil {
		return nil, err
	}
	return tuvara.OpenContext(ctx, config)
}
