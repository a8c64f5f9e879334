// Package requestfiles answers the requests that an operator makes with a file in the data directory.
package requestfiles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const pollInterval = 2 * time.Second

// Watcher serves one data directory.
type Watcher struct {
	Store           *store.Store
	Logger          *slog.Logger
	ConfirmTakeover func()
}

// HasTakeoverFile reports whether the operator has confirmed a takeover.
func (w Watcher) HasTakeoverFile() (bool, error) {
	_, err := os.Lstat(filepath.Join(w.Store.GetDirectory(), store.TakeoverFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// RemoveTakeoverFile keeps a confirmation from applying twice.
func (w Watcher) RemoveTakeoverFile() error {
	if err := os.Remove(filepath.Join(w.Store.GetDirectory(), store.TakeoverFileName)); err != nil {
		return fmt.Errorf("confirm the takeover: %w", err)
	}
	w.Logger.Info("the operator has confirmed the takeover")
	return nil
}

// Run answers a backup or confirms a takeover whenever its file appears. The health conditions report a failed data directory.
func (w Watcher) Run(ctx context.Context) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if err := w.Store.AnswerBackupRequest(); err != nil {
			w.Logger.Warn("could not copy the database for a backup", "error", err)
		}
		if exists, _ := w.HasTakeoverFile(); !exists {
			continue
		}
		if err := w.RemoveTakeoverFile(); err != nil {
			w.Logger.Warn("ignored the file "+store.TakeoverFileName, "error", err)
			continue
		}
		w.ConfirmTakeover()
	}
}
