package lifecycle

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// ConnectionRequestInterval is the time between two requests for connections to the members of a retired epoch.
	ConnectionRequestInterval = 10 * time.Second
	// MaxOutcomeRequestInterval bounds that time for an epoch without a certificate, which may never get one.
	MaxOutcomeRequestInterval = 10 * time.Minute
	// redialLeadTime is how long before ceremony_start the disconnected members are dialed once more.
	redialLeadTime = 2 * time.Second
)

// Committees lists the announcements behind each field of MemberSets. Merging their members takes milliseconds, so the caller does that.
type Committees struct {
	current, meshPeers, former, retained, shareSources []*chain.Announcement
}

// MemberSets lists the members of a node's epochs, each in ascending order.
type MemberSets struct {
	// Current holds the members of all epochs with a mesh, and MeshPeers those that share one with this node.
	Current, MeshPeers []chain.ValidatorID
	// Former holds this node's fellow members of retired epochs, who may return for a share or for unsigned rounds.
	// It is empty in standby, like MeshPeers.
	Former []chain.ValidatorID
	// Retained holds the members of all retained epochs, and ShareSources the fellow members of the retired ones whose share
	// this node is obtaining.
	Retained, ShareSources []chain.ValidatorID
}

// BuildMemberSets returns the member sets of the node self.
func (c *Committees) BuildMemberSets(self chain.ValidatorID) MemberSets {
	return MemberSets{
		Current: listMembers(c.current), Retained: listMembers(c.retained),
		MeshPeers: ListPeers(c.meshPeers, self), Former: ListPeers(c.former, self), ShareSources: ListPeers(c.shareSources, self),
	}
}

func (c *Committees) equals(other *Committees) bool {
	return slices.EqualFunc(c.listFields(), other.listFields(), slices.Equal)
}

func (c *Committees) listFields() [][]*chain.Announcement {
	return [][]*chain.Announcement{c.current, c.meshPeers, c.former, c.retained, c.shareSources}
}

func listMembers(committees []*chain.Announcement) []chain.ValidatorID {
	var ids []chain.ValidatorID
	for _, announcement := range committees {
		for _, member := range announcement.Members {
			ids = append(ids, member.ID)
		}
	}
	return addresstable.NewRegistry(ids)
}

// ListPeers returns the members of committees in ascending order, without duplicates and without self.
func ListPeers(committees []*chain.Announcement, self chain.ValidatorID) []chain.ValidatorID {
	return slices.DeleteFunc(listMembers(committees), func(id chain.ValidatorID) bool { return id == self })
}

// GetCommittees returns the committees of the current plan, also before HandleRun.
func (m *Machine) GetCommittees() *Committees {
	committees := &Committees{}
	for _, e := range m.window.entries {
		if !e.role.KeepsRounds {
			continue
		}
		committees.retained = append(committees.retained, e.announcement)
		if e.role.HasMesh {
			committees.current = append(committees.current, e.announcement)
		}
		switch {
		case !e.isMember() || m.isStandby || e.record.IsCancelled:
		case e.role.HasMesh:
			committees.meshPeers = append(committees.meshPeers, e.announcement)
		default:
			committees.former = append(committees.former, e.announcement)
		}
		if e.dialing.purpose == purposeShare {
			committees.shareSources = append(committees.shareSources, e.announcement)
		}
	}
	return committees
}

// dialPurpose is the reason to connect to the members of a retired epoch.
type dialPurpose int

const (
	purposeNone dialPurpose = iota
	// purposeShare obtains this member's share, or reveals another's.
	purposeShare
	// purposeOutcome lets confirmations or aborts meet, which may form a certificate.
	purposeOutcome
)

// dialing schedules one retired epoch's short-lived connections.
type dialing struct {
	purpose      dialPurpose
	requestCount int
	// dueAt is a monotonic time.
	dueAt time.Duration
}

// takeRequest reports whether a request for purpose is due at now, and then schedules the next.
func (d *dialing) takeRequest(purpose dialPurpose, now time.Duration) bool {
	if purpose != d.purpose {
		*d = dialing{purpose: purpose, dueAt: now}
		if purpose == purposeOutcome {
			// A replaying chain node sends the certificate just after the announcement.
			d.dueAt += ConnectionRequestInterval
		}
	}
	if purpose == purposeNone || now < d.dueAt {
		return false
	}
	d.requestCount++
	d.dueAt = now + ConnectionRequestInterval
	if purpose == purposeOutcome {
		d.dueAt = now + timing.ComputeBackoff(ConnectionRequestInterval, MaxOutcomeRequestInterval, d.requestCount)
	}
	return true
}

func (m *Machine) selectDialPurpose(e *entry) dialPurpose {
	switch {
	case m.isStandby || !m.isRetainedMember(e):
		return purposeNone
	case e.needsMembers():
		return purposeShare
	case e.record.Outcome == "":
		return purposeOutcome
	default:
		return purposeNone
	}
}

// isRedialDue reports whether one of the two moments has just passed at which a long backoff would decide the outcome: the
// start of the ceremony, which leaves disconnected members out, and its deadline, after which this member may abort.
func (e *entry) isRedialDue(previous, now time.Time) bool {
	if !e.role.HasMesh || !e.isMember() || e.record.Outcome != "" {
		return false
	}
	hasJustPassed := func(moment time.Time) bool { return moment.After(previous) && !moment.After(now) }
	return hasJustPassed(e.record.CeremonyStart.Add(-redialLeadTime)) || hasJustPassed(e.record.CeremonyDeadline)
}

func (m *Machine) advanceConnections(previousWall time.Time) {
	for _, e := range m.window.entries {
		if e.dialing.takeRequest(m.selectDialPurpose(e), m.now.Monotonic) {
			m.output.Requested = append(m.output.Requested, e.announcement)
		}
		if e.isRedialDue(previousWall, m.now.Wall) {
			m.output.Redialed = append(m.output.Redialed, e.announcement)
		}
	}
	if committees := m.GetCommittees(); m.committees == nil || !committees.equals(m.committees) {
		m.committees = committees
		m.output.Committees = committees
	}
}
