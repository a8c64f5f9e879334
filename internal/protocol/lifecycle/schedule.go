package lifecycle

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// scheduleCursor derives a schedule's announcements once for each interval of one clock, because that ranks all validators.
type scheduleCursor struct {
	// The last result holds from since until before until.
	since, until time.Time
}

// takeAnnouncements returns the announcements that are current at wall, unless the last call has returned them.
func (c *scheduleCursor) takeAnnouncements(network *chain.Network, wall time.Time) []*chain.Announcement {
	if wall.IsZero() || (!wall.Before(c.since) && wall.Before(c.until)) {
		return nil
	}
	announcements, nextAt := network.ScheduledAnnouncements(wall)
	c.since = wall
	c.until = nextAt
	for index, announcement := range announcements {
		// On a clock in the far future, the times are too late for a valid announcement.
		if _, err := network.DeriveAnnouncement(announcement.Epoch); err != nil {
			return announcements[:index]
		}
	}
	return announcements
}

// followSchedule also derives the epochs of the confirmed time: a member whose clock is several epochs ahead needs the
// announcement of the ceremony that its peers run.
func (m *Machine) followSchedule() {
	network := m.config.Network
	if network.Schedule == nil {
		return
	}
	announcements := m.ownSchedule.takeAnnouncements(network, m.now.Wall)
	announcements = append(announcements, m.confirmedSchedule.takeAnnouncements(network, m.retention.confirmedWall)...)
	for _, announcement := range announcements {
		m.addRequest(Request{RequestKey: RequestKey{announcement.Epoch, ChangeAnnouncement}, Announcement: announcement})
	}
}
