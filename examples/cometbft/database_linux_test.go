//go:build e2e

package main

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/cometbft/cometbft/config"

	"github.com/tuvara-chain/tuvara/internal/require"
)

const smallDiskVariable = "TEST_SMALL_DISK_DIRECTORY"

func TestDatabaseOpensAfterAFullDiskDuringItsCreation(t *testing.T) {
	directory := os.Getenv(smallDiskVariable)
	if directory == "" {
		child := exec.Command("unshare", "--map-root-user", "--mount", os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), smallDiskVariable+"="+t.TempDir())
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	request := &config.DBContext{ID: "state", Config: config.DefaultConfig().SetRoot(directory)}
	failureCount := 0
	for _, size := range []string{"size=4k", "size=8k", "size=12k", "size=16k"} {
		require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, size))
		if db, err := openDatabase(request); err == nil {
			_ = db.Close() // The disk may be full.
		} else {
			failureCount++
		}
		require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", syscall.MS_REMOUNT, "size=1m"))
		db, err := openDatabase(request)
		if err != nil {
			t.Fatalf("after a disk with %s: %v", size, err)
		}
		require.NoError(t, db.Close())
	}
	if failureCount == 0 {
		t.Fatal("no creation has failed, expected a full disk")
	}
}
