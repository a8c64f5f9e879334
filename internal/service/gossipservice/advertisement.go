package gossipservice

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
)

// autoAddress is the value of --advertise, optionally with a port, that follows the IP that peers observe.
const autoAddress = "auto"

// ParseAdvertisement returns an error that continues a sentence about the setting.
func ParseAdvertisement(configured []string, listenAddress netip.AddrPort, allowPrivate bool) (gossip.Advertisement, error) {
	const suggestion = `pass "auto" to publish the IP that peers observe, or HOST:PORT`
	if len(configured) == 0 {
		if listenAddress.Addr().IsUnspecified() {
			return gossip.Advertisement{}, fmt.Errorf("is required, because the listen address does not name one IP: %s", suggestion)
		}
		addresses, err := addresstable.NormalizeAddresses([]string{listenAddress.String()}, allowPrivate)
		if err != nil {
			err = fmt.Errorf("is required, because the listen address cannot be published (%w): %s", err, suggestion)
		}
		return gossip.Advertisement{Addresses: addresses}, err
	}
	for _, address := range configured {
		host, portText, hasPort := strings.Cut(strings.TrimSpace(address), ":")
		port, err := strconv.ParseUint(portText, 10, 16)
		switch {
		case !strings.EqualFold(host, autoAddress):
		case len(configured) > 1:
			return gossip.Advertisement{}, fmt.Errorf("is invalid: %q cannot be combined with other addresses", address)
		case !hasPort:
			return gossip.Advertisement{AutoPort: listenAddress.Port()}, nil
		case err != nil || port == 0:
			return gossip.Advertisement{}, fmt.Errorf("is invalid: %q has port %q, expected 1 to 65535", address, portText)
		default:
			return gossip.Advertisement{AutoPort: uint16(port)}, nil
		}
	}
	addresses, err := addresstable.NormalizeAddresses(configured, allowPrivate)
	if err != nil {
		err = fmt.Errorf("is invalid: %w", err)
	}
	return gossip.Advertisement{Addresses: addresses}, err
}
