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
)

const (
	// takeoverFileName is the file in the data directory with which the operator states that every other process of this
	// validator is off and stays off. The node deletes it, so that it confirms no later takeover.
	takeoverFileName     = "confirm-takeover"
	takeoverPollInterval = 2 * time.Second
	// spareFileName is the file in a new data directory with which the operator states that the validator has another one.
	spareFileName = "spare"
)

func (n *Node) getVotingRight() standby.VotingRight { return n.gossip.GetVotingRight() }

func (n *Node) isTakeoverUnconfirmed() bool { return n.getVotingRight().State == standby.RightMissing }

// findOrigin must run at every start, because it records that the key is in use.
func (n *Node) findOrigin() (standby.Origin, error) {
	isFirstUse := keyfile.ClaimFirstUse(n.config.KeyFile, n.key)
	switch isSpare, err := n.hasDataFile(spareFileName); {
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
	if err := os.Remove(filepath.Join(n.config.DataDirectory, takeoverFileName)); err != nil {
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
		if exists, _ := n.hasDataFile(takeoverFileName); !exists {
			continue
		}
		if err := n.removeTakeoverFile(); err != nil {
			n.config.Logger.Warn("ignored the file "+takeoverFileName, "error", err)
			continue
		}
		n.gossip.ConfirmTakeover()
	}
}
