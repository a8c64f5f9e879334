package health

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// testCommittee connects one monitor to peers whose replies arrive before the next tick, unless they are paused.
type testCommittee struct {
	*MemberMonitor
	t         *testing.T
	view      api.Epoch
	ids       []chain.ValidatorID
	peers     map[chain.ValidatorID]*MemberMonitor
	paused    []chain.ValidatorID
	inFlight  []func()
	sentCount int
}

func newOwnView(number uint64, ceremonyID byte, problem api.MemberProblem) api.Epoch {
	return api.Epoch{Epoch: number, CeremonyID: chain.Hash{ceremonyID}, ShareIndex: 1, Members: []api.MemberProgress{{Problem: problem}}}
}

func newTestCommittee(t *testing.T, peerCount int) *testCommittee {
	c := &testCommittee{t: t, view: newOwnView(1, 1, ""), peers: map[chain.ValidatorID]*MemberMonitor{}}
	c.MemberMonitor = NewMemberMonitor(func(peer chain.ValidatorID, payload []byte) {
		c.sentCount++
		if !slices.Contains(c.paused, peer) {
			c.queueFrame(c.peers[peer], chain.ValidatorID{}, payload)
		}
	})
	c.PublishReport([]api.Epoch{c.view}, handover.Plan{})
	for index := range peerCount {
		id := chain.ValidatorID{1, byte(index >> 8), byte(index)}
		c.ids = append(c.ids, id)
		c.peers[id] = NewMemberMonitor(func(_ chain.ValidatorID, payload []byte) { c.queueFrame(c.MemberMonitor, id, payload) })
		c.peers[id].PublishReport([]api.Epoch{c.view}, handover.Plan{})
		c.peers[id].PeerConnected(chain.ValidatorID{})
		c.PeerConnected(id)
	}
	c.deliverFrames()
	c.sentCount = 0
	return c
}

func (c *testCommittee) queueFrame(receiver *MemberMonitor, sender chain.ValidatorID, payload []byte) {
	var frame wire.MeshFrame
	require.NoError(c.t, wire.Unmarshal(payload, &frame))
	c.inFlight = append(c.inFlight, func() { require.NoError(c.t, receiver.HandleFrame(c.t.Context(), sender, frame.GetMember())) })
}

func (c *testCommittee) deliverFrames() {
	for len(c.inFlight) > 0 {
		c.inFlight[0]()
		c.inFlight = c.inFlight[1:]
	}
}

func (c *testCommittee) runTicks(count int) {
	for range count {
		c.HandleTick(true, CeremonyWait{})
		c.deliverFrames()
	}
}

func (c *testCommittee) expectProblem(expected api.MemberProblem, isConnected bool, ids ...chain.ValidatorID) {
	c.t.Helper()
	c.deliverFrames()
	for _, id := range ids {
		if actual := c.FindProblem(&c.view, api.MemberProgress{ID: id, Connected: isConnected}); actual != expected {
			c.t.Fatalf("member %s has problem %q at tick %d, expected %q", id.Short(), actual, c.tick, expected)
		}
	}
}

func TestMemberReportsItsOwnProblem(t *testing.T) {
	c := newTestCommittee(t, 2)
	for _, test := range []struct {
		views    []api.Epoch
		expected api.MemberProblem
	}{
		{nil, api.ProblemAnnouncementMissing},
		{[]api.Epoch{newOwnView(1, 2, "")}, api.ProblemAnnouncementMismatch},
		{[]api.Epoch{newOwnView(1, 1, api.ProblemEncryptionKeyMismatch)}, api.ProblemEncryptionKeyMismatch},
		{[]api.Epoch{newOwnView(1, 1, api.ProblemCPUInsufficient)}, api.ProblemCPUInsufficient},
		{[]api.Epoch{newOwnView(0, 1, api.ProblemCPUInsufficient), c.view}, ""},
		{slices.Repeat([]api.Epoch{newOwnView(0, 1, "")}, MaxReportedEpochs), ""},
	} {
		c.peers[c.ids[0]].PublishReport(test.views, handover.Plan{})
		c.expectProblem(test.expected, true, c.ids[0])
		c.expectProblem("", true, c.ids[1])
	}
}

func TestPeerWithoutReportsHasNoProblemWhileConnected(t *testing.T) {
	c := newTestCommittee(t, 1)
	c.paused = c.ids
	c.PeerConnected(c.ids[0])
	c.runTicks(100)
	c.expectProblem("", true, c.ids...)
	c.expectProblem(api.ProblemUnreachable, false, c.ids...)
}

func TestHeldReportOutlastsOnlyAFullHoldAndExpires(t *testing.T) {
	c := newTestCommittee(t, 1)
	c.queueFrame(c.MemberMonitor, c.ids[0], c.peers[c.ids[0]].EncodeHeldReport())
	c.expectProblem(api.ProblemUnreachable, true, c.ids...)
	c.queueFrame(c.MemberMonitor, c.ids[0], NewMemberMonitor(nil).EncodeHeldReport())
	c.deliverFrames()
	c.PeerDisconnected(c.ids[0])
	c.expectProblem(api.ProblemUnreachable, false, c.ids...)

	c.queueFrame(c.MemberMonitor, c.ids[0], NewMemberMonitor(nil).EncodeHeldReport())
	c.deliverFrames()
	c.runTicks(minHoldTicks)
	c.PeerDisconnected(c.ids[0])
	c.runTicks(heldReportTicks - minHoldTicks - 1)
	c.expectProblem(api.ProblemAnnouncementMissing, false, c.ids...)
	c.runTicks(2)
	c.expectProblem(api.ProblemUnreachable, false, c.ids...)
	if len(c.members) != 0 {
		t.Errorf("the monitor holds %d members, expected none", len(c.members))
	}
}

func TestSilentMembersShowInTimeForAConditionWithinAMinute(t *testing.T) {
	index := slices.IndexFunc(rules, func(r rule) bool { return r.code == api.ConditionQuorumAtRisk })
	tickCount := int((time.Minute-rules[index].delay)/TickInterval) - 1
	c := newTestCommittee(t, 999)
	for step, pausedCount := range []int{1, 2, 3, 4, 5, 333} {
		c.runTicks(step)
		c.paused = c.ids[:pausedCount]
		c.runTicks(tickCount)
		c.expectProblem(api.ProblemUnreachable, true, c.paused...)
		c.expectProblem("", true, c.ids[pausedCount:]...)
	}
}

func TestBlockedCeremonyFindsSilentMembersWithinFourTicks(t *testing.T) {
	c := newTestCommittee(t, 9)
	for dealtCount := range checkTicks - 1 {
		c.HandleTick(true, CeremonyWait{api.PhaseDealing, api.MemberCounts{Dealt: dealtCount}})
	}
	if c.sentCount > 0 {
		t.Errorf("sent %d frames while the ceremony advanced, expected none", c.sentCount)
	}
	c.runTicks(1)
	c.paused = c.ids[:4]
	for range 4 {
		c.HandleTick(true, CeremonyWait{phase: api.PhaseReporting})
		c.deliverFrames()
	}
	c.expectProblem(api.ProblemUnreachable, true, c.paused...)
	c.expectProblem("", true, c.ids[4:]...)
}

func TestLongWaitCausesOneEarlyCheck(t *testing.T) {
	const peerCount, checkCount = 9, 4
	c := newTestCommittee(t, peerCount)
	for range 2 + (checkCount-1)*checkTicks {
		c.HandleTick(true, CeremonyWait{phase: api.PhaseReporting})
		c.deliverFrames()
	}
	if c.sentCount != checkCount*peerCount {
		t.Errorf("sent %d frames, expected %d", c.sentCount, checkCount*peerCount)
	}
}

func TestMemberIsAskedOnlyAfterItsOtherFramesEnd(t *testing.T) {
	c := newTestCommittee(t, 1)
	for range 3 * checkTicks {
		c.runTicks(1)
		c.RecordFrame(c.ids[0])
	}
	if c.sentCount > 0 {
		t.Errorf("sent %d frames to a member that sends its own, expected none", c.sentCount)
	}
	c.paused = c.ids
	c.runTicks(checkTicks + silentTicks)
	c.expectProblem(api.ProblemUnreachable, true, c.ids...)
}

func TestRequestsThatCrossNeedNoReply(t *testing.T) {
	const checkCount = 3
	c := newTestCommittee(t, 1)
	peer := c.peers[c.ids[0]]
	for range checkCount*checkTicks + silentTicks {
		peer.HandleTick(true, CeremonyWait{})
		c.runTicks(1)
	}
	c.expectProblem("", true, c.ids...)
	if problem := peer.FindProblem(&c.view, api.MemberProgress{Connected: true}); problem != "" || c.sentCount != checkCount {
		t.Errorf("the peer sees problem %q after %d frames, expected none after %d", problem, c.sentCount, checkCount)
	}
}

func TestChecksCauseBoundedTraffic(t *testing.T) {
	const peerCount, checkCount, checkInterval = 149, 12, 25 * time.Second
	for _, ticksPerReply := range []int{1, 2} {
		c := newTestCommittee(t, peerCount)
		for tick := range int(checkCount * checkInterval / TickInterval) {
			c.HandleTick(true, CeremonyWait{})
			if tick%ticksPerReply == 0 {
				c.deliverFrames()
			}
		}
		for range 100 {
			c.HandleTick(false, CeremonyWait{})
		}
		if c.sentCount > checkCount*peerCount {
			t.Errorf("sent %d frames, expected at most %d", c.sentCount, checkCount*peerCount)
		}
	}
}

func FuzzMemberReportAffectsOnlyItsSender(f *testing.F) {
	f.Add(encodeMemberReport(&wire.MemberReport{Epochs: []*wire.HealthEpoch{{Number: 1, CeremonyIdPrefix: 1 << 56, Problem: 99}}, NeedsReply: true}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var frame wire.MeshFrame
		if wire.Unmarshal(payload, &frame) != nil || frame.GetMember() == nil {
			return
		}
		c := newTestCommittee(t, 3)
		require.NoError(t, c.HandleFrame(context.Background(), c.ids[0], frame.GetMember()))
		c.FindProblem(&c.view, api.MemberProgress{ID: c.ids[0], Connected: true})
		c.runTicks(silentTicks + 1)
		c.expectProblem("", true, c.ids[1:]...)
	})
}
