package gossipservice

import (
	"io"
	"log/slog"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

const validatorName = "validator.example"

func advertiseName(config *Config) { config.Advertise.Addresses = []string{validatorName + ":7400"} }

func TestNameServerFailureEndsNoStandby(t *testing.T) {
	require.E2E(t)
	for name, fault := range map[string]struct {
		lookupDelay          time.Duration
		isDirectProbeBlocked bool
	}{
		"slow lookups":                      {10 * time.Second, false},
		"slow lookups without direct probe": {10 * time.Second, true},
		"unanswered lookups":                {time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, nodes := startNetwork(t, 4)
				network.SetName(validatorName, transporttest.DeriveIP(100))
				network.SetFilter(func(source, target netip.Addr) bool {
					return fault.isDirectProbeBlocked && source == transporttest.DeriveIP(4) && target == transporttest.DeriveIP(100)
				})
				var changeCount atomic.Int32
				old := startNode(t, network, 4, 4, t.TempDir(), func(config *Config) { config.OnStandby = func(bool) { changeCount.Add(1) } })
				waitForAddress(t, nodes, 4, transporttest.DeriveAddress(4))
				replacement := startNode(t, network, 4, 100, t.TempDir(), advertiseName, confirmTakeover)
				waitUntil(t, "the old instance is in standby", old.Standby)

				network.SetLookupDelay(fault.lookupDelay)
				<-time.After(30 * time.Minute)
				if count := changeCount.Load(); count != 1 || replacement.Standby() {
					t.Fatalf("the old instance changed standby %d times, expected 1; standby of the replacement: %t", count, replacement.Standby())
				}
				replacement.stop()
				waitUntil(t, "the old instance has left standby", func() bool { return !old.Standby() })
			})
		})
	}
}

// startOnCopiedDisks starts two processes with the same record. validatorName leads to the original.
func startOnCopiedDisks(t *testing.T, network *transporttest.Network, copyDirectory string) (original, duplicate *testNode) {
	network.SetName(validatorName, transporttest.DeriveIP(4))
	directory := t.TempDir()
	first := startNode(t, network, 4, 4, directory, advertiseName)
	waitUntil(t, "the lookup has ended", func() bool { return first.GetTenure(time.Now()) == standby.TenureActive })
	first.stop()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	return startNode(t, network, 4, 4, directory, advertiseName), startNode(t, network, 4, 100, copyDirectory, advertiseName)
}

func TestCopiedDiskIsFoundDespiteSlowLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startNetwork(t, 4)
		network.SetLookupDelay(10 * time.Second)
		original, duplicate := startOnCopiedDisks(t, network, t.TempDir())
		<-time.After(5 * time.Minute)
		if original.Standby() == duplicate.Standby() {
			t.Errorf("standby is %t in the original and in the duplicate, expected one active process", original.Standby())
		}
	})
}

func TestStandbyOnCopiedDiskSurvivesRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startNetwork(t, 4)
		directory := t.TempDir()
		original, duplicate := startOnCopiedDisks(t, network, directory)
		restartDuplicate := func() {
			<-time.After(time.Second)
			duplicate.stop()
			duplicate = startNode(t, network, 4, 100, directory, advertiseName)
		}
		waitUntil(t, "the duplicate is in standby", duplicate.Standby)
		if restartDuplicate(); !duplicate.Standby() {
			t.Fatal("the duplicate is active after a restart in standby")
		}
		original.stop()
		waitUntil(t, "the duplicate has left standby", func() bool { return !duplicate.Standby() })
		if restartDuplicate(); duplicate.Standby() {
			t.Error("the duplicate is in standby after a restart that follows its takeover")
		}
	})
}

func TestStandbyIsReportedWhileLogIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startNetwork(t, 3)
		reader, writer := io.Pipe()
		defer reader.Close()
		changes := make(chan bool, 1)
		startNode(t, network, 3, 3, t.TempDir(), func(config *Config) {
			config.Logger = slog.New(slog.NewTextHandler(writer, nil))
			config.OnStandby = func(isStandby bool) {
				changes <- isStandby
				reader.Close() // ends the blocking
			}
		})
		waitForAddress(t, nodes, 3, transporttest.DeriveAddress(3))
		startNode(t, network, 3, 100, t.TempDir(), confirmTakeover)
		waitUntil(t, "OnStandby is called", func() bool { return len(changes) == 1 })
	})
}
