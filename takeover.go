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
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const takeoverPollInterval = 2 * time.Second

func (n *Node) getVotingRight() standby.VotingRight { return n.gossip.GetVotingRight() }

func (n *Node) isTakeoverUnconfirmed() bool { return n.getVotingRight().State == standby.RightMissing }

// findOrigin must run at every start, because it records that the key is in use.
func (n *Node) findOrigin() (standby.Origin, error) {
	isFirstUse := keyfile.ClaimFirstUse(n.config.KeyFile, n.key)
	switch isSpare, err := n.hasDataFile(store.SpareFileName); {
	case isSpare || err != nil:
		return standby.OriginSpare, err
	case isFirstUse:
		return standby.OriginFirst, nil
	}
	return standby.OriginUnknown, nil
}

func (n *Node) hasDataFile(name string) (bool, error) {
	_, err := os.Lstat(filepath.Join(n.config.DataDirectory, name))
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

// watchTakeoverFile confirms a takeover whenever the file appears. The health conditions report a failed data directory.
func (n *Node) watchTakeoverFile(ctx context.Context) error {
	ticker := time.NewTicker(takeoverPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if exists, _ := n.hasDataFile(store.TakeoverFileName); !exists {
			continue
		}
		if err := n.removeTakeoverFile(); err != nil {
			n.config.Logger.Warn("ignored the file "+store.TakeoverFileName, "error", err)
			continue
		}
		n.gossip.ConfirmTakeover()
	}
}
