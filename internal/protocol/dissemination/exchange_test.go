package dissemination

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	self = 1
	// A committee of pullMemberCount exceeds maxPushedSize, and one of pushMemberCount does not.
	pullMemberCount, pushMemberCount = 200, 40
	dealingSize                      = 32 << 10
)

type sentRequest struct {
	source  int
	id      uint64
	form    Form
	dealers []int
	hashes  []chain.Hash
}

// fixture is member 1, connected to all others, which have greeted it.
type fixture struct {
	*Exchange
	t   *testing.T
	now time.Duration
	// queueDelay is added to the time that each status takes.
	queueDelay  time.Duration
	isInactive  bool
	isHashHeld  map[chain.Hash]bool
	requests    []sentRequest
	transfers   []Transfer
	statusCount int
}

func newFixture(t *testing.T, memberCount int, configure ...func(*Config)) *fixture {
	f := &fixture{t: t, now: time.Hour, isHashHeld: map[chain.Hash]bool{}}
	config := Config{
		Self: self, PeerOrder: listRange(1, memberCount), DealingSize: dealingSize, PartSize: dealingSize / 2,
		IsMissing: func(hash chain.Hash) bool { return !f.isHashHeld[hash] }, IsBacklogged: func(int) bool { return false },
	}
	for _, apply := range configure {
		apply(&config)
	}
	f.Exchange = New(config)
	for _, member := range listRange(2, memberCount) {
		f.runEvent(func() { f.SetConnection(member, true) })
		if !config.MayHaveLegacyPeers {
			f.receiveStatus(member, &wire.DealingStatus{IsGreeting: true})
		}
	}
	f.statusCount = 0
	return f
}

func listRange(first, last int) (members []int) {
	for member := first; member <= last; member++ {
		members = append(members, member)
	}
	return members
}

func (f *fixture) runEvent(event func()) {
	f.SetTime(f.now)
	event()
	output := f.Advance(!f.isInactive)
	f.transfers = append(f.transfers, output.Transfers...)
	for _, frame := range output.Frames {
		if fetch := frame.Frame.GetFetchRequest(); fetch != nil {
			sent := sentRequest{source: frame.Recipient, id: fetch.GetId()}
			for hash := range slices.Chunk(fetch.GetHashes(), len(chain.Hash{})) {
				sent.hashes = append(sent.hashes, chain.Hash(hash))
			}
			f.requests = append(f.requests, sent)
			continue
		}
		f.statusCount++
		status := frame.Frame.GetDealingStatus()
		if dealers, _ := f.decodeRequest(status); dealers != nil {
			f.requests = append(f.requests, sentRequest{source: frame.Recipient, id: status.GetRequestId(), form: Form(status.GetRequestedForm()), dealers: dealers})
		}
	}
}

func (f *fixture) getWakeTime() (wake timing.Deadline) {
	f.AddDeadlines(&wake)
	if wake.IsDue(f.now) {
		f.t.Fatalf("the wake time is %v, expected one after %v", wake.GetTime(), f.now)
	}
	return wake
}

// wait runs only the timers that the exchange asks for.
func (f *fixture) wait(duration time.Duration) {
	end := f.now + duration
	for wake := f.getWakeTime(); wake.IsDue(end); wake = f.getWakeTime() {
		f.now = wake.GetTime()
		f.runEvent(func() {})
	}
	f.now = end
}

func (f *fixture) receiveStatus(sender int, status *wire.DealingStatus) {
	status.SentAt = uint64((f.now - f.queueDelay).Microseconds())
	f.runEvent(func() { require.NoError(f.t, f.HandleStatus(sender, status)) })
}

func (f *fixture) receiveOffer(sender int, dealers ...int) {
	held := newDealerSet(len(f.table.PeerOrder))
	for _, dealer := range dealers {
		held.add(dealer)
	}
	f.receiveStatus(sender, &wire.DealingStatus{HeldDealers: held.encode()})
}

func (f *fixture) receiveRequest(sender int, isAcknowledgement bool, dealers ...uint32) {
	f.receiveStatus(sender, &wire.DealingStatus{RequestId: 7, RequestedDealers: dealers, IsAcknowledgement: isAcknowledgement})
}

// deliver answers a request by dealer in full.
func (f *fixture) deliver(answered sentRequest) {
	f.receiveOffer(answered.source)
	f.runEvent(func() {
		for _, dealer := range answered.dealers {
			switch {
			case answered.form == FormPart:
				f.AddPart(dealer)
			case !f.table.held.contains(dealer):
				f.AddDealing(dealer)
			}
		}
		f.HandleBatch(answered.source, Batch{FetchID: answered.id, DealingCount: len(answered.dealers)})
	})
}

// answerAll passes each request to answer, also those that the answers cause, and returns their number.
func (f *fixture) answerAll(answer func(sentRequest)) (count int) {
	for ; len(f.requests) > 0; count++ {
		next := f.requests[0]
		f.requests = f.requests[1:]
		answer(next)
	}
	return count
}

func (f *fixture) hold(dealers ...int) {
	f.runEvent(func() {
		for _, dealer := range dealers {
			f.AddDealing(dealer)
		}
	})
}

func (f *fixture) publish() {
	f.runEvent(func() {
		f.AddDealing(self)
		f.Publish()
	})
}

// takeRequests returns the requests since the last call, whose sources must be the expected ones.
func (f *fixture) takeRequests(expectedSources ...int) []sentRequest {
	f.t.Helper()
	requests := f.requests
	f.requests = nil
	if !slices.EqualFunc(requests, expectedSources, func(sent sentRequest, source int) bool { return sent.source == source }) {
		f.t.Fatalf("requests are %v, expected one to each of %v", requests, expectedSources)
	}
	return requests
}

func (f *fixture) countServed(recipient int) (count int) {
	for _, transfer := range f.transfers {
		if slices.Contains(transfer.Recipients, recipient) {
			count += len(transfer.Dealers)
		}
	}
	return count
}

// announceAll makes each of the last dealerCount members claim its own dealing.
func (f *fixture) announceAll(dealerCount int) {
	for _, dealer := range listRange(pullMemberCount-dealerCount+1, pullMemberCount) {
		f.receiveOffer(dealer, dealer)
	}
}

// receiveSteadily waits while a new dealing arrives in each tickInterval, so this member is not idle.
func (f *fixture) receiveSteadily(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.wait(tickInterval)
		f.runEvent(func() {
			f.AddDealing(pullMemberCount - f.table.heldCount)
			f.HandleBatch(pullMemberCount, Batch{DealingCount: 1})
		})
	}
}

func (f *fixture) congestDownlink() {
	f.queueDelay = 5 * targetQueueDelay
	for _, member := range listRange(2, 1+sampleCount) {
		f.receiveOffer(member)
	}
}

func TestDealingIsRequestedFromOneHolderUntilThatFails(t *testing.T) {
	for name, fail := range map[string]func(*fixture, sentRequest){
		"idle":    func(f *fixture, _ sentRequest) { f.wait(hedgeDelay + tickInterval) },
		"trickle": func(f *fixture, _ sentRequest) { f.receiveSteadily((maxTimeoutStretch - 2) * responseTimeout) },
		"overtaken": func(f *fixture, _ sentRequest) {
			f.receiveOffer(4, 10)
			f.deliver(f.takeRequests(4)[0])
			f.receiveSteadily(tickInterval)
		},
		"disconnect": func(f *fixture, sent sentRequest) { f.runEvent(func() { f.SetConnection(sent.source, false) }) },
		"refusal": func(f *fixture, sent sentRequest) {
			f.runEvent(func() { f.HandleBatch(sent.source, Batch{FetchID: sent.id}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pullMemberCount)
			f.receiveOffer(2, 9)
			f.receiveOffer(3, 9)
			first := f.takeRequests(2)[0]
			f.receiveSteadily(2 * responseTimeout)
			f.takeRequests()
			fail(f, first)
			f.deliver(f.takeRequests(3)[0])
			f.wait(time.Hour)
			f.takeRequests()
		})
	}
}

func TestClaimOfSilentSourceLapsesAndItsRetriesBackOff(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.receiveOffer(2, 9)
	if f.CountSources(9) != 1 || f.CountSources(8) != 0 || f.CountObtainable() != 1 {
		t.Fatalf("%d dealings are obtainable, expected only that of dealer 9", f.CountObtainable())
	}
	f.wait(responseTimeout + tickInterval)
	if f.CountSources(9) != 0 || f.CountObtainable() != 0 {
		t.Fatalf("%d dealings are obtainable after the timeout, expected 0", f.CountObtainable())
	}
	f.wait(time.Minute)
	f.deliver(f.takeRequests(2, 2, 2, 2, 2, 2, 2)[6])
	if f.GetProgressTime() != f.now {
		t.Errorf("the progress time is %v after a late reply, expected %v", f.GetProgressTime(), f.now)
	}
}

func TestSilentHoldersCostLogarithmicTime(t *testing.T) {
	const silentCount, timeoutCount = 64, 8
	f := newFixture(t, pullMemberCount)
	for _, member := range listRange(2, 1+silentCount) {
		f.receiveOffer(member, 100)
	}
	f.wait(timeoutCount * responseTimeout)
	asked := map[int]bool{}
	for _, sent := range f.requests {
		asked[sent.source] = true
	}
	if len(asked) != silentCount {
		t.Errorf("%d holders were asked in %d timeouts, expected all %d", len(asked), timeoutCount, silentCount)
	}
}

func TestDownloadWindowFollowsQueueDelay(t *testing.T) {
	countInFlight := func(isCongested bool) int {
		f := newFixture(t, pullMemberCount)
		f.announceAll(100)
		if len(f.requests) != initialWindowSize/dealingSize {
			t.Fatalf("%d requests precede the first reply, expected %d", len(f.requests), initialWindowSize/dealingSize)
		}
		if isCongested {
			f.congestDownlink()
		}
		const deliveryCount = 20
		for index := range deliveryCount {
			f.deliver(f.requests[index])
		}
		return len(f.requests) - deliveryCount
	}
	if idleCount, congestedCount := countInFlight(false), countInFlight(true); idleCount != 24 || congestedCount != 2 {
		t.Errorf("%d requests are in flight on an idle link and %d on a congested one, expected 24 and 2", idleCount, congestedCount)
	}
}

func TestIdleMemberHedgesOneRequestInEachCheck(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.receiveOffer(2, 9)
	f.receiveOffer(3, 10)
	f.receiveOffer(4, 9)
	f.receiveOffer(5, 10)
	f.takeRequests(2, 3)
	f.wait(hedgeDelay - time.Millisecond)
	f.takeRequests()
	f.wait(tickInterval)
	f.takeRequests(4)
	f.wait(tickInterval)
	f.takeRequests(5)
}

func TestSourceThatSpokeLastGoesFirst(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.isInactive = true
	f.receiveOffer(2, 9)
	f.wait(responseTimeout)
	f.isInactive = false
	f.receiveOffer(pullMemberCount, 9)
	f.takeRequests(pullMemberCount)
}

func TestOwnStallIsNeitherCongestionNorTimeout(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.receiveOffer(2, 9)
	f.receiveOffer(3, 9)
	f.takeRequests(2)
	f.queueDelay = 2 * responseTimeout
	f.now += f.queueDelay
	for _, member := range listRange(11, 10+sampleCount) {
		f.receiveOffer(member)
	}
	f.takeRequests()
	if f.downloader.window.isCongested() || f.table.getExtraTime() > 0 {
		t.Errorf("statuses that waited in the sockets gave the state %q, expected no queue", f.DescribeDownload())
	}
	f.wait(tickInterval)
	f.takeRequests(3)
}

func TestDuplicatesLengthenTimeouts(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.announceAll(2 * baseDuplicateSize / dealingSize)
	f.answerAll(func(sent sentRequest) {
		f.hold(sent.dealers...)
		f.deliver(sent)
	})
	f.receiveOffer(2, 9)
	f.receiveOffer(3, 9)
	f.wait(4*hedgeDelay - time.Millisecond)
	f.takeRequests(2)
	f.wait(tickInterval)
	f.takeRequests(3)
	f.wait(4*(responseTimeout-hedgeDelay) - tickInterval)
	if count := f.CountSources(9); count != 2 {
		t.Errorf("%d sources count just before the first timeout, expected 2", count)
	}
}

func TestDealerPushesOnlyToSmallCommitteesAndLegacyPeers(t *testing.T) {
	large := newFixture(t, pullMemberCount)
	large.publish()
	if len(large.transfers) != 0 || large.statusCount != announcementFanout {
		t.Errorf("a large committee got %d pushes and %d announcements, expected only %d announcements", len(large.transfers), large.statusCount, announcementFanout)
	}

	small := newFixture(t, pushMemberCount)
	small.publish()
	if len(small.transfers) != 1 || !slices.Equal(small.transfers[0].Recipients, listRange(2, pushMemberCount)) || small.statusCount != 0 {
		t.Errorf("a small committee got %v and %d statuses, expected only a push to all peers", small.transfers, small.statusCount)
	}

	mixed := newFixture(t, pullMemberCount, func(config *Config) { config.MayHaveLegacyPeers = true })
	mixed.receiveOffer(2)
	mixed.publish()
	if len(mixed.transfers) != 1 || !slices.Equal(mixed.transfers[0].Recipients, listRange(3, pullMemberCount)) {
		t.Errorf("transfers are %v, expected one to all peers that sent no status", mixed.transfers)
	}
}

func TestPushIsAwaitedUnlessItsDealerIsDisconnectedOrHasGivenUp(t *testing.T) {
	f := newFixture(t, pushMemberCount)
	f.runEvent(func() { f.SetConnection(7, false) })
	f.receiveOffer(2, 7)
	f.deliver(f.takeRequests(2)[0])

	f.receiveOffer(2, 8, 9)
	f.takeRequests()
	f.receiveOffer(8, 8)
	f.deliver(f.takeRequests(2)[0])

	f.wait(hedgeDelay - time.Millisecond)
	f.takeRequests()
	f.wait(time.Millisecond)
	if dealers := f.takeRequests(2)[0].dealers; !slices.Equal(dealers, []int{9}) {
		t.Errorf("the request names %v, expected dealer 9", dealers)
	}
}

func TestPushedDealingIsServedOnlyOnTheSecondRequest(t *testing.T) {
	f := newFixture(t, pushMemberCount)
	f.publish()
	f.wait(time.Minute)
	for _, expected := range []int{1, 2} {
		f.receiveRequest(2, false, self)
		if count := f.countServed(2); count != expected {
			t.Errorf("the peer got the dealing %d times, expected %d", count, expected)
		}
	}
}

func TestBusySourceServesLeastServedPeerFirstAndRefusesTheRest(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.hold(9)
	for _, member := range listRange(2, 5) {
		f.receiveRequest(member, false, 9)
	}
	for _, member := range listRange(21, 20+sampleCount) {
		f.receiveStatus(member, &wire.DealingStatus{QueueDelay: proto.Uint32(uint32(targetQueueDelay.Microseconds()))})
	}
	f.receiveStatus(2, &wire.DealingStatus{IsAcknowledgement: true})
	f.receiveRequest(7, false, 9)
	f.receiveRequest(8, false, 9)
	f.receiveRequest(2, false, 9)
	f.receiveRequest(6, false, 9)
	for _, member := range []int{3, 4} {
		f.receiveStatus(member, &wire.DealingStatus{IsAcknowledgement: true})
	}
	if f.countServed(2) != 1 || f.countServed(6) != 1 {
		t.Fatalf("members 2 and 6 got %d and %d dealings, expected 1 each", f.countServed(2), f.countServed(6))
	}
	f.transfers = nil
	f.wait(maxUploadWait)
	if len(f.transfers) != 1 || f.transfers[0].Recipients[0] != 2 || len(f.transfers[0].Dealers) != 0 {
		t.Errorf("transfers are %v, expected an empty one to member 2", f.transfers)
	}
}

func TestPeerThatOwesAcknowledgementGetsOnlyHalfOfTheWindow(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.hold(9)
	f.receiveRequest(2, false, 9)
	f.receiveRequest(3, false, 9)
	f.receiveRequest(2, false, 9)
	f.receiveRequest(4, false, 9)
	if f.countServed(2) != 1 || f.countServed(4) != 1 {
		t.Errorf("members 2 and 4 got %d and %d dealings, expected 1 each", f.countServed(2), f.countServed(4))
	}
}

func TestUploadToOnePeerIsBounded(t *testing.T) {
	isBacklogged := false
	f := newFixture(t, pullMemberCount, func(config *Config) { config.IsBacklogged = func(int) bool { return isBacklogged } })
	f.hold(9, 10, 11)
	for _, expected := range []int{2 * pullMemberCount, 3 * pullMemberCount} {
		for range 10 * pullMemberCount {
			f.runEvent(func() { f.SetConnection(2, true) })
			f.receiveRequest(2, true, 9, 10, 11, 12)
		}
		if count := f.countServed(2); count != expected {
			t.Errorf("the peer got %d dealings, expected %d", count, expected)
		}
		f.wait(transcriptInterval)
	}
	isBacklogged = true
	f.transfers = nil
	f.receiveRequest(3, true, 9)
	if len(f.transfers) > 0 {
		t.Errorf("a backlogged peer got %v, expected no answer", f.transfers)
	}
}

func TestOffersReachEachPeerThatLacksSomethingAndThenStop(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.hold(9)
	f.receiveOffer(2, 9)
	f.wait(tickInterval)
	if f.statusCount != offerFanout {
		t.Errorf("the first interval has %d offers, expected %d", f.statusCount, offerFanout)
	}
	f.wait(time.Minute)
	if f.statusCount != pullMemberCount-2 || f.getWakeTime().IsArmed() {
		t.Errorf("%d offers were sent and the timer is %v, expected %d and none", f.statusCount, f.getWakeTime(), pullMemberCount-2)
	}
}

func TestMemberWithAgreedDealingsOffersOnlyOnceToPeerThatShowsALack(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.runEvent(f.StopOffers)
	f.hold(9)
	f.receiveOffer(2, 9)
	f.wait(time.Minute)
	if f.statusCount != 0 {
		t.Fatalf("%d statuses were sent, expected 0", f.statusCount)
	}
	f.receiveOffer(3)
	f.receiveOffer(3)
	if f.statusCount != 1 {
		t.Errorf("2 statuses of a peer that lacks the dealing got %d answers, expected 1", f.statusCount)
	}
}

func TestInactiveMemberOnlyAnswers(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.isInactive = true
	f.hold(9)
	f.runEvent(func() { f.SetConnection(2, true) })
	f.receiveOffer(3, 10)
	f.wait(time.Minute)
	if f.statusCount != 0 {
		t.Fatalf("an inactive member sent %d statuses, expected 0", f.statusCount)
	}
	for range 3 {
		f.receiveStatus(2, &wire.DealingStatus{IsGreeting: true})
	}
	if f.statusCount != 1 {
		t.Errorf("3 greetings got %d answers, expected 1", f.statusCount)
	}
	f.receiveRequest(2, false, 9)
	if f.countServed(2) != 1 {
		t.Errorf("the request got %d dealings, expected 1", f.countServed(2))
	}
}

func TestHashesAreFetchedFromOneHolderAtATime(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	first, second := chain.Hash{1}, chain.Hash{2}
	for _, holder := range []int{2, 3, 2} {
		f.runEvent(func() { f.WantHashes(holder, []chain.Hash{first, second}) })
	}
	sent := f.takeRequests(2)[0]
	f.runEvent(func() {
		f.isHashHeld[first] = true
		f.AddDealing(9)
		f.HandleBatch(2, Batch{FetchID: sent.id, DealingCount: 1})
	})
	owesHashes := func(holder int) bool { return f.table.peers[holder].wantedHashes.trim(f.table.IsMissing) }
	if hashes := f.takeRequests(3)[0].hashes; !slices.Equal(hashes, []chain.Hash{second}) || owesHashes(2) || !owesHashes(3) {
		t.Errorf("member 3 is asked for %v, expected the hash that member 2 lacks, and no further request to that", hashes)
	}
}

func TestFalseHashesOfOneHolderAreBounded(t *testing.T) {
	f := newFixture(t, pushMemberCount)
	var hashes []chain.Hash
	for index := range 2 * wantedPerMember * pushMemberCount {
		hashes = append(hashes, chain.Hash{byte(index), byte(index >> 8)})
	}
	f.runEvent(func() { f.WantHashes(2, hashes) })
	requestCount := f.answerAll(func(sent sentRequest) {
		f.runEvent(func() { f.HandleBatch(2, Batch{FetchID: sent.id, UnansweredCount: maxBatchLength}) })
	})
	if requestCount != wantedPerMember*pushMemberCount || len(f.downloader.hashes.attempts) > 0 {
		t.Errorf("%d requests left %d attempts, expected %d and 0", requestCount, len(f.downloader.hashes.attempts), wantedPerMember*pushMemberCount)
	}
}

func TestOnlyLaggingMemberOnFullLinkFetchesPartsAndThenRemainders(t *testing.T) {
	wholes, partsFirst := []Form{FormWhole}, []Form{FormWhole, FormPart, FormRemainder}
	for name, test := range map[string]struct {
		acceptsParts, isCongested, isLagging bool
		expected                             []Form
	}{
		"thin link":      {true, true, true, partsFirst},
		"idle link":      {true, false, true, wholes},
		"all are slow":   {true, true, false, wholes},
		"burn hides all": {false, true, true, wholes},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pullMemberCount, func(config *Config) { config.AcceptsParts = test.acceptsParts })
			if test.isCongested {
				f.congestDownlink()
			}
			if test.isLagging {
				f.receiveOffer(2, listRange(101, pullMemberCount)...)
			} else {
				f.announceAll(100)
			}
			var forms []Form
			f.answerAll(func(sent sentRequest) {
				forms = append(forms, sent.form)
				f.deliver(sent)
			})
			if forms = slices.Compact(forms); !slices.Equal(forms, test.expected) || f.table.heldCount != 100 || f.HasParts() {
				t.Errorf("forms %v gave %d whole dealings, expected %v and 100", forms, f.table.heldCount, test.expected)
			}
		})
	}
}

func (f *fixture) deliverRemainder(source, dealer int) {
	sent := f.takeRequests(source)[0]
	if sent.form != FormRemainder || !slices.Equal(sent.dealers, []int{dealer}) {
		f.t.Fatalf("the request is %v, expected the remainder of dealer %d", sent, dealer)
	}
	f.deliver(sent)
}

func TestDeferredRemaindersWaitButNotForEver(t *testing.T) {
	f := newFixture(t, pullMemberCount, func(config *Config) { config.AcceptsParts = true })
	f.runEvent(func() {
		f.AddPart(9)
		f.AddPart(10)
		f.DeferRemainder(9)
	})
	f.receiveOffer(2, 9, 10)
	f.deliverRemainder(2, 10)
	f.wait(remainderPause - time.Millisecond)
	// Neither a late dealing, a further value nor the decision may renew or end the pause.
	f.runEvent(func() {
		f.AddDealing(3)
		f.HandleBatch(3, Batch{DealingCount: 1})
		f.DeferRemainder(9)
		f.DeferAllRemainders()
	})
	f.takeRequests()
	f.wait(time.Millisecond)
	f.deliverRemainder(2, 9)
}

func TestRemaindersAfterTheDecisionWaitForThePauseAfterTheLastPart(t *testing.T) {
	f := newFixture(t, pullMemberCount, func(config *Config) { config.AcceptsParts = true })
	f.runEvent(func() {
		f.AddPart(9)
		f.DeferAllRemainders()
	})
	f.receiveOffer(2, 9)
	f.wait(remainderPause - time.Millisecond)
	f.runEvent(func() {
		f.AddPart(10)
		f.DeferRemainder(10)
	})
	f.receiveOffer(3, 10)
	f.wait(remainderPause - time.Millisecond)
	f.takeRequests()
	f.downloader.window.size = 10 * initialWindowSize
	f.wait(time.Millisecond)
	if f.takeRequests(3, 2); f.downloader.window.size != initialWindowSize {
		t.Errorf("the window has %d bytes after the pause, expected %d", f.downloader.window.size, initialWindowSize)
	}
}

func TestPartsOutsideTheValuesStartThePauseButDoNotRenewIt(t *testing.T) {
	f := newFixture(t, pullMemberCount, func(config *Config) { config.AcceptsParts = true })
	f.runEvent(f.DeferAllRemainders)
	f.wait(remainderPause)
	f.runEvent(func() { f.AddPart(9) })
	f.receiveOffer(2, 9)
	f.wait(remainderPause - time.Millisecond)
	f.runEvent(func() { f.AddPart(10) })
	f.takeRequests()
	f.wait(time.Millisecond)
	f.deliverRemainder(2, 9)
}

func TestRemaindersAfterThePauseKeepAShorterQueue(t *testing.T) {
	for _, hasPaused := range []bool{false, true} {
		f := newFixture(t, pullMemberCount, func(config *Config) { config.AcceptsParts = true })
		for _, dealer := range listRange(101, pullMemberCount) {
			f.runEvent(func() { f.AddPart(dealer) })
		}
		if hasPaused {
			f.runEvent(f.DeferAllRemainders)
			f.wait(remainderPause)
		}
		f.queueDelay = targetQueueDelay * 3 / 4
		f.announceAll(100)
		f.answerAll(f.deliver)
		if size := f.downloader.window.size; (size < initialWindowSize) != hasPaused {
			t.Errorf("the window has %d bytes with hasPaused %v, expected it to shrink only after the pause", size, hasPaused)
		}
	}
}

func TestOnlyMemberOnPartsAsksTheNearestUntriedSourceFirst(t *testing.T) {
	const firstSource, nearSource = 2, 100
	getRoundTrip := func(member int) time.Duration {
		if member == nearSource {
			return time.Millisecond
		}
		return 90 * time.Millisecond
	}
	for phase, expected := range map[downloadPhase]int{fetchingWholes: firstSource, fetchingParts: nearSource} {
		f := newFixture(t, pullMemberCount, func(config *Config) { config.GetRoundTrip = getRoundTrip })
		f.isInactive = true
		for _, source := range []int{firstSource, nearSource, pullMemberCount} {
			f.receiveOffer(source, 9)
		}
		f.isInactive = false
		f.runEvent(func() { f.downloader.setPhase(phase) })
		f.takeRequests(expected)
	}
}

func TestUnaskedPartDoesNotTurnMemberToParts(t *testing.T) {
	f := newFixture(t, pullMemberCount, func(config *Config) { config.AcceptsParts = true })
	f.runEvent(func() { f.AddPart(9) })
	f.receiveOffer(2, 9)
	f.receiveOffer(3, 10)
	if requests := f.takeRequests(2, 3); requests[0].form != FormRemainder || requests[1].form != FormWhole {
		t.Errorf("requests are %v, expected one remainder and one whole dealing", requests)
	}
}

func TestFloodOfDelayedStatusesCountsAsOneSample(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.queueDelay = time.Second
	for range 10 * sampleCount {
		f.receiveOffer(2)
	}
	if f.downloader.window.isCongested() || f.table.getExtraTime() > 0 {
		t.Errorf("one peer made the link congested, or added %v to the timeouts", f.table.getExtraTime())
	}
}

func TestFullQueuesLengthenTimeouts(t *testing.T) {
	f := newFixture(t, pullMemberCount)
	f.congestDownlink()
	f.receiveOffer(2, 9)
	f.receiveOffer(3, 9)
	f.wait(responseTimeout + 3*targetQueueDelay)
	f.takeRequests(2)
	f.wait(responseTimeout)
	f.takeRequests(3)
}

func TestMalformedStatusIsAnError(t *testing.T) {
	f := newFixture(t, pushMemberCount-1)
	for name, status := range map[string]*wire.DealingStatus{
		"long bitmap":        {HeldDealers: make([]byte, pushMemberCount/8+1)},
		"unknown holding":    {HeldDealers: []byte{pushMemberCount/8 - 1: 0x80}},
		"dealer 0":           {RequestId: 1, RequestedDealers: []uint32{0}},
		"unknown dealer":     {RequestId: 1, RequestedDealers: []uint32{pushMemberCount}},
		"request without id": {RequestedDealers: []uint32{1}},
		"long request":       {RequestId: 1, RequestedDealers: slices.Repeat([]uint32{1}, maxBatchLength+1)},
		"unknown form":       {RequestId: 1, RequestedDealers: []uint32{1}, RequestedForm: uint32(FormRemainder + 1)},
	} {
		if f.HandleStatus(2, status) == nil {
			t.Errorf("%s: the status was accepted, expected an error", name)
		}
	}
}

// No sequence of events may leak a part of a window or a claim.
func FuzzEventsLeaveNoStateAfterDisconnection(fuzz *testing.F) {
	fuzz.Add([]byte{0, 2, 255, 0, 3, 254, 1, 2, 9, 2, 2, 1, 3, 3, 3, 4, 4, 200, 5, 2, 1, 6, 3, 0, 7, 2, 0}, []byte{0x0a, 1, 0xff})
	fuzz.Fuzz(func(t *testing.T, events, encodedStatus []byte) {
		const memberCount = 8
		f := newFixture(t, memberCount)
		for event := range slices.Chunk(events[:len(events)/3*3], 3) {
			member, argument := 2+int(event[1])%(memberCount-1), event[2]
			switch event[0] % 8 {
			case 0:
				f.receiveStatus(member, &wire.DealingStatus{HeldDealers: []byte{argument}})
			case 1:
				f.receiveRequest(member, argument > 127, uint32(1+argument%memberCount))
			case 2:
				if len(f.requests) > 0 {
					f.deliver(f.requests[int(argument)%len(f.requests)])
				}
			case 3:
				f.runEvent(func() { f.WantHashes(member, []chain.Hash{{argument}}) })
			case 4:
				f.wait(time.Duration(argument) * 10 * time.Millisecond)
			case 5:
				f.runEvent(func() { f.SetConnection(member, argument > 0) })
			case 6:
				f.publish()
			default:
				if status := (&wire.DealingStatus{}); proto.Unmarshal(encodedStatus, status) == nil {
					f.runEvent(func() { _ = f.HandleStatus(member, status) })
				}
			}
		}
		for _, member := range listRange(2, memberCount) {
			f.runEvent(func() { f.SetConnection(member, false) })
		}
		f.wait(time.Minute)
		d := &f.downloader
		counts := []int{d.window.usedSize, f.uploader.window.usedSize, d.obtainableCount, d.dealerRequestCount, d.hashes.activeCount, len(d.candidates.sources)}
		if slices.Max(counts) != 0 || slices.Min(counts) != 0 || f.getWakeTime().IsArmed() {
			t.Errorf("counts are %v and the timer is %v, expected only zeros", counts, f.getWakeTime())
		}
	})
}
