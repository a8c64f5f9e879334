package tuvara

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cosmos/cosmos-sdk/client/flags"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/sidecar"
)

// The options in app.toml.
const (
	addressOption   = "tuvara.address"
	tokenFileOption = "tuvara.token-file"

	defaultSidecarAddress = "127.0.0.1:7401"
)

// readSidecarConfig resolves a relative token file against the node's home directory.
func readSidecarConfig(options servertypes.AppOptions) sidecar.Config {
	address, _ := options.Get(addressOption).(string)
	tokenFile, _ := options.Get(tokenFileOption).(string)
	if home, _ := options.Get(flags.FlagHome).(string); tokenFile != "" && !filepath.IsAbs(tokenFile) {
		tokenFile = filepath.Join(home, tokenFile)
	}
	return sidecar.Config{Address: cmp.Or(address, defaultSidecarAddress), TokenFile: tokenFile}
}

// sidecarConnection runs a driver from the first final state on, so commands that only open the database call no sidecar.
type sidecarConnection struct {
	driver *sidecar.Driver
	logger *slog.Logger
	start  func()
	close  func()

	status atomic.Pointer[chainstate.Status]
	// proof waits for this validator's next proposal.
	proof atomic.Pointer[chainstate.ShareProof]
}

func newSidecarConnection(config sidecar.Config) *sidecarConnection {
	connection := &sidecarConnection{driver: sidecar.New(config), logger: config.Logger}
	connection.status.Store(&chainstate.Status{})
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	connection.start = sync.OnceFunc(func() {
		group.Go(func() { connection.driver.Run(ctx, connection.storeProof) })
	})
	connection.close = func() {
		cancel()
		group.Wait()
	}
	return connection
}

func (c *sidecarConnection) storeProof(proof chainstate.ShareProof) error {
	c.proof.Store(&proof)
	return nil
}

func (c *sidecarConnection) getHeight() int64 { return c.status.Load().Height }

func (c *sidecarConnection) update(machine *chainstate.Machine) error {
	status, err := machine.GetStatus()
	if err != nil {
		return err
	}
	c.status.Store(status)
	c.start()
	return c.driver.Update(machine)
}

func (c *sidecarConnection) getInclusion() *MsgInclude {
	proof := c.proof.Load()
	if proof != nil {
		if _, err := c.status.Load().GetOpenChallenge(*proof); err != nil {
			proof = nil
		}
	}
	return newInclusion(c.driver.GetProposal(), proof)
}

// Logger is the part of the SDK's log.Logger that the module uses.
type Logger interface {
	Debug(message string, keysAndValues ...any)
	Info(message string, keysAndValues ...any)
	Warn(message string, keysAndValues ...any)
	Error(message string, keysAndValues ...any)
}

// logHandler implements slog.Handler. The driver uses no groups.
type logHandler struct {
	logger     Logger
	attributes []slog.Attr
}

func (logHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h logHandler) WithGroup(string) slog.Handler { return h }

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logHandler{h.logger, slices.Concat(h.attributes, attributes)}
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	record = record.Clone()
	record.AddAttrs(h.attributes...)
	var keysAndValues []any
	for attribute := range record.Attrs {
		keysAndValues = append(keysAndValues, attribute.Key, attribute.Value.String())
	}
	switch {
	case record.Level >= slog.LevelError:
		h.logger.Error(record.Message, keysAndValues...)
	case record.Level >= slog.LevelWarn:
		h.logger.Warn(record.Message, keysAndValues...)
	case record.Level >= slog.LevelInfo:
		h.logger.Info(record.Message, keysAndValues...)
	default:
		h.logger.Debug(record.Message, keysAndValues...)
	}
	return nil
}
