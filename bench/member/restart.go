package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/diskio"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// withholdFirstVote keeps the peers from copying the member's first prevote, and passes it to withheld once.
func withholdFirstVote(withheld chan<- ceremony.Message) func(ceremony.Message) bool {
	var once sync.Once
	return func(vote ceremony.Message) bool {
		if vote.Kind != ceremony.KindPrevote || vote.Stage != ceremony.StageDealings || vote.Round != 0 {
			return true
		}
		once.Do(func() { withheld <- vote })
		return false
	}
}

// restartMember kills the member once it has voted, when all dealings are on its disk. The peers then reconnect and vote.
func (b *benchmark) restartMember(ctx context.Context, scripts []*script, withheld <-chan ceremony.Message) (cost, error) {
	var vote ceremony.Message
	select {
	case vote = <-withheld:
	case <-ctx.Done():
		return cost{}, ctx.Err()
	}
	b.processes.Kill(b.member)
	if err := filepath.WalkDir(b.processes.DataPath(b.member), dropCachedPages); err != nil {
		return cost{}, err
	}
	result := cost{origin: time.Now()}
	err := b.processes.Start(b.member)
	for err == nil && b.client.CheckLive(ctx) != nil {
		err = observer.Sleep(ctx, 10*time.Millisecond)
	}
	result.details = fmt.Sprintf("; API after %.2f", time.Since(result.origin).Seconds())
	for _, current := range scripts {
		current.conn.Store(nil)
	}
	err = errors.Join(err, b.connectPeers(ctx, scripts))
	result.details += fmt.Sprintf(", all connections after %.2f", time.Since(result.origin).Seconds())
	for _, current := range scripts {
		current.handleEvent(func() {
			copied := vote
			current.sendVotes(&copied)
		})
	}
	return result, err
}

func dropCachedPages(path string, entry fs.DirEntry, err error) error {
	if err != nil || entry.IsDir() {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), diskio.DropCachedPages(file), file.Close())
}
