package ceremony

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func (f *fixture) signRealDealing(dealer int) *Message {
	return f.signAs(dealer, Message{Kind: KindDealing, Body: f.session.Deal(dealer, f.keys[dealer-1].DealingSeed())})
}

func TestDealingWithAnotherBodyIsBlamedOnItsSender(t *testing.T) {
	f := newWeightedFixture(t, chain.DealersAll, 2, 2, 2, 1)
	dealing := f.signRealDealing(3)
	for _, body := range [][]byte{dkgtest.CorruptShares(f.session, dealing.Body, 1), dealing.Body[1:], nil} {
		changed := *dealing
		changed.Body = body
		output, err := f.HandleFrame(f.clock.Instant, 2, f.buildBatchFrame(&changed))
		if err == nil || len(output.Jobs) > 0 || f.transcript.hasMessage(KindDealing, 3) {
			t.Fatalf("a body of %d bytes gave the error %v and %d jobs, expected an error and no dealing", len(body), err, len(output.Jobs))
		}
	}
	if jobs := f.deliverMessages(dealing).Jobs; len(jobs) != 1 || len(jobs[0].Run().Shares) != 2 {
		t.Errorf("the real dealing gave %d jobs, expected one with 2 shares", len(jobs))
	}
}

func TestStoredDealingWithAnotherBodyIsRefused(t *testing.T) {
	f := newWeightedFixture(t, chain.DealersAll, 2, 2, 2, 1)
	dealing := f.signRealDealing(3)
	dealing.Body = dkgtest.CorruptShares(f.session, dealing.Body, 1)
	f.outbox.storeMessage(messagePrefix, dealing)
	_, err := New(f.config, slices.AppendSeq(f.outbox.output.Records, maps.Values(f.records)))
	if err == nil || !strings.Contains(err.Error(), "does not match its subject") {
		t.Errorf("error is %v, expected one about the subject", err)
	}
}

func TestVotingStartsAtAnnouncedAt(t *testing.T) {
	announcedAt := testStart.Add(-time.Hour)
	f := newCustomFixture(t, 4, &chain.Announcement{ProtocolVersion: chain.ProtocolVersion3, AnnouncedAt: announcedAt})
	clear(f.records)
	f.restart(announcedAt.Add(-time.Second))
	wasVoting := f.IsVoting()
	f.runUntil(announcedAt)
	if wasVoting || !f.IsVoting() {
		t.Errorf("IsVoting is %t before announced_at and %t at it, expected false and true", wasVoting, f.IsVoting())
	}
}

// Three members hold 90% of the weight.
func listSkewedWeights() []int { return slices.Concat(slices.Repeat([]int{1}, 30), []int{90, 90, 90}) }

func TestLowestRankFollowsWeight(t *testing.T) {
	const viewCount = 200
	f := newWeightedFixture(t, chain.DealersAll, listSkewedWeights()...)
	lightWinCount := 0
	for view := range viewCount {
		lowestRank, winner := uint64(math.MaxUint64), 0
		for member := 1; member <= f.memberCount; member++ {
			ticket := f.session.DrawTicket(member, int(StageDealings), view, f.keys[member-1].EncryptionSecret())
			if rank := f.rankTicket(ticket, member); rank < lowestRank && f.isWinningTicket(ticket, member) {
				lowestRank, winner = rank, member
			}
		}
		if winner <= 30 {
			lightWinCount++
		}
	}
	if lightWinCount < 8 || lightWinCount > 34 {
		t.Errorf("light members won %d of %d views, expected about 20", lightWinCount, viewCount)
	}
}

func TestRelaysAreDrawnByWeight(t *testing.T) {
	f := newWeightedFixture(t, chain.DealersAll, listSkewedWeights()...)
	for _, key := range f.keys {
		peers := newPeerTable(f.parameters, Config{Key: key}, &f.clock, &f.outbox)
		if first := peers.order[:relayCount]; slices.Max(first) <= 30 {
			t.Errorf("the relays %v are all light, expected a heavy member", first)
		}
	}
}

func TestLargeSendsAreSplitIntoValidBatches(t *testing.T) {
	reveal := &Message{Kind: KindReveal, Body: make([]byte, shareSize*(dkg.MaxShareCount-1)/3)}
	for _, messages := range [][]*Message{
		slices.Repeat([]*Message{{Kind: KindPrevote}}, chain.MaxWeightedCommitteeSize), slices.Repeat([]*Message{reveal}, 200),
	} {
		var sender outbox
		sender.sendMessages([]int{2}, messages)
		count := 0
		for _, envelope := range sender.output.Envelopes {
			decoded, err := DecodeBatch(envelope.Frame.GetBatch())
			require.NoError(t, err)
			count += len(decoded)
			if size := len(envelope.Frame.GetBatch().GetMessages()); size > 1<<20 {
				t.Errorf("batch has %d bytes, expected at most 1 MiB", size)
			}
		}
		if count != len(messages) {
			t.Errorf("the batches have %d messages, expected %d", count, len(messages))
		}
	}
}

func TestLargestDealingFitsOneFetchReply(t *testing.T) {
	const threshold = dkg.MaxShareCount - (dkg.MaxShareCount-1)/3
	session, err := dkg.NewWeightedSession([32]byte{}, threshold, slices.Repeat([]dkg.Member{{Weight: dkg.MaxShareCount / 4}}, 4))
	require.NoError(t, err)
	if size := session.DealingSize(); size > maxFetchReplySize {
		t.Errorf("dealing has %d bytes, expected at most %d", size, maxFetchReplySize)
	}
}

// W is 28, f is 9 and t is 10. Members 7 and 6 are the primary dealers, and member 1 is the second substitute.
func newThresholdFixture(t *testing.T) *fixture {
	return newWeightedFixture(t, chain.DealersThreshold, 4, 1, 2, 3, 5, 6, 7)
}

func TestThresholdValueHasWeightTAndNoSurplus(t *testing.T) {
	f := newThresholdFixture(t)
	dealings := map[int]*Message{}
	for dealer := 2; dealer <= f.memberCount; dealer++ {
		dealings[dealer] = f.signRealDealing(dealer)
	}
	// The own value, and so what this member requires, is that of members 5 and 6.
	f.deliverMessages(dealings[5], dealings[6])
	f.runUntil(testStart.Add(time.Second))
	for _, dealer := range []int{2, 3, 4, 7} {
		f.deliverMessages(dealings[dealer])
	}
	for _, test := range []struct {
		dealers             []int
		isValid, isAccepted bool
	}{
		{[]int{5, 6}, true, true}, {[]int{6, 7}, true, true}, {[]int{5, 7}, true, false}, {[]int{2, 3, 6}, false, false},
		{[]int{5, 6, 7}, false, false}, {[]int{2, 4, 6}, true, false}, {[]int{2, 3, 4, 5}, false, false},
	} {
		var entries []*Message
		for _, dealer := range test.dealers {
			entries = append(entries, dealings[dealer])
		}
		value := f.dealings.values.addEntries(entries)
		isValid := f.dealings.values.isValid(value)
		if isAccepted := isValid && !f.dealings.objectsTo(value); isValid != test.isValid || isAccepted != test.isAccepted {
			t.Errorf("dealers %v are valid: %t and accepted: %t, expected %t and %t", test.dealers, isValid, isAccepted, test.isValid, test.isAccepted)
		}
	}
}

// W is 27, f is 8 and t is 11. The malicious members are the second primary dealer and the two lightest, which deal unasked.
func TestSubstituteThatWasNeverAskedIsNotAbsent(t *testing.T) {
	f := newWeightedFixture(t, chain.DealersThreshold, 3, 8, 4, 4, 4, 2, 2)
	first := f.signRealDealing(f.dealers.order[1])
	second := f.signAs(first.Author, Message{Kind: KindDealing, Body: dkgtest.CorruptShares(f.session, first.Body, 1)})
	entries := []*Message{f.signRealDealing(2), f.signRealDealing(6), f.signRealDealing(7)}
	f.runJobs(f.deliverMessages(entries[0], first).Jobs)
	f.runJobs(f.deliverMessages(second, entries[1], entries[2]).Jobs)
	if value := f.dealings.values.addEntries(entries); !f.dealings.values.isValid(value) || f.dealings.objectsTo(value) {
		t.Fatal("the member refuses the value that replaces the dealer with two dealings")
	}
	f.deliverFromOthers(Message{Kind: KindReport, Subject: f.decideValue(StageDealings, entries...)})
	f.decideValue(StageReports)
	if f.guard.hasSigned(KindDealing) || len(f.Status().Qualified) != len(entries) {
		t.Fatalf("the qualified dealers are %v, expected %d, and no dealing of this member", f.Status().Qualified, len(entries))
	}
	var violation error
	if slices.Contains(f.Status().Absent, f.getMemberID(f.self)) {
		violation = errors.New("the member is absent, but no rule asked it to deal")
	}
	require.KnownBug(t, "threshold-1", violation)
}

func TestOnlyPrimaryDealingsAreBurnedBeforeTheDecision(t *testing.T) {
	f := newThresholdFixture(t)
	for dealer := 2; dealer <= f.memberCount; dealer++ {
		if jobs := f.deliverMessages(f.signRealDealing(dealer)).Jobs; (len(jobs) == 1) != (dealer >= 6) {
			t.Errorf("the dealing of member %d started %d jobs, expected one only for members 6 and 7", dealer, len(jobs))
		}
	}
}

func TestSubstituteDealsOnlyForMissingWeight(t *testing.T) {
	stepTime := failureTimeout + computeNetworkHopTime(7, 0)
	for _, test := range []struct {
		name    string
		dealers []int
		// stepCount is the number of timeouts before member 1 deals, or 0 if it never does.
		stepCount int
	}{
		{"no fault", []int{6, 7}, 0}, {"first substitute suffices", []int{5, 6}, 0},
		{"first substitute is too light", nil, 1}, {"first substitute is silent", []int{6}, 2},
	} {
		f := newThresholdFixture(t)
		for _, dealer := range test.dealers {
			f.deliverMessages(f.signRealDealing(dealer))
		}
		for step := range 4 {
			f.runUntil(testStart.Add(time.Duration(step+1)*stepTime - time.Millisecond))
			if expected := test.stepCount > 0 && step >= test.stepCount; f.guard.hasSigned(KindDealing) != expected {
				t.Errorf("%s: after %d timeouts the member has dealt: %t, expected %t", test.name, step, !expected, expected)
			}
		}
	}
}

// newCheckFixture returns a member with one worker, and the real dealings of all others. It has a middle position,
// because the cost of a check grows with the share index.
func newCheckFixture(t testing.TB, memberCount int, protocolVersion uint32) (f *fixture, dealings []*Message) {
	f = newVersionedFixture(t, memberCount, protocolVersion)
	f.config.JobLimit = 1
	f.config.Key = f.keys[memberCount/2]
	clear(f.records)
	f.restart(testStart.Add(-time.Second))
	for dealer := 1; dealer <= memberCount; dealer++ {
		if dealer != f.self {
			dealings = append(dealings, f.signRealDealing(dealer))
		}
	}
	return f, dealings
}

// runChecks starts with an empty disk, delivers dealings during the first job, and returns the result of every job.
func (f *fixture) runChecks(dealings []*Message) (results []VerifyResult) {
	clear(f.records)
	f.restart(testStart.Add(-time.Second))
	jobs := f.HandleTimer(toInstant(testStart)).Jobs
	for _, dealing := range dealings {
		jobs = append(jobs, f.deliverMessages(dealing).Jobs...)
	}
	for ; len(jobs) > 0; jobs = jobs[1:] {
		result := jobs[0].Run()
		results = append(results, result)
		jobs = append(jobs, f.HandleResult(f.clock.Instant, result).Jobs...)
	}
	return results
}

func TestDealingsThatAreCheckedInAdvanceGetTheirOwnJobAndVerdict(t *testing.T) {
	f, dealings := newCheckFixture(t, minAdvanceCount+8, chain.ProtocolVersion3)
	cheated := dealings[len(dealings)-2]
	*cheated = *f.signAs(cheated.Author, Message{Kind: KindDealing, Body: dkgtest.CorruptShares(f.session, cheated.Body, f.self)})
	results := f.runChecks(dealings)
	if len(results) != f.memberCount || f.verification.advanceVerdicts[cheated.Hash] == nil {
		t.Fatalf("%d jobs and %d verdicts in advance, expected %d jobs and a batch", len(results), len(f.verification.advanceVerdicts), f.memberCount)
	}
	for _, result := range results {
		expected := dkgtest.VerifyDealing(f.session, result.Dealer, f.transcript.byKey[result.DealingHash].Body, f.self, f.config.Key.EncryptionSecret())
		if !slices.Equal(result.Shares, expected.Shares) || !slices.Equal(result.Complaint, expected.Complaint) {
			t.Errorf("the result for member %d differs from a separate check", result.Dealer)
		}
	}
}

// startLargeCeremony returns the body of the member's own dealing, and the jobs that it has started.
func startLargeCeremony(t *testing.T, burn time.Duration) (f *fixture, body []byte, jobs []VerifyJob) {
	f = newVersionedFixture(t, 102, chain.ProtocolVersion3)
	f.config.JobLimit = 1
	f.config.Burn = burn
	clear(f.records)
	f.restart(testStart.Add(-time.Second))
	jobs = f.HandleTimer(toInstant(testStart)).Jobs
	return f, f.transcript.listByAuthor(KindDealing, f.self)[0].Body, jobs
}

func TestOnlyShortBurnsWaitForBatch(t *testing.T) {
	for burn, expectedCount := range map[time.Duration]int{0: 102/3 + 1, shortBurn: 1} {
		f, body, jobs := startLargeCeremony(t, burn)
		count := 1
		for ; len(jobs) == 0; count++ {
			jobs = f.deliverMessages(f.signAs(count+1, Message{Kind: KindDealing, Body: body})).Jobs
		}
		if count != expectedCount || len(jobs[0].dealings) != count {
			t.Errorf("with a burn of %v, a job checks %d of %d dealings, expected all of %d", burn, len(jobs[0].dealings), count, expectedCount)
		}
	}
}

func TestReadyMemberChecksIncompleteBatch(t *testing.T) {
	f, body, jobs := startLargeCeremony(t, 0)
	for dealer := 2; dealer <= f.memberCount; dealer++ {
		jobs = append(jobs, f.deliverMessages(f.signAs(dealer, Message{Kind: KindDealing, Body: body})).Jobs...)
		for ; len(jobs) > 0; jobs = jobs[1:] {
			jobs = append(jobs, f.HandleResult(f.clock.Instant, jobs[0].Run()).Jobs...)
		}
	}
	if count := f.verification.countResults(); count != f.memberCount {
		t.Errorf("%d dealings have a result, expected %d", count, f.memberCount)
	}
}
