package gossipsim

import (
	"errors"
	"fmt"
	"slices"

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
	wasStandby       bool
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
		if record.Bucket == gossipservice.RightBucket || record.Bucket == gossipservice.RightTimeBucket || record.Bucket == gossipservice.CandidateBucket {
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
	return errors.Join(c.checkVisibleRecords(), c.checkStandby())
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

func (c *checker) checkStandby() error {
	host, isStandby := c.process.host, c.process.Standby()
	if isStandby == c.wasStandby {
		return nil
	}
	if c.wasStandby = isStandby; !isStandby {
		host.world.Counters["standby left"]++
		return nil
	}
	host.world.Counters["standby entered"]++
	if !slices.ContainsFunc(host.world.Hosts, func(other *Host) bool {
		return other != host && other.Validator == host.Validator && (other.IsRunning() || other.stoppedAt.After(c.process.startedAt))
	}) {
		return errors.New("proven standby: entered standby although no other instance ran during this process")
	}
	return nil
}

// checkInitialStandby requires standby exactly if the disk holds a higher record of the validator than it signed. The exception
// is a directory that took over from that record and has yet to prove an address, unless its last process was in standby.
// A directory without an own record must also stand by if its stored right shows that it has yielded.
func (c *checker) checkInitialStandby(stored []*addresstable.Entry, own *addresstable.Entry, right *standby.StoredRight) error {
	host := c.process.host
	isSearching := own == nil && host.Advertise.AutoPort != 0 && right != nil && !host.hasStoppedInStandby
	expected := slices.ContainsFunc(stored, func(entry *addresstable.Entry) bool {
		return entry.Validator == host.ID() && entry.Supersedes(own) && (!isSearching || entry.Version > right.ReplacedVersion)
	})
	expected = expected || (own == nil && right != nil && right.State == standby.RightMissing && right.Since.IsZero())
	if c.wasStandby = c.process.Standby(); c.wasStandby != expected {
		return fmt.Errorf("initial standby: standby is %t at the start, expected %t", c.wasStandby, expected)
	}
	return nil
}
