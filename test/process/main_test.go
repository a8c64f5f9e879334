// Package process_test tests the tuvara binary as real processes with real sockets and disks.
package process_test

import (
	"testing"

	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
)

func TestMain(m *testing.M) { localnet.Main(m) }
