package epochs

import (
	"cmp"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// A version 1 announcement holds no period, so a node stores its network file's with it. The committee may use another: the
// file can be wrong, and the second release let it change. So until an epoch's period is confirmed, the node compares it with
// that of the witnesses: the nodes that stored the announcement before the epoch's start, or whose period is confirmed. It
// serves no due time from when they or the network files contradict it until they agree. It never adopts their period, because they may lie.
// A node that is no witness has only guessed its period, and may have no witness among its peers. So it also waits for an attestation:
// a witness's agreement, which each node with the same guess stores and passes on.

// maxReportedPeriodCount keeps a health report below the size that earlier releases accept.
const maxReportedPeriodCount = 128

// getWitnessedPeriod returns 0 if this node is no witness.
func (r Record) getWitnessedPeriod() time.Duration {
	if r.IsAnnouncedLate && !r.IsPeriodConfirmed {
		return 0
	}
	return r.BeaconPeriod
}

func (r Record) hasUnattestedPeriod() bool { return r.getWitnessedPeriod() == 0 && !r.IsPeriodAttested }

func (e *entry) hasUnconfirmedPeriod() bool {
	return e.announcement.BeaconPeriod == 0 && !e.record.Load().IsPeriodConfirmed
}

// ListWitnessedPeriods returns the period of each of the last version 1 epochs in memory, or 0 if this node is no witness or
// its peers contradict it.
func (m *Manager) ListWitnessedPeriods() map[uint64]time.Duration {
	periods := map[uint64]time.Duration{}
	for _, entry := range m.window.listEntries() {
		if entry.announcement.BeaconPeriod != 0 || len(periods) == maxReportedPeriodCount {
			continue
		}
		record := *entry.record.Load()
		periods[record.Number] = record.getWitnessedPeriod()
		if m.judgePeriod(record, entry.announcement) == verdictContradicted {
			periods[record.Number] = 0
		}
	}
	return periods
}

// ListAttestedEpochs returns those epochs of witnessedPeriods whose period this node has guessed, and serves after an attestation.
func (m *Manager) ListAttestedEpochs(witnessedPeriods map[uint64]time.Duration) (numbers []uint64) {
	for _, entry := range m.window.listEntries() {
		record := *entry.record.Load()
		if period, isReported := witnessedPeriods[record.Number]; isReported && period == 0 && record.IsPeriodAttested &&
			record.BeaconPeriod == m.network.BeaconPeriod && m.judgePeriod(record, entry.announcement) == verdictAccepted {
			numbers = append(numbers, record.Number)
		}
	}
	return numbers
}

// findWitnessedPeriod returns the period of most members, or else of most voting peers, or 0. For a node that is no witness,
// most of the witnesses among its peers suffice too, but may be so few that isConclusive is false.
func (m *Manager) findWitnessedPeriod(record Record, announcement *chain.Announcement) (period time.Duration, isConclusive bool) {
	voters, peers := m.config.ListPeersPeriods(record.Number)
	ownPeriod := record.getWitnessedPeriod()
	members := map[chain.ValidatorID]time.Duration{}
	for _, member := range announcement.Members {
		members[member.ID] = peers[member.ID]
		if member.ID == m.config.Self {
			members[member.ID] = ownPeriod
		}
	}
	for _, periods := range []map[chain.ValidatorID]time.Duration{members, voters} {
		if period, count := findMajorityOfWitnesses(periods); count > max(1, len(periods)/2) {
			return period, true
		}
	}
	if ownPeriod == 0 {
		period, _ = findMajorityOfWitnesses(voters)
		fallback, _ := findMajorityOfWitnesses(peers)
		period = cmp.Or(period, fallback)
	}
	return period, false
}

// findMajorityOfWitnesses returns the value of most nonzero periods and its count, or zeros.
func findMajorityOfWitnesses(periods map[chain.ValidatorID]time.Duration) (time.Duration, int) {
	counts := map[time.Duration]int{}
	for _, period := range periods {
		counts[period]++
	}
	for period, count := range counts {
		if period != 0 && 2*count > len(periods)-counts[0] {
			return period, count
		}
	}
	return 0, 0
}

// periodVerdict is what the peers currently imply for a version 1 epoch's stored period.
type periodVerdict int

const (
	verdictAccepted periodVerdict = iota
	// verdictOutdated means that the network files have another period now. Either the stored one was a mistake, or the
	// network's has changed, and only witnesses know which. So this node remains one, but serves no due time.
	verdictOutdated
	verdictContradicted
	// verdictUnattested means that nothing supports or contradicts a guessed period.
	verdictUnattested
)

// CheckDueTimes is [api.ErrUnavailable] if witnesses or network files disagree with the unconfirmed period of an epoch,
// or if it still needs an attestation.
func (m *Manager) CheckDueTimes(number uint64) error {
	record, err := m.GetRecord(number)
	if err != nil {
		return err
	}
	announcement, err := m.GetAnnouncement(number)
	if err != nil || m.judgePeriod(record, announcement) == verdictAccepted {
		return err
	}
	return api.Errorf(api.ErrUnavailable, "the due times of epoch %d are unknown: it has beacon_period %s on this node, "+
		"which its peers do not confirm; if the network file is wrong, correct it and restart", record.Number, record.BeaconPeriod)
}

// HasDisputedPeriod is CheckDueTimes for an epoch in memory. It never waits for the disk.
func (m *Manager) HasDisputedPeriod(number uint64) bool {
	found := m.window.findEntry(number)
	return found != nil && m.judgePeriod(*found.record.Load(), found.announcement) != verdictAccepted
}

// judgePeriod lets an inconclusive statement of witnesses contradict a period, but outweigh no other evidence against it.
func (m *Manager) judgePeriod(record Record, announcement *chain.Announcement) periodVerdict {
	if record.IsPeriodConfirmed || announcement.BeaconPeriod != 0 {
		return verdictAccepted
	}
	switch period, isConclusive := m.findWitnessedPeriod(record, announcement); {
	case period == record.BeaconPeriod && isConclusive:
		return verdictAccepted
	case record.IsPeriodDisputed, period != record.BeaconPeriod && period != 0:
		return verdictContradicted
	}
	filePeriod := m.network.BeaconPeriod
	if state := m.getPeriodState(); state != periodConfirmed {
		if peersPeriod := m.config.FindPeersPeriod(); peersPeriod != 0 || state == periodDisputed {
			filePeriod = peersPeriod
		}
	}
	switch record.BeaconPeriod {
	case filePeriod:
		if m.needsAttestation(record) {
			return verdictUnattested
		}
		return verdictAccepted
	case m.network.BeaconPeriod:
		return verdictContradicted
	default:
		return verdictOutdated
	}
}

// needsAttestation is false for an epoch so old that its witnesses may no longer report it, which would never be served.
func (m *Manager) needsAttestation(record Record) bool {
	if !record.hasUnattestedPeriod() || m.window.findEntry(record.Number) == nil {
		return false
	}
	isAttested, isDropped := m.config.FindAttestation(record.Epoch)
	return !isAttested && !isDropped
}

// epochPeriodChecker stores the witnesses' verdicts, so that they outlast those peers and a restart. One goroutine owns it.
type epochPeriodChecker struct {
	manager *Manager
	// confirmAt is that of periodChecker for each epoch.
	confirmAt map[uint64]timing.Deadline
}

// checkPeriods returns the delay until its next call.
func (c *epochPeriodChecker) checkPeriods(now timing.Instant) (time.Duration, error) {
	m, previous := c.manager, c.confirmAt
	c.confirmAt = map[uint64]timing.Deadline{}
	for _, entry := range m.window.listEntries() {
		if !entry.hasUnconfirmedPeriod() {
			continue
		}
		record := entry.record.Load()
		period, isConclusive := m.findWitnessedPeriod(*record, entry.announcement)
		isDisputed, isConfirmed := period != record.BeaconPeriod, false
		if confirmAt := previous[record.Number]; isConclusive && !isDisputed {
			confirmAt.ArmBy(now.Monotonic + timing.RedialTime)
			c.confirmAt[record.Number] = confirmAt
			isConfirmed = confirmAt.IsDue(now.Monotonic)
		}
		if isConfirmed || (period != 0 && isDisputed != record.IsPeriodDisputed && (isDisputed || isConclusive)) {
			if err := m.storePeriodVerdict(record.Number, isConfirmed, isDisputed); err != nil {
				return 0, err
			}
		}
	}
	return periodCheckInterval, nil
}

// storeAttestations does not wait for the disk. The planner calls it after each change of an epoch, so that a node which
// has replaced its lost share has also replaced a lost witness.
func (m *Manager) storeAttestations() {
	for _, entry := range m.window.listEntries() {
		record := entry.record.Load()
		if !entry.hasUnconfirmedPeriod() || !record.hasUnattestedPeriod() {
			continue
		}
		if isAttested, _ := m.config.FindAttestation(record.Epoch); isAttested {
			m.window.updateRecord(entry, func(record *Record) { record.IsPeriodAttested = true })
			m.queue.Submit([]store.Record{record.encodeMarker(tagPeriodAttested)}, true, m.config.OnPlanChange)
		}
	}
}

func (m *Manager) storePeriodVerdict(number uint64, isConfirmed, isDisputed bool) error {
	return m.useEntry(number, nil, func(checked *entry) error {
		record := checked.record.Load()
		err := m.writeRecords(record.encodeFlag(tagPeriodConfirmed, isConfirmed), record.encodeFlag(tagPeriodDisputed, isDisputed))
		if err != nil {
			return err
		}
		m.window.updateRecord(checked, func(record *Record) {
			record.IsPeriodConfirmed = isConfirmed
			record.IsPeriodDisputed = isDisputed
		})
		return nil
	})
}
