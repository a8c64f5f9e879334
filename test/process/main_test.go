// Package process_test tests the tuvara binary as real processes with real sockets and disks.
package process_test

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

func TestMain(m *testing.M) { localnet.Main(m) }

func planFirstEpoch(network *localnet.Network) observer.Plan {
	return observer.Plan{Epoch: 1, Members: network.Nodes, LeadTime: time.Second, CeremonyTimeout: localnet.Timeout / 2, TranscriptCount: len(network.Nodes)}
}
