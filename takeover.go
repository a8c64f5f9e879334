package tuvara

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const (
	requestPollInterval = 2 * time.Second
	// takeoverCommitTime is the duration of a commit after which a process in standby takes over. Probes of a process that
	// nobody can dial take the rest of the 30 s.
	takeoverCommitTime = 10 * time.Second
)

// getActivity describes this process to another one with its key. It waits for no disk.
func (n *Node) getActivity() standby.Activity {
	activity := standby.Activity{
		HasFailedDisk: n.store.Stats().RunningCommitTime > takeoverCommitTime || n.monitor.HasLostDatabase(),
		IsVoting:      n.epochs.IsVoting(),
	}
	for _, epoch := range n.epochs.GetSnapshot().Epochs {
		activity.AnnouncedEpoch = max(activity.AnnouncedEpoch, epoch.Number)
	}
	release := n.beacon.GetLastRelease()
	activity.ReleasedEpoch, activity.ReleasedRound = release.Epoch, release.Round
	return activity
}

func (n *Node) hasTakeoverFile() (bool, error) {
	_, err := os.Lstat(filepath.Join(n.config.DataDirectory, store.TakeoverFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (n *Node) removeTakeoverFile() error {
	if err := os.Remove(filepath.Join(n.config.DataDirectory, store.TakeoverFileName)); err != nil {
		return fmt.Errorf("confirm the takeover: %w", err)
	}
	n.config.Logger.Info("the operator has confirmed the takeover")
	return nil
}

// watchRequestFiles answers a backup or confirms a takeover whenever its file appears. The health conditions report a failed data directory.
func (n *Node) watchRequestFiles(ctx context.Context) error {
	ticker := time.NewTicker(requestPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if err := n.store.AnswerBackupRequest(); err != nil {
			n.config.Logger.Warn("could not copy the database for a backup", "error", err)
		}
		if exists, _ := n.hasTakeoverFile(); !exists {
			continue
		}
		if err := n.removeTakeoverFile(); err != nil {
			n.config.Logger.Warn("ignored the file "+store.TakeoverFileName, "error", err)
			continue
		}
		n.gossip.ConfirmTakeover()
	}
}
