package tuvara

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
)

// Config holds a node's settings. Start from [DefaultConfig].
// Errors name a field together with the flag of `tuvara run` that sets it.
type Config struct {
	// KeyFile is the path of a file written by [GenerateKey].
	KeyFile string
	// Network is the content of the network file: see [chain.LoadNetwork].
	Network *chain.Network
	// DataDirectory is created if it does not exist. It belongs to one identity, one chain and one process.
	DataDirectory string
	// ListenAddress is the HOST:PORT for peer connections. If it names one IP, dials to addresses of the same
	// scope (loopback, private or public) use that IP as their source.
	ListenAddress string
	// AdvertiseAddresses are published to the other validators. The default is ListenAddress, if it names one IP.
	// "auto" or "auto:PORT" publishes the public IPs at which peers reach the node, and follows their changes.
	AdvertiseAddresses []string
	// Proxy, if not empty, is socks5://[USER:PASSWORD@]HOST[:PORT]. It carries all dials, and resolves the peers' names.
	// AdvertiseAddresses must then name addresses, so that the node never publishes its own IP by default.
	Proxy string
	// NoInbound declares that peers cannot reach the advertised addresses on purpose, so that is no health condition.
	// The node then connects only to the members that accept connections.
	NoInbound bool
	// Seeds are added to those of Network.
	Seeds []chain.Seed

	// APIAddress is the HOST:PORT of the HTTP API, which is off if this is empty.
	APIAddress string
	// APITokenFile holds the bearer token. The default is a generated file named api-token in DataDirectory.
	// A file that other users can access, or a token below 16 characters, is refused.
	APITokenFile string
	// APIAllowedHosts are DNS names under which the API answers requests without the token. It always answers
	// under IP addresses, localhost and the host of APIAddress. Refusing other names prevents DNS rebinding.
	APIAllowedHosts []string
	// MetricsAddress, if not empty, is a HOST:PORT that serves only /metrics, /livez and /readyz.
	MetricsAddress string

	// Burn is the CPU time spent on each dealing in addition to its cryptographic checks. 0 turns it off, and is refused
	// unless the Config comes from [DefaultConfig], so that an omitted field cannot do that.
	Burn time.Duration
	// Workers is the size of the verification pool; 0 selects the usable cores.
	// More workers finish a ceremony sooner and compete more with the chain node.
	Workers int
	// CPULimit is each worker's duty cycle, from 0.01 to 1. Verification takes 1/CPULimit times as long.
	CPULimit float64
	// RetainEpochs is the number of newest epochs with a key whose transcripts are kept (docs/integrate/handover.md).
	// Certificates and shares are never deleted.
	RetainEpochs int

	// Logger receives one record per event. Nil discards them. The node calls its handler from a queue, and drops
	// the oldest records if that blocks. Open, Run and Close wait up to a second for the queue before they return.
	Logger *slog.Logger
	// WallClock returns the time of day; nil selects [time.Now]. A test steps it to pass a deadline without waiting.
	// Timeouts use the system's monotonic clock. It must be safe for concurrent use.
	WallClock func() time.Time

	isFromDefaults bool
}

// DefaultConfig returns the production settings.
// The caller must set KeyFile, Network, DataDirectory and ListenAddress.
func DefaultConfig() Config {
	return Config{Burn: 2500 * time.Millisecond, CPULimit: 1, RetainEpochs: 28, isFromDefaults: true}
}

// GenerateKey writes a new key file with mode 0600 and returns its registry entry. It never overwrites a file.
func GenerateKey(path string) (chain.Validator, error) {
	key, err := keyfile.Generate(path)
	if err != nil {
		return chain.Validator{}, err
	}
	return key.Validator(), nil
}

// ReadIdentity returns the registry entry of an existing key file.
func ReadIdentity(path string) (chain.Validator, error) {
	key, err := keyfile.Load(path)
	if err != nil {
		return chain.Validator{}, err
	}
	return key.Validator(), nil
}

// normalize returns a validated copy whose Network includes Seeds.
func (c Config) normalize() (Config, error) {
	if err := c.validate(); err != nil {
		return Config{}, err
	}
	network := *c.Network
	network.Seeds = slices.Concat(network.Seeds, c.Seeds)
	var err error
	c.Network, err = network.Normalize()
	if err != nil {
		return Config{}, fmt.Errorf("Config.Network (--network): %w", err)
	}
	for _, warning := range c.Network.ListWarnings() {
		c.Logger.Warn("suspicious value in the network file", "warning", warning)
	}
	return c, nil
}

func (c Config) validate() error {
	switch {
	case c.KeyFile == "":
		return errors.New("Config.KeyFile (--key) is empty")
	case c.Network == nil:
		return errors.New("Config.Network (--network) is nil")
	case c.DataDirectory == "":
		return errors.New("Config.DataDirectory (--data) is empty")
	case c.ListenAddress == "":
		return errors.New("Config.ListenAddress (--listen) is empty")
	case c.Burn == 0 && !c.isFromDefaults:
		return errors.New("Config.Burn is not set: start from DefaultConfig, and set Burn to 0 there only to turn the burn off")
	case c.Burn < 0 || c.Burn > pacer.MaxBurn:
		return fmt.Errorf("Config.Burn (--burn) is %s, expected 0s to %s", c.Burn, pacer.MaxBurn)
	case c.Workers < 0 || c.Workers > pacer.MaxWorkers:
		return fmt.Errorf("Config.Workers (--workers) is %d, expected 0 to %d", c.Workers, pacer.MaxWorkers)
	case !(c.CPULimit >= pacer.MinCPULimit && c.CPULimit <= 1):
		return fmt.Errorf("Config.CPULimit (--cpu-limit) is %v, expected %v to 1", c.CPULimit, pacer.MinCPULimit)
	case c.RetainEpochs < 1:
		return fmt.Errorf("Config.RetainEpochs (--retain-epochs) is %d, expected 1 or more", c.RetainEpochs)
	}
	for _, host := range c.APIAllowedHosts {
		if _, err := chain.NormalizeAddress(net.JoinHostPort(host, "80")); err != nil {
			return fmt.Errorf("Config.APIAllowedHosts (--api-allowed-host) %q is not a DNS name without scheme and port", host)
		}
	}
	return nil
}
