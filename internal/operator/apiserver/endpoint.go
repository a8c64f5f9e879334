package apiserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
)

// Endpoint is an optional listener. The zero value is off.
type Endpoint struct{ listener net.Listener }

// Bind leaves the endpoint off if address is empty.
func (e *Endpoint) Bind(address string) (err error) {
	if address != "" {
		e.listener, err = net.Listen("tcp", address)
	}
	return err
}

// GetAddress returns the bound address, or "" if the endpoint is off.
func (e *Endpoint) GetAddress() string {
	if e.listener == nil {
		return ""
	}
	return e.listener.Addr().String()
}

// NewService returns a function that serves handler until its context ends.
func (e *Endpoint) NewService(handler http.Handler, logger *slog.Logger) func(context.Context) error {
	return func(ctx context.Context) error {
		if e.listener == nil {
			<-ctx.Done()
			return nil
		}
		return Serve(ctx, e.listener, handler, logger)
	}
}

// Close releases the address, unless the service has done so.
func (e *Endpoint) Close() error {
	if e.listener == nil {
		return nil
	}
	if err := e.listener.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}
