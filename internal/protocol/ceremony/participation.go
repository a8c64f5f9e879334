package ceremony

import (
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// memberBitmap is a set of members. Bit i%8 of byte i/8 stands for share index i+1.
type memberBitmap []byte

func (b *memberBitmap) add(member int) {
	index := member - 1
	*b = append(*b, make([]byte, max(0, index/8+1-len(*b)))...)
	(*b)[index/8] |= 1 << (index % 8)
}

func (b *memberBitmap) contains(member int) bool {
	index := member - 1
	return index/8 < len(*b) && (*b)[index/8]&(1<<(index%8)) != 0
}

// selectParticipants returns the summary's bitmap of the authors of a kind, or nil if it keeps none.
func selectParticipants(summary *wire.StoredSummary, kind Kind) *memberBitmap {
	switch kind {
	case KindDealing:
		return (*memberBitmap)(&summary.Dealt)
	case KindReport:
		return (*memberBitmap)(&summary.Reported)
	case KindConfirmation:
		return (*memberBitmap)(&summary.Confirmed)
	case KindAbort:
		return (*memberBitmap)(&summary.Aborted)
	default:
		return nil
	}
}

// addParticipant records a message's author in the summary.
func (o *outcome) addParticipant(message *Message) {
	if bitmap := selectParticipants(o.summary, message.Kind); bitmap != nil && !bitmap.contains(message.Author) {
		bitmap.add(message.Author)
		o.hasNewParticipants = true
	}
}

func (o *outcome) hasParticipant(kind Kind, member int) bool {
	return selectParticipants(o.summary, kind).contains(member)
}

// recordPresentMembers stores, once, who was present when the ceremony ended without a key. A process that has just
// started or resumed first takes the time to connect.
func (c *Ceremony) recordPresentMembers() {
	present, state := (*memberBitmap)(&c.outcome.summary.PresentAtEnd), c.State()
	hasEnded := state == api.StateFailed || (state == api.StateTimedOut && c.guard.isExpired())
	isConnected := c.clock.Monotonic >= c.clock.stableSince+timing.RedialTime ||
		c.clock.ConvertToWall(c.clock.stableSince).Before(c.committee.announcement.CeremonyStart)
	switch {
	case hasEnded && isConnected && *present == nil:
		for _, member := range c.committee.selectMembers(c.peers.isResponsive) {
			present.add(member)
		}
		c.outcome.isDirty = true
	case !hasEnded && *present != nil:
		*present = nil
		c.outcome.isDirty = true
	}
}

func (c *Ceremony) listPresentMembers() []chain.ValidatorID {
	present := memberBitmap(c.outcome.summary.PresentAtEnd)
	return listIDs(c.committee, c.committee.selectMembers(present.contains))
}
