package health

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/protocol/mesh"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Timeouts count ticks, so a pause of this process makes no peer silent.
const (
	// TickInterval trades wakeups against the time until a condition that nobody asks for is logged.
	TickInterval = 5 * time.Second
	// checkTicks is the age of a member's last frame at which it is asked for its report. With silentTicks and the delay of
	// quorum_at_risk, it stays below one minute.
	checkTicks = 5
	// silentTicks is the time that a member has for its reply.
	silentTicks = 2
	// A held connection lasts at least minHoldTicks. heldReportTicks also covers the backoff until the next one.
	minHoldTicks    = int(mesh.HoldTimeout/TickInterval) - 1
	heldReportTicks = 11
)

// ownProblems are those that a member reports about itself, indexed by wire.HealthEpoch.Problem.
var ownProblems = []api.MemberProblem{"", api.ProblemEncryptionKeyMismatch, api.ProblemCPUInsufficient, api.ProblemNotVoting}

// MemberMonitor finds the problems of this node's fellow members. It is safe for concurrent use.
//
// A member sends its report when a mesh connection opens, when the report changes and on request. The requests find
// silent members, also while the burn suspends heartbeats. A request holds a report, so one exchange serves both ends.
// A member that sends other frames, such as those of rounds, needs no request.
type MemberMonitor struct {
	sendFrame func(chain.ValidatorID, []byte)

	mutex    sync.Mutex
	report   *wire.MemberReport
	members  map[chain.ValidatorID]*memberState
	tick     int
	lastWait CeremonyWait
	// waitTick is the first tick that had lastWait.
	waitTick int
}

type memberState struct {
	isConnected bool
	// report stays nil for a peer of wire version 2.
	report     *wire.MemberReport
	reportTick int
	// frameTick is when the last frame of any kind arrived.
	frameTick int
	// requestTick is when the unanswered request was sent, or 0.
	requestTick int
}

// NewMemberMonitor returns a monitor without peers. sendFrame must not block, and must skip peers of wire version 2.
func NewMemberMonitor(sendFrame func(chain.ValidatorID, []byte)) *MemberMonitor {
	return &MemberMonitor{sendFrame: sendFrame, report: &wire.MemberReport{}, members: map[chain.ValidatorID]*memberState{}}
}

// PublishReport sets this node's report from its views of up to MaxReportedEpochs epochs of plan.
func (m *MemberMonitor) PublishReport(views []api.Epoch, plan handover.Plan) {
	report := &wire.MemberReport{}
	for _, view := range views {
		epoch := encodeEpoch(view, plan)
		if view.ShareIndex > 0 {
			epoch.Problem = uint32(slices.Index(ownProblems, view.Members[view.FindPosition()-1].Problem))
			// Before the epoch is active, the end of each ceremony would cost a report between each two members.
			planned, _ := plan.FindEpoch(view.Epoch)
			epoch.LacksShare = planned.IsActive && view.State != api.StateSucceeded
		}
		report.Epochs = append(report.Epochs, epoch)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if proto.Equal(report, m.report) {
		return
	}
	m.report = report
	payload := encodeMemberReport(report)
	for peer := range m.members {
		m.sendFrame(peer, payload)
	}
}

func encodeMemberReport(report *wire.MemberReport) []byte {
	return wire.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Member{Member: report}})
}

// EncodeHeldReport returns the frame for a connection that the mesh holds unread. Its peer may be any validator, so the
// frame omits this node's problems.
func (m *MemberMonitor) EncodeHeldReport() []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report := proto.CloneOf(m.report)
	report.IsHeld = true
	for _, epoch := range report.Epochs {
		epoch.Problem = 0
		epoch.LacksShare = false
	}
	return encodeMemberReport(report)
}

// PeerConnected implements meshservice.Receiver.
func (m *MemberMonitor) PeerConnected(peer chain.ValidatorID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.setConnected(peer, true)
	m.sendFrame(peer, encodeMemberReport(m.report))
}

// PeerDisconnected implements meshservice.Receiver.
func (m *MemberMonitor) PeerDisconnected(peer chain.ValidatorID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.setConnected(peer, false)
}

// setConnected keeps only the report of a connection that was held until its timeout, because that peer still runs.
func (m *MemberMonitor) setConnected(peer chain.ValidatorID, isConnected bool) {
	state := m.members[peer]
	if state == nil || !state.report.GetIsHeld() || m.tick-state.reportTick < minHoldTicks {
		state = &memberState{}
		m.members[peer] = state
	}
	state.isConnected = isConnected
}

// HandleFrame implements meshservice.Receiver. It ignores an invalid report.
func (m *MemberMonitor) HandleFrame(_ context.Context, peer chain.ValidatorID, report *wire.MemberReport) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(report.Epochs) > MaxReportedEpochs {
		return nil
	}
	// Members that started together ask in the same tick. Their requests cross, and each answers the other.
	hasCrossed := m.members[peer] != nil && m.members[peer].requestTick > 0
	m.members[peer] = &memberState{isConnected: true, report: report, reportTick: m.tick, frameTick: m.tick}
	if report.NeedsReply && !hasCrossed {
		m.sendFrame(peer, encodeMemberReport(m.report))
	}
	return nil
}

// RecordFrame postpones the next request to peer.
func (m *MemberMonitor) RecordFrame(peer chain.ValidatorID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if state := m.members[peer]; state != nil {
		state.frameTick = m.tick
	}
}

// HandleTick must be called every TickInterval. It looks for silent members only if checksMembers is true. When a wait has
// lasted one tick, it asks all of them at once. It does not repeat that during the same wait, because the awaited member is
// usually still burning, and would have to answer the whole committee in every tick.
func (m *MemberMonitor) HandleTick(checksMembers bool, wait CeremonyWait) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tick++
	if wait != m.lastWait {
		m.lastWait = wait
		m.waitTick = m.tick
	}
	maxFrameAge := checkTicks
	if wait != (CeremonyWait{}) && m.tick == m.waitTick+1 {
		maxFrameAge = 1
	}
	payload := encodeMemberReport(&wire.MemberReport{Epochs: m.report.Epochs, NeedsReply: true})
	for peer, state := range m.members {
		canReply := state.report != nil && !state.report.IsHeld
		switch {
		case !state.isConnected && !m.hasHeldReport(state):
			delete(m.members, peer)
		case checksMembers && canReply && state.requestTick == 0 && m.tick-state.frameTick >= maxFrameAge:
			state.requestTick = m.tick
			m.sendFrame(peer, payload)
		}
	}
}

func (m *MemberMonitor) hasHeldReport(state *memberState) bool {
	return state.report.GetIsHeld() && m.tick-state.reportTick < heldReportTicks
}

// FindProblem returns the problem of another member of view. member.Connected says whether the transport and the
// ceremony consider it responsive.
func (m *MemberMonitor) FindProblem(view *api.Epoch, member api.MemberProgress) api.MemberProblem {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.members[member.ID]
	if state == nil || (state.requestTick > 0 && m.tick-state.requestTick >= silentTicks) {
		return api.ProblemUnreachable
	}
	announcementProblem, ownProblem := readProblems(state.report, view)
	isHeld := state.report.GetIsHeld()
	switch {
	case isHeld && !m.hasHeldReport(state):
		return api.ProblemUnreachable
	case announcementProblem != "":
		// Such a member answers no frame of the ceremony, so member.Connected adds nothing.
		return announcementProblem
	case isHeld || !member.Connected:
		return api.ProblemUnreachable
	}
	return ownProblem
}

// CanSign reports whether another member of view is connected, holds the same announcement, and reports no lack of its share.
func (m *MemberMonitor) CanSign(view *api.Epoch, member api.MemberProgress) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.members[member.ID]
	if state == nil || !member.Connected {
		return false
	}
	announcementProblem, _ := readProblems(state.report, view)
	return announcementProblem == "" && !slices.ContainsFunc(state.report.GetEpochs(), func(epoch *wire.HealthEpoch) bool {
		return epoch.Number == view.Epoch && epoch.LacksShare
	})
}

func readProblems(report *wire.MemberReport, view *api.Epoch) (announcementProblem, ownProblem api.MemberProblem) {
	for _, epoch := range report.GetEpochs() {
		switch {
		case epoch.Number != view.Epoch:
			continue
		case epoch.CeremonyIdPrefix != getPrefix(view.CeremonyID):
			return api.ProblemAnnouncementMismatch, ""
		case epoch.Problem < uint32(len(ownProblems)):
			return "", ownProblems[epoch.Problem]
		}
		return "", ""
	}
	// A full report may have had no room for the epoch.
	if report == nil || len(report.Epochs) == MaxReportedEpochs {
		return "", ""
	}
	return api.ProblemAnnouncementMissing, ""
}
