package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/tuvara-chain/tuvara/internal/follower"
	"github.com/tuvara-chain/tuvara/lightclient"
)

type followCommand struct {
	Upstream   []string `required:"" env:"TUVARA_UPSTREAM" placeholder:"URL" help:"HTTP API of a validator or of another follower; repeatable. One honest upstream suffices."`
	TrustedKey string   `required:"" env:"TUVARA_TRUSTED_KEY" placeholder:"EPOCH:GROUP_KEY" help:"The key from which all else is verified. Append :CEREMONY_ID to serve that epoch's times and drand info too."`
	Data       string   `required:"" env:"TUVARA_DATA" placeholder:"DIR" help:"Data directory; created if it does not exist."`
	API        string   `env:"TUVARA_API" default:"${default_api}" placeholder:"HOST:PORT" help:"Address of the HTTP API. Default: ${default}."`

	RetainEpochs   int `group:"Resources" env:"TUVARA_RETAIN_EPOCHS" default:"${default_retain_epochs}" help:"Number of epochs whose rounds and messages are kept."`
	MaxConnections int `group:"Resources" env:"TUVARA_MAX_CONNECTIONS" default:"16384" help:"Limit on clients' connections, of which three quarters may be event streams."`

	logFlags
}

func (c *followCommand) Run(ctx context.Context, stderr errorWriter) error {
	return c.runWithLogger(stderr, func(logger *slog.Logger) error { return c.runFollower(ctx, logger) })
}

func (c *followCommand) runFollower(ctx context.Context, logger *slog.Logger) error {
	trustedKey, err := lightclient.ParseTrustedKey(c.TrustedKey)
	if err != nil {
		return fmt.Errorf("--trusted-key: %w", err)
	}
	// net.Listen would take an empty address for any port on all interfaces.
	if _, _, err := net.SplitHostPort(c.API); err != nil {
		return fmt.Errorf("--api %q: %w", c.API, err)
	}
	listener, err := net.Listen("tcp", c.API)
	if err != nil {
		return fmt.Errorf("--api %q: %w", c.API, err)
	}
	defer listener.Close()
	opened, err := follower.Open(follower.Config{
		Upstreams: trimValues(c.Upstream), TrustedKey: trustedKey, DataDirectory: c.Data,
		RetainEpochs: c.RetainEpochs, MaxConnections: c.MaxConnections, Logger: logger,
	})
	if err != nil {
		return err
	}
	return errors.Join(opened.Run(ctx, listener), opened.Close())
}
