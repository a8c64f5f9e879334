package gossipsim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
)

// checker tests the safety properties of one process. It compares versions itself, so that it does not share the
// ordering code under test.
type checker struct {
	process          *process
	synced, verified map[*addresstable.Entry]bool
	receivedVersions map[chain.ValidatorID]uint64
	wasStandby       bool
}

func newChecker(p *process, stored []*addresstable.Entry) *checker {
	c := &checker{process: p, synced: map[*addresstable.Entry]bool{}, verified: map[*addresstable.Entry]bool{}, receivedVersions: map[chain.ValidatorID]uint64{}}
	if p.host.shownVersions == nil {
		p.host.shownVersions = map[chain.ValidatorID]uint64{}
	}
	c.recordSynced(stored)
	return c
}

func (c *checker) recordSynced(entries []*addresstable.Entry) {
	for _, entry := range entries {
		c.synced[entry] = true
	}
}

func (c *checker) checkVerification(entry *addresstable.Entry) error {
	if c.verified[entry] {
		return fmt.Errorf("verified once: version %d of %s was verified twice", entry.Version, entry.Validator.Short())
	}
	c.verified[entry] = true
	return nil
}

func (c *checker) checkStep(output *gossip.Output) error {
	if count := len(c.process.endpoints) - len(output.ClosedLinks); count > gossip.MaxLinkCount {
		return fmt.Errorf("bounded links: %d links are open, limit %d", count, gossip.MaxLinkCount)
	}
	for _, task := range output.CertificateTasks {
		if _, isAnnounced := c.process.host.Outcomes[task.Epoch]; !isAnnounced {
			return fmt.Errorf("announced certificates: epoch %d is not announced", task.Epoch)
		}
	}
	return errors.Join(c.checkVisibleRecords(), c.checkReceivedRecords(output), c.checkSentRecords(output), c.checkStandby())
}

func (c *checker) checkVisibleRecords() error {
	host := c.process.host
	for _, id := range host.world.IDs {
		entry := c.process.machine.Durable().Get(id)
		switch version := entry.Stamp().Version; {
		case version < host.shownVersions[id]:
			return fmt.Errorf("G7 monotonic: shows version %d of %s after version %d", version, id.Short(), host.shownVersions[id])
		case entry != nil && !c.synced[entry]:
			return fmt.Errorf("G7 durable: shows version %d of %s, which is not synced", version, id.Short())
		case version > host.shownVersions[id]:
			host.shownVersions[id] = version
		}
	}
	return nil
}

func (c *checker) checkReceivedRecords(output *gossip.Output) error {
	for _, entry := range output.Received {
		if previous := c.receivedVersions[entry.Validator]; entry.Version < previous {
			return fmt.Errorf("G7 monotonic: accepted version %d of %s after version %d", entry.Version, entry.Validator.Short(), previous)
		}
		if err := c.process.host.world.verified[entry]; err != nil || (!c.verified[entry] && !c.synced[entry]) {
			return fmt.Errorf("authentic records: accepted version %d of %s, which is neither verified nor its own synced record", entry.Version, entry.Validator.Short())
		}
		c.receivedVersions[entry.Validator] = entry.Version
	}
	return nil
}

func (c *checker) checkSentRecords(output *gossip.Output) error {
	for _, envelope := range output.Messages {
		for _, entry := range slices.Concat(envelope.Message.Pushed, envelope.Message.Fetched) {
			if !c.verified[entry] && !c.synced[entry] {
				return fmt.Errorf("sync before send: sent own version %d, which is not synced", entry.Version)
			}
		}
	}
	return nil
}

func (c *checker) checkStandby() error {
	host, isStandby := c.process.host, c.process.machine.IsStandby()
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
