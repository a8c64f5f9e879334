package lifecycle

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

var testPeer = chain.ValidatorID{2}

// testNode holds succeeded epochs that have all started. It completes each effect at once, except for the held tasks.
type testNode struct {
	*Machine
	now     timing.Instant
	records []Record
	// heldTasks collects the tasks that write while isStalled.
	isStalled bool
	heldTasks []Task
	// startedEpochs has one element for each CommandStart, and replies one for each Reply.
	startedEpochs []uint64
	replies       []Reply
}

func newTestNode(epochCount, retainCount int) *testNode {
	node := &testNode{now: timing.Instant{Wall: time.Unix(1_000_000, 0), Monotonic: time.Minute}}
	for number := uint64(epochCount); number > 0; number-- {
		epoch := handover.Epoch{Number: number, Start: time.Unix(int64(number), 0), BeaconPeriod: time.Second, Outcome: chain.OutcomeSuccess}
		node.records = append(node.records, Record{Epoch: epoch, CeremonyID: chain.Hash{byte(number)}})
	}
	var output Output
	node.Machine, output = Open(Config{Network: &chain.Network{}, RetainCount: retainCount}, node.now)
	node.apply(output)
	node.apply(node.HandleRun(node.now))
	return node
}

func (n *testNode) apply(output Output) {
	result := &Result{Status: ceremony.Status{State: api.StateSucceeded, Phase: api.PhaseDone, ShareIndex: 1}}
	result.Certificate = &chain.Certificate{Outcome: chain.OutcomeSuccess}
	n.replies = append(n.replies, output.Replies...)
	for _, command := range output.Commands {
		switch number := command.Announcement.Epoch; command.Kind {
		case CommandLoad:
			n.apply(n.HandleRunnerLoaded(n.now, number, result))
		case CommandStart:
			n.startedEpochs = append(n.startedEpochs, number)
		case CommandUnload:
			n.apply(n.HandleRunnerUnloaded(n.now, number))
		}
	}
	for _, task := range output.Tasks {
		n.runTask(task, result)
	}
	for _, scan := range output.Scans {
		n.apply(n.HandleScan(n.now, scan.Run(slices.Values(n.records))))
	}
}

func (n *testNode) runTask(task Task, result *Result) {
	record := &n.records[len(n.records)-int(task.Epoch)]
	switch {
	case task.Kind == TaskRead:
		announcement := &chain.Announcement{Epoch: task.Epoch, Members: []chain.Validator{{}, {ID: testPeer}}}
		n.apply(n.HandleRead(n.now, task.Epoch, &Stored{Record: *record, Announcement: announcement, Result: result}))
	case n.isStalled:
		n.heldTasks = append(n.heldTasks, task)
	default:
		if task.Kind == TaskCommit {
			*record = record.Apply(task.Change)
		}
		n.apply(n.HandleTaskDone(n.now, task.Epoch))
	}
}

func (n *testNode) endStall() {
	n.isStalled = false
	for _, task := range n.heldTasks {
		n.runTask(task, nil)
	}
}

// poll advances the time by PollInterval, with peerCount peers whose clocks agree.
func (n *testNode) poll(peerCount int) {
	n.now = n.now.Add(PollInterval)
	n.apply(n.HandleReadings(n.now, Readings{At: n.now, ClockOffsets: make([]time.Duration, peerCount), FaultLimit: 1}))
}

func TestRequestedEpochsAreServedInRotation(t *testing.T) {
	const retiredCount = 3*MaxServedEpochs - 1
	node := newTestNode(retiredCount+1, retiredCount+1)
	node.startedEpochs = nil
	for interval := range 3 {
		for range servingInterval / PollInterval {
			node.poll(0)
			for _, record := range node.records[1:] {
				frame := &wire.CeremonyFrame{CeremonyId: record.CeremonyID[:], Payload: &wire.CeremonyFrame_FetchRequest{FetchRequest: &wire.FetchRequest{}}}
				_, _, output := node.HandleFrame(node.now, Frame{testPeer, frame})
				node.apply(output)
			}
		}
		servedCount := len(slices.Compact(slices.Sorted(slices.Values(node.startedEpochs))))
		if loadedCount := node.countUnrequiredTranscripts(); loadedCount != MaxServedEpochs || servedCount != min(retiredCount, (interval+1)*MaxServedEpochs) {
			t.Fatalf("interval %d serves %d epochs, and %d so far", interval, loadedCount, servedCount)
		}
	}
}

func TestPruningResumesAfterTheLossOfAllPeers(t *testing.T) {
	const epochCount = 2 * handover.GossipWindowSize
	node := newTestNode(epochCount, 1)
	node.isStalled = true
	node.poll(3)
	if len(node.heldTasks) != 1 || len(node.ListEpochs()) > handover.GossipWindowSize+1 {
		t.Fatalf("pruning has %d tasks and %d epochs in memory, expected 1 and the plan's", len(node.heldTasks), len(node.ListEpochs()))
	}
	node.poll(0)
	node.endStall()
	node.poll(3)
	for _, record := range node.records[2:] {
		if !record.IsTranscriptPruned || record.HoldsRounds() {
			t.Fatalf("the record is %+v, expected a pruned one", record)
		}
	}
}

func TestPrunedEpochsStartAgainOnAClockThatIsBehind(t *testing.T) {
	node := newTestNode(2*handover.GossipWindowSize, 1)
	node.poll(3)
	node.now.Wall = time.Unix(0, 0)
	node.apply(node.HandleTimer(node.now))
	for expected := uint64(1); expected <= 3; expected++ {
		node.poll(0)
		if active, _ := node.GetSnapshot().ComputePlan(node.now.Wall).FindActive(); active.Number != expected {
			t.Fatalf("the active epoch is %d, expected %d", active.Number, expected)
		}
	}
}

func TestScanThatAClockStepOvertakesIsRepeated(t *testing.T) {
	node := newTestNode(2*handover.GossipWindowSize, 1)
	node.now.Wall = node.now.Wall.Add(time.Hour)
	overtaken := node.HandleTimer(node.now)
	node.now.Wall = time.Unix(1, 0)
	node.apply(node.HandleTimer(node.now))
	node.apply(overtaken)
	if active, _ := node.GetSnapshot().ComputePlan(node.now.Wall).FindActive(); active.Number != 1 {
		t.Errorf("the active epoch is %d, expected 1", active.Number)
	}
}

func TestRepeatedRequestsOnAStalledDiskAreOne(t *testing.T) {
	node, key := newTestNode(2, 2), RequestKey{Epoch: 2, Change: ChangeCancellation}
	node.isStalled = true
	for range 100 {
		node.apply(node.HandleRequest(node.now, Request{RequestKey: key}))
	}
	if len(node.heldTasks) != 1 || node.heldTasks[0].Kind != TaskSyncRounds || len(node.replies) != 0 {
		t.Errorf("the tasks are %+v and the replies %+v during the stall, expected one sync of the rounds and no reply", node.heldTasks, node.replies)
	}
	node.endStall()
	if !slices.Equal(node.replies, []Reply{{Key: key}}) {
		t.Errorf("the replies are %+v, expected one", node.replies)
	}
}

// BenchmarkEvent measures one advance with the default retention, which is how long an event holds the runtime's mutex.
func BenchmarkEvent(b *testing.B) {
	node := newTestNode(100, 28)
	for b.Loop() {
		node.poll(3)
	}
}
