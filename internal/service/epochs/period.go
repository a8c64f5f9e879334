package epochs

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const (
	// networkBucket holds the values of the network file that must not change.
	networkBucket store.Bucket = "network"
	// beaconPeriodKey maps to big-endian nanoseconds.
	beaconPeriodKey = "beacon_period"
)

// pinBeaconPeriod stores the network file's beacon_period on the first start, and refuses another one afterwards. A
// member with a shorter period than its committee's would sign a version 1 epoch's rounds before they are due.
func (m *Manager) pinBeaconPeriod() error {
	period := m.network.BeaconPeriod
	pinnedPeriod, err := m.catalog.readPinnedPeriod()
	if err != nil || pinnedPeriod == period {
		return err
	}
	// Older releases allow a change and pin nothing, so what they stored with the last epoch counts too.
	lastPeriod, err := m.catalog.readLastVersion1Period()
	if err != nil {
		return err
	}
	if expected := cmp.Or(lastPeriod, pinnedPeriod, period); period != expected {
		return fmt.Errorf("the network file has beacon_period %s, but this data directory was used with %s: restore that value, "+
			"or start with an empty data directory if it was a mistake; to change the period, announce epochs with protocol_version 2 and their own beacon_period", period, expected)
	}
	return m.writeRecords(store.Record{Bucket: networkBucket, Key: []byte(beaconPeriodKey), Value: encodeNumber(uint64(period))})
}

// readPinnedPeriod returns 0 if no period is pinned.
func (c catalog) readPinnedPeriod() (time.Duration, error) {
	value, err := c.store.Get(networkBucket, []byte(beaconPeriodKey))
	if err != nil || value == nil {
		return 0, err
	}
	return time.Duration(binary.BigEndian.Uint64(value)), nil
}

// readLastVersion1Period returns the period of the last uncancelled epoch if that has version 1, and otherwise 0.
func (c catalog) readLastVersion1Period() (time.Duration, error) {
	var last *Record
	err := c.visitDescending(nil, tagCount, func(record Record) bool {
		if !record.IsCancelled {
			last = &record
		}
		return last == nil
	})
	if err != nil || last == nil {
		return 0, err
	}
	announcement, err := c.readAnnouncement(last.Number)
	if err != nil || announcement.ProtocolVersion != chain.ProtocolVersion {
		return 0, err
	}
	return last.BeaconPeriod, nil
}
