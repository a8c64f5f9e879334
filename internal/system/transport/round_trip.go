package transport

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// GetRoundTrip returns ConnInfo.RTT of the newest connection to peer, or 0 without one.
func (t *Transport) GetRoundTrip(peer chain.ValidatorID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connections := t.connections[peer]
	if len(connections) == 0 {
		return 0
	}
	return time.Duration(connections[len(connections)-1].rtt.Load())
}
