package epochs

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// networkBucket holds the values of the network file that must not change.
	networkBucket store.Bucket = "network"
	// The keys map to big-endian nanoseconds. provisionalPeriodKey exists until peers confirm the period, and confirmedPeriodKey
	// from then on. The third release writes only beaconPeriodKey, and asks no peer.
	beaconPeriodKey      = "beacon_period"
	provisionalPeriodKey = "provisional_beacon_period"
	confirmedPeriodKey   = "confirmed_beacon_period"

	periodCheckInterval = 2 * time.Second
)

// periodState says how far this node relies on the network file's beacon_period.
type periodState int32

const (
	// periodConfirmed is pinned for good.
	periodConfirmed periodState = iota
	// periodProvisional is pinned until most peers contradict it.
	periodProvisional
	// periodDisputed is not pinned: the next start accepts another one, and applies it to the epochs that got this one.
	periodDisputed
)

func (m *Manager) getPeriodState() periodState { return periodState(m.periodState.Load()) }

// pinBeaconPeriod stores the network file's beacon_period on the first start, and refuses another one afterwards. A
// member with a shorter period than its committee's would sign a version 1 epoch's rounds before they are due.
func (m *Manager) pinBeaconPeriod() error {
	period := m.network.BeaconPeriod
	pinned, pinnedErr := m.catalog.readPeriod(beaconPeriodKey)
	provisional, provisionalErr := m.catalog.readPeriod(provisionalPeriodKey)
	confirmed, confirmedErr := m.catalog.readPeriod(confirmedPeriodKey)
	if err := cmp.Or(pinnedErr, provisionalErr, confirmedErr); err != nil {
		return err
	}
	switch {
	case pinned == period && confirmed == period:
	case pinned == period:
		m.periodState.Store(int32(periodProvisional))
	case pinned == 0 && provisional == period:
		m.periodState.Store(int32(periodDisputed))
	case pinned == 0 && provisional != 0:
		return m.replaceDisputedPeriod()
	default:
		return m.pinNewPeriod(pinned)
	}
	return nil
}

// pinNewPeriod allows for older releases, which pin nothing and apply a changed period from the next announcement on.
func (m *Manager) pinNewPeriod(pinned time.Duration) error {
	switch last, err := m.catalog.readLastVersion1Period(); {
	case err != nil:
		return err
	case last == m.network.BeaconPeriod:
		return m.storePeriodState(periodProvisional)
	case pinned != 0:
		return fmt.Errorf("the network file has beacon_period %s, but this data directory was used with %s: restore that value, "+
			"or start with an empty data directory if it was a mistake; to change the period, announce epochs with protocol_version 2 and their own beacon_period",
			m.network.BeaconPeriod, pinned)
	case last != 0:
		return m.storePeriodState(periodDisputed)
	default:
		return m.storePeriodState(periodProvisional)
	}
}

func (m *Manager) replaceDisputedPeriod() error {
	var descriptors []store.Record
	err := m.catalog.visitDescending(nil, indexPageSize, func(record Record) bool {
		if record.HasProvisionalPeriod && !record.IsPeriodConfirmed {
			record.BeaconPeriod = m.network.BeaconPeriod
			descriptors = append(descriptors, record.encodeDescriptor()...)
			descriptors = append(descriptors, record.encodeMarkerDeletion(tagPeriodDisputed), record.encodeMarkerDeletion(tagPeriodAttested))
		}
		return true
	})
	if err != nil {
		return err
	}
	return m.storePeriodState(periodProvisional, descriptors...)
}

// storePeriodState writes state atomically with records.
func (m *Manager) storePeriodState(state periodState, records ...store.Record) error {
	value := encodeNumber(uint64(m.network.BeaconPeriod))
	pin := store.Record{Bucket: networkBucket, Key: []byte(beaconPeriodKey)}
	if state != periodDisputed {
		pin.Value = value
	}
	provisional := store.Record{Bucket: networkBucket, Key: []byte(provisionalPeriodKey)}
	confirmed := store.Record{Bucket: networkBucket, Key: []byte(confirmedPeriodKey)}
	if state == periodConfirmed {
		confirmed.Value = value
	} else {
		provisional.Value = value
	}
	if err := m.writeRecords(append(records, pin, provisional, confirmed)...); err != nil {
		return err
	}
	m.periodState.Store(int32(state))
	return nil
}

// periodChecker compares an unconfirmed period with the peers'. One goroutine owns it.
type periodChecker struct {
	manager *Manager
	// confirmAt is armed while most peers agree. The first peers may all be wrong, so it leaves time for others to connect.
	confirmAt timing.Deadline
}

// checkPeriod returns the delay until its next call.
func (c *periodChecker) checkPeriod(now timing.Instant) (time.Duration, error) {
	m := c.manager
	// The announcements of a version 2 schedule contain the period, so no later start could replace it.
	if schedule := m.network.Schedule; m.getPeriodState() == periodConfirmed || (schedule != nil && schedule.ProtocolVersion == chain.ProtocolVersion2) {
		return math.MaxInt64, nil
	}
	var err error
	switch peersPeriod := m.config.FindPeersPeriod(); {
	case peersPeriod != m.network.BeaconPeriod:
		c.confirmAt.Stop()
		if peersPeriod != 0 && m.getPeriodState() != periodDisputed {
			err = m.storePeriodState(periodDisputed)
		}
	case c.confirmAt.IsDue(now.Monotonic):
		err = m.storePeriodState(periodConfirmed)
	default:
		c.confirmAt.ArmBy(now.Monotonic + timing.RedialTime)
	}
	return periodCheckInterval, err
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
	if err != nil || announcement.ProtocolVersion != chain.ProtocolVersion {
		return 0, err
	}
	return last.BeaconPeriod, nil
}
