package main

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/tuvara-chain/tuvara/internal/system/logqueue"
)

// logFlags are shared by the commands that run a server.
type logFlags struct {
	LogLevel  slog.Level `group:"Logging" env:"TUVARA_LOG_LEVEL" default:"info" help:"debug, info, warn or error."`
	LogFormat string     `group:"Logging" env:"TUVARA_LOG_FORMAT" default:"text" enum:"text,json" help:"text (logfmt) or json."`
}

// runWithLogger calls run with a logger that never blocks, and prints its error after the queued lines.
func (c *logFlags) runWithLogger(stderr io.Writer, run func(*slog.Logger) error) error {
	// Otherwise Go ends the process at a write to a closed standard error. Children would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	logQueue := logqueue.New(c.buildLogger(stderr).Handler())
	defer logQueue.Flush()
	err := run(slog.New(logQueue))
	if err == nil || errors.As(err, new(exitCodeError)) {
		return err
	}
	logQueue.Submit(func() { printError(stderr, err) })
	return exitCodeError{code: exitCodeFailure}
}

func (c *logFlags) buildLogger(stderr io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(stderr, options))
	}
	return slog.New(slog.NewTextHandler(stderr, options))
}
