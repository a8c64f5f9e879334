//go:build e2e

package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	migratedDatabaseName  = store.FileName + ".new"
	migrationPollInterval = time.Millisecond
)

// interruptMigration kills two starts of the stopped node: one at most delay into its migration, and the next one just after it has
// replaced the database. The node must be cut off, because a kill that comes too late is repeated on a backup of the release's directory.
func interruptMigration(ctx context.Context, processes *launcher.Launcher, node manifest.Node, delay time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, localnet.Timeout)
	defer cancel()
	directory := processes.DataPath(node)
	backup := directory + ".backup"
	defer os.RemoveAll(backup)
	if err := os.CopyFS(backup, os.DirFS(directory)); err != nil {
		return err
	}
	hasBegun := func() bool {
		_, err := os.Stat(filepath.Join(directory, migratedDatabaseName))
		return err == nil
	}
	for ; ; delay /= 2 {
		if err := killStart(ctx, processes, node, hasBegun, delay); err != nil {
			return err
		}
		if hasBegun() {
			return killStart(ctx, processes, node, func() bool { return false }, 0)
		}
		if err := errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup))); err != nil {
			return err
		}
	}
}

// killStart starts node, and kills it delay after isDue is true or the node has replaced its database.
func killStart(ctx context.Context, processes *launcher.Launcher, node manifest.Node, isDue func() bool, delay time.Duration) error {
	databasePath := filepath.Join(processes.DataPath(node), store.FileName)
	original, err := os.Stat(databasePath)
	if err != nil {
		return err
	}
	if err := processes.Start(node); err != nil {
		return err
	}
	defer processes.Kill(node)
	for {
		current, err := os.Stat(databasePath)
		if err != nil {
			return err
		}
		if isDue() || !os.SameFile(original, current) {
			return observer.Sleep(ctx, delay)
		}
		if err := observer.Sleep(ctx, migrationPollInterval); err != nil {
			return fmt.Errorf("wait for the migration of %s: %w", databasePath, err)
		}
	}
}
