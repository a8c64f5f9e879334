package epochsim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
)

const (
	epochLength     = 20 * time.Second
	ceremonyTimeout = 10 * time.Second
	validatorCount  = 5
	committeeSize   = 4
	// reconcileInterval is the time between two repetitions of the calls that have had no reply.
	reconcileInterval = 3 * time.Second
)

var self = chain.ValidatorID{1}

// chainEpoch is the truth about one epoch. A zero time means never.
type chainEpoch struct {
	announcement                              *chain.Announcement
	succeedsAt, failsAt, releasedAt, cancelAt time.Time
	// hasOwnDealing means that the node dealt before the outcome, so the certificate lists it.
	hasOwnDealing bool
}

func (e *chainEpoch) isMember() bool { return e.announcement.ShareIndex(self) != 0 }

// getMarkerMember returns another member. Without a schedule, it is in no other committee.
func getMarkerMember(announcement *chain.Announcement) chain.ValidatorID {
	if last := announcement.Members[committeeSize-1].ID; last != self {
		return last
	}
	return announcement.Members[0].ID
}

// chainCall is one fact that the chain node sends from dueAt on, until it has a reply.
type chainCall struct {
	request        lifecycle.Request
	dueAt          time.Time
	isAcknowledged bool
}

func (w *world) hasPassed(moment time.Time) bool { return !moment.IsZero() && !moment.After(w.Now()) }

// getOutcome returns the best certificate that the node's peers hold now.
func (w *world) getOutcome(epoch *chainEpoch) chain.Outcome {
	switch {
	case w.hasPassed(epoch.succeedsAt):
		return chain.OutcomeSuccess
	case w.hasPassed(epoch.failsAt):
		return chain.OutcomeFailure
	default:
		return ""
	}
}

// drawChain draws all epochs. The chains differ in their pacing, and in how often ceremonies fail and calls are late.
func (w *world) drawChain(epochCount int) {
	w.network = &chain.Network{ChainID: "sim", BeaconPeriod: time.Second}
	for index := range byte(validatorCount) {
		w.network.Validators = append(w.network.Validators, chain.Validator{ID: chain.ValidatorID{index + 1}})
	}
	if w.DrawBool(0.2) {
		w.network.Schedule = &chain.Schedule{GenesisTime: w.Now(), CommitteeSize: committeeSize, EpochLength: epochLength, CeremonyTimeout: ceremonyTimeout}
		w.counters["schedule"]++
	}
	failureRate, chainPacedRate := drawOne(w, 0, 0.2, 0.9), drawOne(w, 0, 0.5, 1)
	for index := range epochCount {
		epoch := &chainEpoch{announcement: w.drawAnnouncement(index, chainPacedRate)}
		w.drawOutcomes(epoch, failureRate)
		w.epochs[epoch.announcement.Epoch] = epoch
		if w.network.Schedule == nil {
			w.drawCalls(epoch)
		}
	}
}

func (w *world) drawAnnouncement(index int, chainPacedRate float64) *chain.Announcement {
	if w.network.Schedule != nil {
		announcement, err := w.network.DeriveAnnouncement(uint64(1 + index))
		if err != nil {
			panic(err)
		}
		return announcement
	}
	start := w.Now().Add(time.Duration(1+index)*epochLength + w.DrawDuration(0, drawOne(w, 0, time.Second, 2*epochLength)))
	announcement := &chain.Announcement{
		// The number is only a name, so it is not in the order of epoch_start.
		Epoch: uint64(1 + (index ^ 3)), ProtocolVersion: chain.ProtocolVersion,
		CeremonyStart: start.Add(-ceremonyTimeout), CeremonyDeadline: start, EpochStart: start,
	}
	announcement.Members = slices.Clone(w.network.Validators[:committeeSize])
	if w.DrawBool(0.25) {
		announcement.Members = slices.Clone(w.network.Validators[1:])
	}
	announcement.Members[committeeSize-1].ID = chain.ValidatorID{0xff, byte(index)}
	switch {
	case w.DrawBool(chainPacedRate):
		announcement.ProtocolVersion = chain.ProtocolVersion2
		announcement.BeaconPeriod = chain.ChainPaced
	case w.DrawBool(0.7):
		announcement.ProtocolVersion = chain.ProtocolVersion2
		announcement.BeaconPeriod = chain.BeaconPeriod(time.Second)
	}
	if announcement.ProtocolVersion == chain.ProtocolVersion2 && index%2 == 1 {
		// This node's first share then differs from its position.
		announcement.Members[0], announcement.Members[1] = announcement.Members[1], announcement.Members[0]
		announcement.ProtocolVersion = chain.ProtocolVersion3
		announcement.Weights = []int{3, 1 + index/2%3, 3, 3}
		announcement.Dealers = []chain.Dealers{chain.DealersAll, chain.DealersThreshold}[index/2%2]
	}
	return announcement
}

func (w *world) drawOutcomes(epoch *chainEpoch, failureRate float64) {
	announcement := epoch.announcement
	epoch.succeedsAt = announcement.CeremonyStart.Add(w.DrawDuration(time.Second, ceremonyTimeout))
	if w.DrawBool(failureRate) {
		epoch.succeedsAt = time.Time{}
		if w.DrawBool(0.6) {
			epoch.failsAt = announcement.CeremonyDeadline.Add(w.DrawDuration(0, time.Second))
		}
		if w.DrawBool(0.1) {
			epoch.succeedsAt = announcement.CeremonyDeadline.Add(w.DrawDuration(2*time.Second, maxCallDelay))
		}
	}
	if announcement.BeaconPeriod == chain.ChainPaced && !epoch.succeedsAt.IsZero() && w.DrawBool(0.9) {
		epoch.releasedAt = epoch.succeedsAt.Add(w.DrawDuration(0, epochLength))
	}
	if w.network.Schedule == nil && w.DrawBool(0.15) {
		epoch.cancelAt = announcement.CeremonyStart.Add(w.DrawDuration(0, drawOne(w, ceremonyTimeout, maxCallDelay)))
	}
}

// drawCalls omits half of the certificates, which the node must then ask its peers for.
func (w *world) drawCalls(epoch *chainEpoch) {
	announcement := epoch.announcement
	addCall := func(at time.Time, request lifecycle.Request) {
		if !at.IsZero() {
			delay := w.DrawDuration(0, drawOne(w, 0, 0, 0, time.Second, maxCallDelay))
			w.calls = append(w.calls, &chainCall{request: request, dueAt: at.Add(delay)})
		}
	}
	addCall(announcement.CeremonyStart.Add(-5*time.Second), lifecycle.Request{RequestKey: buildKey(epoch, lifecycle.ChangeAnnouncement), Announcement: announcement})
	addCall(epoch.cancelAt, lifecycle.Request{RequestKey: buildKey(epoch, lifecycle.ChangeCancellation)})
	if w.DrawBool(0.5) {
		addCall(epoch.succeedsAt, buildCertificateRequest(epoch, chain.OutcomeSuccess))
		addCall(epoch.failsAt, buildCertificateRequest(epoch, chain.OutcomeFailure))
	}
}

func buildKey(epoch *chainEpoch, change lifecycle.Change) lifecycle.RequestKey {
	return lifecycle.RequestKey{Epoch: epoch.announcement.Epoch, Change: change}
}

func buildCertificateRequest(epoch *chainEpoch, outcome chain.Outcome) lifecycle.Request {
	certificate := &chain.Certificate{Epoch: epoch.announcement.Epoch, Outcome: outcome}
	return lifecycle.Request{RequestKey: buildKey(epoch, lifecycle.GetOutcomeChange(outcome)), Announcement: epoch.announcement, Certificate: certificate}
}

// reconcile sends each due call that has no reply, and repeats a few others.
func (w *world) reconcile() {
	for _, call := range w.calls {
		if !w.hasPassed(call.dueAt) || (call.isAcknowledged && (w.isHealed || !w.DrawBool(0.005))) {
			continue
		}
		w.After(w.DrawDuration(0, time.Second), func() {
			// A certificate is verified against the stored announcement.
			isUnverifiable := call.request.Certificate != nil && w.disk.epochs[call.request.Epoch] == nil
			if p := w.process; p != nil && p.isOpened && !isUnverifiable {
				p.submitRequest(call.request)
			}
		})
	}
}

func (w *world) acknowledgeCall(key lifecycle.RequestKey) {
	for _, call := range w.calls {
		if call.request.RequestKey == key {
			call.isAcknowledged = true
		}
	}
}
