package ceremonyrunner

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	testChainID     = "test"
	testMemberCount = 4
	testBurn        = time.Minute
)

// fixture is the runtime of member 1, connected to all others. Nothing is committed until flushQueue, and no job
// ends until the test finishes it.
type fixture struct {
	*Runtime
	t         *testing.T
	scheduler *sim.Scheduler
	queue     *commitqueue.Queue
	keys      []*keyfile.Key

	isBacklogged bool
	clockOffset  time.Duration
	sentMessages []*ceremony.Message
	published    []*Result
	charges      map[chain.ValidatorID]time.Duration
	startedJobs  []*startedJob
}

type startedJob struct {
	ceremony.VerifyJob
	backlog     pacer.Backlog
	finish      func(ceremony.VerifyResult, error)
	isCancelled bool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, scheduler: sim.NewScheduler(0), charges: map[chain.ValidatorID]time.Duration{}}
	for index := range testMemberCount {
		f.keys = append(f.keys, keyfile.FromSeed([32]byte{byte(index)}))
	}
	database, err := store.Open(t.Context(), slog.Default(), t.TempDir(), f.keys[0].ID(), testChainID)
	require.NoError(t, err)
	t.Cleanup(func() { database.Close() })
	clock := sim.NewProcessClock(sim.NewClock(f.scheduler, 0), func(callback func()) { callback() })
	// The monotonic clock is older than the runtime, as in a node that takes time to open.
	f.scheduler.RunFor(time.Minute)
	f.queue = commitqueue.New(clock, database.Write)
	f.Runtime = New(Config{
		Network: &chain.Network{ChainID: testChainID, DealingWindow: time.Minute, ComplaintWindow: time.Minute},
		Key:     f.keys[0], Clock: clock, Store: database, Queue: f.queue, Verifier: f, Logger: slog.New(slog.DiscardHandler),
		Send:           f.recordPayload,
		Charge:         func(peer chain.ValidatorID, cost time.Duration) { f.charges[peer] += cost },
		IsBacklogged:   func(chain.ValidatorID) bool { return f.isBacklogged },
		GetRoundTrip:   func(chain.ValidatorID) time.Duration { return 0 },
		GetClockOffset: func(chain.ValidatorID) (time.Duration, bool) { return f.clockOffset, true },
		OnFailure:      func(err error) { t.Error(err) },
	})
	for _, key := range f.keys[1:] {
		f.HandleConnection(key.ID(), true)
	}
	return f
}

func (f *fixture) Workers() int { return 1 }

func (f *fixture) Burn() time.Duration { return testBurn }

func (f *fixture) ProjectDuration(jobCount int) time.Duration {
	return time.Duration(jobCount) * testBurn
}

func (f *fixture) StartSlice(slice Slice, finish func(ceremony.VerifyResult, error)) func() {
	started := &startedJob{VerifyJob: slice.Job, backlog: slice.Backlog, finish: finish}
	f.startedJobs = append(f.startedJobs, started)
	return func() { started.isCancelled = true }
}

func (f *fixture) recordPayload(_ chain.ValidatorID, _ transport.Priority, payload []byte, rest ...[]byte) bool {
	var frame wire.MeshFrame
	require.NoError(f.t, wire.Unmarshal(slices.Concat(payload, slices.Concat(rest...)), &frame))
	messages, err := ceremony.DecodeBatch(frame.GetCeremony().GetBatch())
	require.NoError(f.t, err)
	f.sentMessages = append(f.sentMessages, messages...)
	return true
}

// loadEpoch loads a ceremony of one hour that starts after delay.
func (f *fixture) loadEpoch(number uint64, delay time.Duration) *Runner {
	start := f.scheduler.Now().Add(delay)
	draft := chain.Announcement{Epoch: number, CeremonyStart: start, CeremonyDeadline: start.Add(time.Hour), EpochStart: start.Add(time.Hour)}
	for _, key := range f.keys {
		draft.Members = append(draft.Members, key.Validator())
	}
	announcement, err := draft.Normalize()
	require.NoError(f.t, err)
	runner, err := f.Load(announcement, false)
	require.NoError(f.t, err)
	return runner
}

func (f *fixture) startRunner(runner *Runner) *Runner {
	runner.Start(Role{}, func(result *Result) { f.published = append(f.published, result) })
	return runner
}

// startCeremony returns a runner whose ceremony has just begun.
func (f *fixture) startCeremony(number uint64) *Runner {
	runner := f.startRunner(f.loadEpoch(number, time.Second))
	f.scheduler.RunFor(time.Second)
	return runner
}

func (f *fixture) flushQueue() { require.NoError(f.t, f.queue.Flush(false)) }

func (f *fixture) signMessage(runner *Runner, message ceremony.Message) *ceremony.Message {
	message.Sign(runner.machine.Status().CeremonyID, f.keys[message.Author-1])
	return &message
}

func (f *fixture) buildFailureCertificate(runner *Runner) *chain.Certificate {
	failure := &chain.Certificate{Epoch: 1, CeremonyID: runner.machine.Status().CeremonyID, Outcome: chain.OutcomeFailure}
	for _, member := range []int{2, 3} {
		abort := f.signMessage(runner, ceremony.Message{Kind: ceremony.KindAbort, Author: member})
		failure.Signatures = append(failure.Signatures, chain.MemberSignature{ShareIndex: member, Signature: abort.Signature})
	}
	return failure
}

func (f *fixture) deliverFrame(runner *Runner, sender int, frame *wire.CeremonyFrame) {
	id := runner.machine.Status().CeremonyID
	frame.CeremonyId = id[:]
	runner.HandleFrame(f.keys[sender-1].ID(), frame)
}

// deliverDealing returns the hash of the dealing.
func (f *fixture) deliverDealing(runner *Runner, dealer int) chain.Hash {
	dealing := f.signMessage(runner, ceremony.Message{Kind: ceremony.KindDealing, Author: dealer, Body: []byte{1}})
	f.deliverFrame(runner, dealer, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Batch{Batch: ceremony.EncodeBatch([]*ceremony.Message{dealing})}})
	return dealing.Hash
}

// finishJob completes the newest job, and returns the job that is the newest after that.
func (f *fixture) finishJob() *startedJob {
	newest := f.startedJobs[len(f.startedJobs)-1]
	result := newest.Run()
	result.BurnCPU = testBurn
	newest.finish(result, nil)
	return f.startedJobs[len(f.startedJobs)-1]
}
