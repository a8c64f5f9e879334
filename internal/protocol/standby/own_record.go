package standby

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// maxVersionStep tells the two sources of a higher version apart. An address change adds 1, so a copy of this directory stays
// below that distance. A takeover uses the Unix time in milliseconds.
const maxVersionStep = 1000

var (
	// ErrStandby is returned by Publish while the node is in standby.
	ErrStandby = errors.New("node is in standby: another process with its identity key is active")
	// ErrContested is returned by Publish while [Detector.IsUndecided].
	ErrContested = errors.New("node is probing a higher address record of its own identity")
)

// GetOwnRecord returns the last record that this data directory signed. It may not be synced yet. It is nil without one,
// and from a takeover until an address is proven.
func (d *Detector) GetOwnRecord() *addresstable.Entry { return d.own }

// WithholdsRecord reports whether the host must not send the own record. Until the result of the lookup is synced, that is a
// placeholder for the node's API, with a version from 1 so that any published record replaces it.
func (d *Detector) WithholdsRecord() bool { return d.history.Synced.Origin == OriginUnknown }

// CanPublish is false in standby, and while the own record is contested.
func (d *Detector) CanPublish() bool { return d.state == stateLookup || d.state == stateActive }

// IsUndecided reports whether this process is about to become active or to enter standby, so that Publish should be retried.
func (d *Detector) IsUndecided() bool { return !d.CanPublish() && d.state != stateStandby }

// Publish is PublishOnce for addresses that the operator has chosen. A takeover signs them again.
func (d *Detector) Publish(now timing.Instant, addresses []string) error {
	err := d.PublishOnce(now, addresses)
	if err == nil {
		d.addresses = addresses
	}
	return err
}

// PublishOnce makes the normalized addresses the node's own. It signs a record only if they differ from the last one's.
// The version comes from the clock only in a first record, so a replaced machine does not supersede its replacement.
func (d *Detector) PublishOnce(now timing.Instant, addresses []string) error {
	switch {
	case d.IsUndecided():
		return ErrContested
	case d.IsStandby():
		return ErrStandby
	case d.own != nil && slices.Equal(d.own.Addresses, addresses):
		return nil
	case d.getVersion() == 0 && d.state == stateActive:
		return d.signRecord(addresses, computeClockVersion(now.Wall))
	}
	return d.signRecord(addresses, d.history.Latest.ClaimedVersion)
}

func (d *Detector) getVersion() uint64 {
	return max(d.own.Stamp().Version, d.history.Latest.ClaimedVersion)
}

func (d *Detector) isContested() bool {
	highest := d.config.Host.GetHighestRecord()
	return highest != nil && highest.Supersedes(d.own) && highest.Version >= d.history.Latest.ClaimedVersion
}

func (d *Detector) computeNextVersion(minVersion uint64) uint64 {
	return max(d.own.Stamp().Version+1, d.config.Host.GetHighestRecord().Stamp().Version+1, d.history.Latest.FirstVersion, minVersion)
}

func (d *Detector) signRecord(addresses []string, minVersion uint64) error {
	version := d.computeNextVersion(minVersion)
	if version > addresstable.MaxVersion {
		return fmt.Errorf("own address record has the maximum version %d: register a new identity key", uint64(addresstable.MaxVersion))
	}
	d.own = d.config.Rules.Sign(d.config.Key, version, addresses)
	d.config.Host.StoreOwnRecord(d.own)
	return nil
}

// supersedeRecord signs even if the highest record lists the same addresses: the new record is what makes another process
// look for this one. A node that finds its addresses itself signs when it has proven one.
func (d *Detector) supersedeRecord(version uint64) {
	if len(d.addresses) > 0 {
		_ = d.signRecord(d.addresses, version) // above the maximum version, the next change of the addresses reports the error
		return
	}
	d.own = nil
	d.config.Host.DeleteOwnRecord()
}

// findReplacementTime returns when the directory with version became the active one, which may be long before this process
// learns of it. A copy of this directory has no such time.
func (d *Detector) findReplacementTime(now time.Time, version uint64) time.Time {
	if version <= d.getVersion()+maxVersionStep {
		return now
	}
	return selectEarlier(time.UnixMilli(int64(version)), now)
}

// computeClockVersion returns the Unix milliseconds, capped so that a wrong clock cannot use up the versions.
func computeClockVersion(wall time.Time) uint64 {
	return uint64(min(max(wall.UnixMilli(), 0), addresstable.MaxVersion/2))
}
