package epochs

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// networkBucket holds the values of the network file that must not change.
const networkBucket store.Bucket = "network"

// The keys map to big-endian nanoseconds.
const (
	beaconPeriodKey = "beacon_period"
	// The fourth release writes only provisionalPeriodKey while its peers dispute the period.
	provisionalPeriodKey = "provisional_beacon_period"
)

// pinBeaconPeriod stores the network file's beacon_period on the first start, and refuses another one afterwards. A
// member with a shorter period than its committee's would sign a version 1 epoch's rounds before they are due.
func (c catalog) pinBeaconPeriod(period time.Duration) error {
	pinned, pinnedErr := c.readPeriod(beaconPeriodKey)
	disputed, disputedErr := c.readPeriod(provisionalPeriodKey)
	if err := cmp.Or(pinnedErr, disputedErr); err != nil || pinned == period {
		return err
	}
	if pinned != 0 {
		return fmt.Errorf("the network file has beacon_period %s, but this data directory was used with %s: restore that value, "+
			"or start with an empty data directory if it was a mistake; to change the period, announce epochs with protocol_version 2 and their own beacon_period",
			period, pinned)
	}
	pin := store.Record{Bucket: networkBucket, Key: []byte(beaconPeriodKey), Value: encodeNumber(uint64(period))}
	if disputed != 0 {
		descriptors, err := c.replaceDisputedPeriod(period)
		if err != nil {
			return err
		}
		return c.store.Write(append(descriptors, pin)...)
	}
	// The second release pins nothing, and lets the period change. A new value may be a mistake until an epoch has used it.
	if last, err := c.readLastVersion1Period(); err != nil || (last != 0 && last != period) {
		return err
	}
	return c.store.Write(pin)
}

// replaceDisputedPeriod returns the records that give period to the epochs whose stored one the fourth release never confirmed.
func (c catalog) replaceDisputedPeriod(period time.Duration) (descriptors []store.Record, err error) {
	hasMarker := map[string]bool{}
	err = c.store.Scan(indexBucket, nil, func(key, _ []byte) error {
		hasMarker[string(key)] = true
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = c.visitDescending(nil, indexPageSize, func(record Record) bool {
		if hasMarker[string(encodeMarker(record, tagProvisionalPeriod).Key)] && !hasMarker[string(encodeMarker(record, tagPeriodConfirmed).Key)] {
			record.BeaconPeriod = period
			descriptors = append(descriptors, encodeDescriptor(record)...)
		}
		return true
	})
	return descriptors, err
}

// readPeriod returns 0 if key has no value.
func (c catalog) readPeriod(key string) (time.Duration, error) {
	value, err := c.store.Get(networkBucket, []byte(key))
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
	if err != nil || announcement.BeaconPeriod != 0 {
		return 0, err
	}
	return last.BeaconPeriod, nil
}
