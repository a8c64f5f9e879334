package lifecycle

import (
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// share holds the reasons to obtain the share of a superseded epoch. A late share costs one burn per dealing, and a node that
// replays its chain would pay that for every retained epoch. So from protocol version 2 on, such a share is deferred without a reason.
type share struct {
	// hasTakenPart means that this process dealt before it knew the outcome.
	hasTakenPart bool
	// isRequested means that a client has asked for a signature.
	isRequested bool
	// isOverdue is the last value of Readings.OverdueEpochs.
	isOverdue bool
}

func (e *entry) isShareDeferred() bool {
	isDeferrable := e.announcement.ProtocolVersion >= chain.ProtocolVersion2 && e.result.NeedsShare
	hasEnded := e.role.IsSuperseded && e.role.IsEligible() && e.role.KeepsTranscript
	return isDeferrable && hasEnded && !e.share.isRequested && !e.share.isOverdue && !e.isFinishingCeremony()
}

// isFinishingCeremony reports whether this member is only slower than the others. A replaying node also deals until the
// certificate arrives, but that does not list it.
func (e *entry) isFinishingCeremony() bool {
	return e.share.hasTakenPart && slices.Contains(e.result.Certificate.Qualified, e.result.Status.ShareIndex)
}

// isTakingPart reports whether a ceremony without an outcome counts on this member.
func isTakingPart(status ceremony.Status) bool {
	switch status.Phase {
	case api.PhaseWaiting, api.PhaseCatchingUp, api.PhaseStandby, api.PhaseObserving:
		return false
	default:
		return status.State == api.StateRunning
	}
}

// HandleShareRequest makes this member obtain a deferred share.
func (m *Machine) HandleShareRequest(now timing.Instant, number uint64) Output {
	if e := m.window.findEntry(number); e != nil {
		e.share.isRequested = true
	}
	return m.advance(now)
}
