package gossip

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

var (
	// ErrInvalidAddress is wrapped by the error for addresses that cannot be published.
	ErrInvalidAddress = addresstable.ErrInvalidAddress
	// ErrStandby is returned by Publish while the node is in standby.
	ErrStandby = errors.New("node is in standby: another process with its identity key holds a higher address record")
)

// identityState decides between this process and other holders of its key.
type identityState struct {
	// addresses differs from advertise, the configured list, after Publish.
	advertise, addresses []string
	// own is the last record that this data directory signed or adopted. A higher record in the table is contested.
	own       *addresstable.Entry
	isStandby bool

	contestRound, reachabilityRound *probeRound
	nextContestAt, nextOutbidAt     time.Time
	failedRoundCount                int
	outbidCount                     int
	timer                           timer
}

// initIdentity signs a record if the addresses changed. A contested record on disk is probed first: otherwise a
// replaced machine would outbid its replacement at its second reboot.
func (m *Machine) initIdentity(addresses []string, stored OwnState) error {
	m.identity = identityState{advertise: addresses, addresses: addresses, own: stored.Record, nextContestAt: m.now}
	if m.isContested() {
		m.identity.timer.armBy(m.now)
		return nil
	}
	if slices.Equal(addresses, stored.Advertise) {
		// This is a reboot and not a move. If it reverts a Publish, a version from the clock would outbid a replacement.
		return m.claimAddresses(addresses, 0)
	}
	return m.claimAddresses(addresses, m.getClockVersion())
}

// IsStandby reports whether another process of this validator holds a higher record.
func (m *Machine) IsStandby() bool { return m.identity.isStandby }

// Publish makes addresses the node's own. It signs a record only if they differ from those of the highest known one.
// The returned record is synced once [Machine.Durable] holds it or a higher one.
func (m *Machine) Publish(now time.Time, addresses []string) (*addresstable.Entry, Output, error) {
	m.now = now
	normalized, err := addresstable.NormalizeAddresses(addresses, m.rules.AllowPrivateAddresses)
	if err == nil && m.identity.isStandby {
		err = ErrStandby
	}
	if err == nil {
		err = m.claimAddresses(normalized, m.getClockVersion())
	}
	return m.identity.own, m.finishEvent(), err
}

func (m *Machine) isContested() bool {
	highest := m.getHighestRecord(m.self)
	return highest != nil && highest.Supersedes(m.identity.own)
}

// getClockVersion returns the Unix milliseconds, capped so that a wrong clock cannot use up the versions.
func (m *Machine) getClockVersion() uint64 {
	return uint64(min(max(m.now.UnixMilli(), 0), addresstable.MaxVersion/2))
}

// claimAddresses adopts the highest record of this validator if it lists addresses, and signs a higher one otherwise.
func (m *Machine) claimAddresses(addresses []string, minVersion uint64) error {
	record := m.identity.own
	if m.isContested() {
		record = m.getHighestRecord(m.self)
	}
	if record == nil || !slices.Equal(record.Addresses, addresses) {
		version := max(record.Stamp().Version+1, minVersion)
		if version > addresstable.MaxVersion {
			return fmt.Errorf("own address record has the maximum version %d: register a new identity key", record.Version)
		}
		record = m.rules.Sign(m.key, version, addresses)
	}
	m.identity.addresses, m.identity.contestRound = addresses, nil
	if record != m.identity.own {
		m.identity.own, m.commits.stagedOwn = record, &OwnState{Record: record, Advertise: m.identity.advertise}
		m.stageRecord(record)
	}
	return nil
}

// advanceProbeRounds concludes finished probe rounds, and starts one if the own record is contested.
func (m *Machine) advanceProbeRounds() {
	s := &m.identity
	if round := s.reachabilityRound; round != nil && round.isFinished(m.now) {
		s.reachabilityRound = nil
		m.output.Reachability = &Reachability{AskedCount: round.replyCount + len(round.pendingLinks), ReachedCount: round.reachedCount}
	}
	if round := s.contestRound; round != nil && (round.hasFoundDuplicate || round.isFinished(m.now)) {
		s.contestRound = nil
		m.concludeContest(round)
	}
	if s.contestRound == nil && m.isContested() {
		if m.now.Before(s.nextContestAt) {
			s.timer.armBy(s.nextContestAt)
		} else {
			contested := m.getHighestRecord(m.self)
			s.contestRound = m.startProbeRound(contested)
			s.contestRound.isDirectPending = true
			m.output.Probes = append(m.output.Probes, Probe{Dial: Dial{Peer: m.self, Addresses: contested.Addresses}, Challenge: s.contestRound.challenge})
		}
	}
	for _, round := range m.listProbeRounds() {
		s.timer.armBy(round.deadline)
	}
}

func (m *Machine) concludeContest(round *probeRound) {
	s := &m.identity
	if !round.hasFoundDuplicate && m.getHighestRecord(m.self).Supersedes(round.record) {
		return // the round probed outdated addresses
	}
	s.nextContestAt = m.drawDeadline(standbyProbeInterval)
	if round.hasFoundDuplicate {
		s.isStandby, s.failedRoundCount = true, 0
		return
	}
	if round.replyCount == 0 {
		return // an isolated node cannot tell whether the other instance stopped
	}
	if s.failedRoundCount++; m.now.Before(s.nextOutbidAt) || (s.isStandby && s.failedRoundCount < standbyFailedRoundLimit) {
		return
	}
	if m.now.Sub(s.nextOutbidAt) > 2*maxOutbidBackoff {
		s.outbidCount = 0
	}
	s.nextOutbidAt = m.drawDeadline(computeBackoff(initialOutbidBackoff, maxOutbidBackoff, s.outbidCount))
	s.isStandby, s.failedRoundCount, s.nextContestAt = false, 0, m.now
	s.outbidCount++
	// The only error is a record with the maximum version, which stays contested; Publish reports it to the operator.
	_ = m.claimAddresses(s.addresses, m.getClockVersion())
}
