package epochs

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// Current is replaced by GetSnapshot.
func (m *Manager) Current() (active *chain.Announcement, announced []*chain.Announcement) {
	plan := m.GetSnapshot().ComputePlan(m.readClock().Wall)
	if planned, found := plan.FindActive(); found {
		active, _ = m.GetAnnouncement(planned.Number)
	}
	for _, planned := range plan.ListAnnounced() {
		announcement, _ := m.GetAnnouncement(planned.Number)
		announced = append(announced, announcement)
	}
	return active, announced
}

// EpochNumbers is replaced by GetSnapshot.
func (m *Manager) EpochNumbers() (numbers []uint64) {
	for _, epoch := range m.GetSnapshot().Epochs {
		numbers = append(numbers, epoch.Number)
	}
	slices.Sort(numbers)
	return numbers
}

// EpochEnd is replaced by GetSnapshot.
func (m *Manager) EpochEnd(number uint64) (time.Time, bool) {
	planned, _ := m.GetSnapshot().ComputePlan(m.readClock().Wall).FindEpoch(number)
	return planned.End, !planned.End.IsZero()
}

// Announcement is replaced by GetAnnouncement.
func (m *Manager) Announcement(number uint64) (*chain.Announcement, error) {
	return m.GetAnnouncement(number)
}

// Certificate is replaced by GetCertificate.
func (m *Manager) Certificate(number uint64) (*chain.Certificate, error) {
	return m.GetCertificate(number)
}

// SigningKey is replaced by GetSigningKey.
func (m *Manager) SigningKey(number uint64) (SigningKey, error) { return m.GetSigningKey(number) }

// Outcomes is replaced by GetOutcomes.
func (m *Manager) Outcomes() map[uint64]chain.Outcome { return m.GetOutcomes() }
