package gossipsim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// checker tests the safety properties of one process. It compares versions itself, so that it does not share the
// ordering code under test.
type checker struct {
	process          *process
	synced, verified map[addresstable.Stamp]bool
	receivedVersions map[chain.ValidatorID]uint64
	// role is the last one that the checker has seen.
	role role
}

func newChecker(p *process, stored []*addresstable.Entry) *checker {
	c := &checker{process: p, synced: map[addresstable.Stamp]bool{}, verified: map[addresstable.Stamp]bool{}, receivedVersions: map[chain.ValidatorID]uint64{}}
	if p.host.shownVersions == nil {
		p.host.shownVersions = map[chain.ValidatorID]uint64{}
	}
	c.recordSynced(stored)
	return c
}

func (c *checker) recordSynced(entries []*addresstable.Entry) {
	for _, entry := range entries {
		c.synced[entry.Stamp()] = true
	}
}

func (c *checker) checkVerification(entry *addresstable.Entry) error {
	if c.verified[entry.Stamp()] {
		return fmt.Errorf("verified once: version %d of %s was verified twice", entry.Version, entry.Validator.Short())
	}
	c.verified[entry.Stamp()] = true
	return nil
}

// recordSyncedValues decodes what the runtime has written, so that it does not trust the runtime's reports.
func (c *checker) recordSyncedValues(records []store.Record) error {
	for _, record := range records {
		if record.Bucket == gossipservice.HistoryBucket {
			continue
		}
		var segment wire.GossipSegment
		unmarshalErr := proto.Unmarshal(record.Value, &segment)
		entries, err := gossip.DecodeRecords(segment.Records)
		if err = errors.Join(unmarshalErr, err); err != nil {
			return err
		}
		c.recordSynced(entries)
	}
	return nil
}

func (c *checker) checkState() error {
	if count := len(c.process.endpoints); count > gossip.MaxLinkCount {
		return fmt.Errorf("bounded links: %d links are open, limit %d", count, gossip.MaxLinkCount)
	}
	return errors.Join(c.checkVisibleRecords(), c.checkRole())
}

func (c *checker) checkVisibleRecords() error {
	shown, entries := c.process.host.shownVersions, c.process.ListRecords()
	for _, entry := range entries {
		switch id := entry.Validator; {
		case entry.Version < shown[id]:
			return fmt.Errorf("G7 monotonic: shows version %d of %s after version %d", entry.Version, id.Short(), shown[id])
		case !c.synced[entry.Stamp()]:
			return fmt.Errorf("G7 durable: shows version %d of %s, which is not synced", entry.Version, id.Short())
		case entry.Version > shown[id]:
			shown[id] = entry.Version
		}
	}
	if len(entries) < len(shown) {
		return fmt.Errorf("G7 monotonic: shows records of %d validators after %d", len(entries), len(shown))
	}
	return nil
}

func (c *checker) checkReceivedRecord(entry *addresstable.Entry) error {
	if previous := c.receivedVersions[entry.Validator]; entry.Version < previous {
		return fmt.Errorf("G7 monotonic: accepted version %d of %s after version %d", entry.Version, entry.Validator.Short(), previous)
	}
	if !c.verified[entry.Stamp()] && !c.synced[entry.Stamp()] {
		return fmt.Errorf("authentic records: accepted version %d of %s, which is neither verified nor its own synced record", entry.Version, entry.Validator.Short())
	}
	c.receivedVersions[entry.Validator] = entry.Version
	return nil
}

func (c *checker) checkSentMessage(message *gossip.Message) error {
	for _, entry := range slices.Concat(message.Pushed, message.Fetched) {
		if !c.verified[entry.Stamp()] && !c.synced[entry.Stamp()] {
			return fmt.Errorf("sync before send: sent own version %d, which is not synced", entry.Version)
		}
	}
	return nil
}

// role is what a process shows of its standby and its tenure.
type role uint8

const (
	// roleUndecided is outside standby, and would not vote in a later ceremony.
	roleUndecided role = iota
	roleVoter
	roleStandby
)

// farFuture is after the time of every clock in a simulation.
var farFuture = time.Date(3000, 1, 1, 0, 0, 0, 0, time.UTC)

func (p *process) getRole() role {
	switch {
	case p.Standby():
		return roleStandby
	case p.GetTenure(farFuture) == standby.TenureActive:
		return roleVoter
	}
	return roleUndecided
}

func (c *checker) checkRole() error {
	p, previous := c.process, c.role
	host, w := p.host, p.host.world
	if c.role = p.getRole(); c.role != roleStandby {
		host.lastActiveAt = w.Now()
	}
	if c.role == previous {
		return nil
	}
	if previous == roleStandby {
		w.Counters["standby left"]++
	}
	switch c.role {
	case roleVoter:
		p.isNewDirectory = false
		history, _, err := gossipservice.LoadHistory(diskScanner(host.Disk.Snapshot()), w.Now(), false)
		if err != nil || history.GetTenure(farFuture) != standby.TenureActive {
			return errors.Join(err, errors.New("durable tenure: may vote, but the disk does not say so"))
		}
	case roleStandby:
		if p.isNewDirectory {
			p.isNewDirectory = false
			return nil // it waits for the probes of its predecessor
		}
		w.Counters["standby entered"]++
		if !slices.ContainsFunc(w.Hosts, func(other *Host) bool {
			return other != host && other.Validator == host.Validator && other.wasActiveSince(p.startedAt)
		}) {
			return errors.New("undisturbed: entered standby although no other instance was active during this process")
		}
	case roleUndecided:
	}
	return nil
}

func (h *Host) wasActiveSince(start time.Time) bool {
	return (h.IsRunning() && !h.IsStandby()) || !h.lastActiveAt.Before(start)
}

// checkInitialRole requires that a restart changes neither standby nor the tenure.
func (c *checker) checkInitialRole() error {
	c.role = c.process.getRole()
	if expected := c.process.host.stoppedRole; expected != roleUndecided && c.role != expected {
		return fmt.Errorf("durable role: the role is %d at the start, expected %d", c.role, expected)
	}
	return nil
}
