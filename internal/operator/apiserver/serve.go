package apiserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"syscall"
	"time"
)

const (
	maxHeaderSize = 16 << 10

	readHeaderTimeout = 10 * time.Second
	readTimeout       = 30 * time.Second
	// writeTimeout starts when a reply or an event is ready, so that a handler may wait for longer.
	writeTimeout    = 30 * time.Second
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 2 * time.Second
)

// GetDescriptorLimit returns the number of files that the process may open.
func GetDescriptorLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return int(min(limit.Cur, math.MaxInt32)), nil
}

// Serve is [ServeConnections] with the capacity of a validator's listener.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	descriptorLimit, err := GetDescriptorLimit()
	if err != nil {
		return err
	}
	return ServeConnections(ctx, listener, handler, min(maxConnections, descriptorLimit/descriptorShareDivisor), logger)
}

// ServeConnections answers requests on up to capacity connections of listener until ctx ends. It then cancels the requests
// in flight, gives them shutdownTimeout to reply and closes the listener.
func ServeConnections(ctx context.Context, listener net.Listener, handler http.Handler, capacity int, logger *slog.Logger) error {
	connections := connectionTable{capacity: capacity, bySocket: map[net.Conn]*connection{}}
	server := &http.Server{
		Handler:           handler,
		MaxHeaderBytes:    maxHeaderSize,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		IdleTimeout:       idleTimeout,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       connections.addConnection,
		ConnState:         connections.recordState,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		_ = server.Close()
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	// Shutdown fails only by timeout, and Close then ends the remaining connections.
	_ = server.Shutdown(shutdownContext)
	_ = server.Close()
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
