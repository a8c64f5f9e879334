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

// restartMoment is the value of the flag -restart, or empty.
type restartMoment string

const (
	restartBeforeDealing restartMoment = "dealing"
	// restartAtVote leaves all dealings on the member's disk.
	restartAtVote restartMoment = "vote"
)

func (m *restartMoment) String() string { return string(*m) }

func (m *restartMoment) Set(text string) error {
	*m = restartMoment(text)
	if *m != restartBeforeDealing && *m != restartAtVote {
		return fmt.Errorf("expected %q or %q", restartBeforeDealing, restartAtVote)
	}
	return nil
}

// withholdFirstVote keeps the peers from copying the member's first prevote, and passes it to withheld once.
func withholdFirstVote(withheld chan<- ceremony.Message) func(ceremony.Message) bool {
	var once sync.Once
	return func(vote ceremony.Message) bool {
		if vote.Kind != ceremony.KindPrevote || vote.Stage != ceremony.StageDealings || vote.View != 0 {
			return true
		}
		once.Do(func() { withheld <- vote })
		return false
	}
}

// restartMember kills the member at the moment of plan. All peers then dial it at once, and vote if it has voted.
func (b *benchmark) restartMember(ctx context.Context, scripts []*script, plan epochPlan) (cost, error) {
	const outage = time.Second
	var beforeStart <-chan time.Time
	if plan.restart == restartBeforeDealing {
		beforeStart = time.After(time.Until(scripts[0].start) - outage/2)
	}
	var votes []ceremony.Message
	select {
	case vote := <-plan.withheld:
		votes = append(votes, vote)
	case <-beforeStart:
	case <-ctx.Done():
		return cost{}, ctx.Err()
	}
	b.processes.Kill(b.member)
	if err := errors.Join(filepath.WalkDir(b.processes.DataPath(b.member), dropCachedPages), observer.Sleep(ctx, outage)); err != nil {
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
	err = errors.Join(err, b.connectPeers(ctx, scripts, len(scripts)))
	result.details += fmt.Sprintf(", all connections after %.2f", time.Since(result.origin).Seconds())
	for _, current := range scripts {
		for _, vote := range votes {
			current.handleEvent(func() { current.sendVotes(&vote) })
		}
	}
	return result, err
}

// deliveryLog holds the times at which peers have received the member's dealing.
type deliveryLog struct {
	mutex sync.Mutex
	times []time.Time
}

func (l *deliveryLog) recordDelivery() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.times = append(l.times, time.Now())
}

// describe names the first copies, from which real peers would spread the dealing.
func (l *deliveryLog) describe(origin time.Time) (text string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, count := range []int{1, 8} {
		if len(l.times) >= count {
			text += fmt.Sprintf(", copy %d of its dealing after %.2f", count, l.times[count-1].Sub(origin).Seconds())
		}
	}
	return text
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
