package epochs

import (
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
)

// A late share costs one burn per dealing, and a node that replays its chain would pay that for every retained epoch. So
// the share of a version 2 epoch that has ended is deferred: its ceremony only serves other members until a due round does not
// arrive, a client asks for a signature, or the epoch is active again.

const deferredShareReason = "the epoch has ended; this node obtains its share when a round or a signature needs it"

func (m *Manager) canDeferShare(entry *entry, planned handover.PlannedEpoch) bool {
	if entry.announcement.ProtocolVersion < chain.ProtocolVersion2 || !entry.result.Load().NeedsShare || entry.isShareRequired.Load() {
		return false
	}
	if !planned.IsEligible() || !planned.KeepsTranscript {
		return false
	}
	return planned.IsSuperseded && !m.config.HasOverdueRound(planned.Number)
}

// isTakingPart reports whether a ceremony without an outcome counts on this member, which then finishes it in any case.
func isTakingPart(status ceremony.Status) bool {
	switch status.Phase {
	case api.PhaseWaiting, api.PhaseCatchingUp, api.PhaseStandby, api.PhaseObserving:
		return false
	default:
		return status.State == api.StateRunning
	}
}

// RequestSigningKey is [Manager.GetSigningKey] for a client. It also makes this member obtain a missing share.
func (m *Manager) RequestSigningKey(number uint64) (SigningKey, error) {
	requested := m.window.findEntry(number)
	if requested == nil || !requested.isShareDeferred.Load() {
		return m.GetSigningKey(number)
	}
	requested.isShareRequired.Store(true)
	m.planSignal.send()
	return SigningKey{}, api.Errorf(api.ErrConflict, "epoch %d is in state certified: this node requests the transcript, obtains its share if a member retains it, "+
		"and signs in state succeeded", number)
}
