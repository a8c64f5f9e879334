//go:build e2e

package ceremonysim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// lotteryAttack aims at one honest victim, whose prevote every quorum needs because the malicious members withhold theirs.
type lotteryAttack struct {
	*viewSplitter
	// nonVictims holds the other honest members.
	nonVictims []int
}

// requireNoFailedLottery runs an attack in a full mesh, and with missing links.
func requireNoFailedLottery(t *testing.T, install func(*lotteryAttack), furtherPlans ...string) {
	for _, version := range []uint32{chain.ProtocolVersion2, chain.ProtocolVersion3} {
		for _, text := range append([]string{"missing_links=0", "missing_links=2"}, furtherPlans...) {
			t.Run(fmt.Sprintf("version_%d/%s", version, text), func(t *testing.T) {
				sim.RunSeeds(t, sim.SeedRange{Count: 9}, func(seed uint64, counters sim.Counters) error {
					result := measureLotteryAttack(version, seed, counters, text, install)
					t.Logf("seed %d: delay %v, view %d", seed, result.getDelay(), result.highestView)
					return cmp.Or(result.violation, result.checkLotteries())
				})
			})
		}
	}
}

func measureLotteryAttack(version uint32, seed uint64, counters sim.Counters, text string, install func(*lotteryAttack)) measurement {
	spec := committeeSpec{protocolVersion: version, memberCount: 31, timeout: fullTimeout + time.Duration(seed)*time.Second}
	timing := defaultTiming
	timing.workerCount = 3
	s := newTimedSimulation(seed, spec, timing, counters)
	setup := &planSetup{simulation: s, plan: mustSucceed(parsePlan(text)), faulty: s.drawMembers(s.faultLimit)}
	setup.orderHonestMembers()
	setup.removeHonestLinks()
	setup.configureHonestMachines()
	splitter := &viewSplitter{planSetup: setup, reserves: map[ceremony.Stage][]*ceremony.Message{}}
	for _, member := range setup.faulty {
		s.getNode(member).makeMalicious(withheldVotes, withheldFetchReplies, silentProposer, strategy{"view_splitter", splitter.installStrategy})
	}
	s.victim = setup.honest[s.quorum-1]
	install(&lotteryAttack{splitter, setup.honest[:s.quorum-1]})
	return s.measureRun()
}

func (m measurement) checkLotteries() error {
	if m.failedLotteryCount > 0 {
		return fmt.Errorf("%d lotteries with an honest winner failed, expected none", m.failedLotteryCount)
	}
	return nil
}

// sendFromNearest sends through the malicious member with the shortest delay to each recipient.
func (l *lotteryAttack) sendFromNearest(recipients []int, messages ...*ceremony.Message) {
	for _, recipient := range recipients {
		getDelay := func(a attack) time.Duration { return sim.GetRegionDelay(a.address, l.getNode(recipient).address) }
		nearest := slices.MinFunc(l.attacks, func(a, b attack) int { return cmp.Compare(getDelay(a), getDelay(b)) })
		nearest.sendMessages([]int{recipient}, messages...)
	}
}

// forgeForAll signs a message as each malicious member.
func (l *lotteryAttack) forgeForAll(message *ceremony.Message) (forged []*ceremony.Message) {
	for _, a := range l.attacks {
		forged = append(forged, a.forgeMessage(*message))
	}
	return forged
}

// observeCount calls react when count honest members have sent the same statement of a kind.
func (l *lotteryAttack) observeCount(kind ceremony.Kind, count int, react func(*ceremony.Message)) {
	counts := map[statement]int{}
	l.sendHooks = append(l.sendHooks, func(author *node, message *ceremony.Message) {
		if author.isHonest() && message.Kind == kind {
			counts[getStatement(message)]++
			if counts[getStatement(message)] == count {
				react(message)
			}
		}
	})
}

// splitSecondStage gives a complaint to one member, just before the first prevotes.
func (l *lotteryAttack) splitSecondStage() {
	l.observeCount(ceremony.KindReport, l.quorum, func(*ceremony.Message) {
		l.sendFromNearest(l.nonVictims[l.faultLimit:][:1], l.reserves[ceremony.StageReports][0])
	})
}

// hideLocks completes each view's prevote quorum at the victim alone, as the others enter the next view.
func (l *lotteryAttack) hideLocks() {
	l.splitSecondStage()
	var supported *ceremony.Message
	l.observeCount(ceremony.KindPrevote, l.quorum-l.faultLimit, func(prevote *ceremony.Message) { supported = prevote })
	l.observeCount(ceremony.KindViewChange, 1, func(request *ceremony.Message) { l.sendFromNearest(l.nonVictims, l.forgeForAll(request)...) })
	l.observeCount(ceremony.KindViewChange, l.quorum-1, func(*ceremony.Message) { l.sendFromNearest([]int{l.victim}, l.forgeForAll(supported)...) })
}

// splitFirstStage gives a dealing to one member, just before the first prevotes.
func (l *lotteryAttack) splitFirstStage(holder int) {
	l.At(ceremonyStart.Add(l.timing.dealingWindow-50*time.Millisecond), func() {
		l.sendFromNearest([]int{holder}, l.reserves[ceremony.StageDealings][0])
	})
	for _, a := range l.attacks {
		a.addStrategy(viewInflation)
	}
}

// contestDealers gives one more dealer's second dealing to all but the victim, just before each lottery's proposals.
func (l *lotteryAttack) contestDealers() {
	l.splitFirstStage(l.victim)
	l.observeCount(ceremony.KindViewChange, l.quorum-l.faultLimit, func(request *ceremony.Message) {
		// The members with even indexes have published their dealings.
		if index := 2 * int(request.View-1); request.Stage == ceremony.StageDealings && index < len(l.attacks) {
			l.After(200*time.Millisecond, func() { l.sendFromNearest(l.nonVictims, l.attacks[index].forgeSecondDealing()) })
		}
	})
}

func TestHiddenLocksFailNoLottery(t *testing.T) {
	requireNoFailedLottery(t, (*lotteryAttack).hideLocks, "slow_commit=100ms,slow_commit.on=all")
}

func TestLateSecondDealingsFailNoLottery(t *testing.T) {
	requireNoFailedLottery(t, (*lotteryAttack).contestDealers)
}

// blockLinksToWinners removes the victim's links to the winners of the first lotteries.
func (l *lotteryAttack) blockLinksToWinners() {
	for turn := range 3 {
		l.network.BlockLink(l.getNode(l.victim).address, l.getNode(l.findProposer(ceremony.StageDealings, turn)).address)
	}
}

// The winner cannot fetch the dealing that only the victim holds and requires.
func TestObjectorWithoutLinkToWinnerFailsNoLottery(t *testing.T) {
	requireNoFailedLottery(t, func(l *lotteryAttack) {
		l.blockLinksToWinners()
		l.contestDealers()
	})
}

// Only the winner gets a second dealing, so all others object when it omits that dealer.
func TestSecondDealingAtWinnerAloneFailsNoLottery(t *testing.T) {
	requireNoFailedLottery(t, func(l *lotteryAttack) {
		l.blockLinksToWinners()
		l.splitFirstStage(l.nonVictims[0])
		winner := l.findProposer(ceremony.StageDealings, 0)
		l.observeCount(ceremony.KindViewChange, l.quorum-l.faultLimit, func(request *ceremony.Message) {
			if request.Stage == ceremony.StageDealings && int(request.View) == l.countLeaderlessViews() {
				l.After(100*time.Millisecond, func() { l.sendFromNearest([]int{winner}, l.attacks[0].forgeSecondDealing()) })
			}
		})
	})
}

func TestHiddenLocksFailNoLotteryOnSlowDisks(t *testing.T) {
	var firstFailure error
	for seed := uint64(0); seed < 16 && firstFailure == nil; seed++ {
		result := measureLotteryAttack(chain.ProtocolVersion2, seed, sim.Counters{}, "slow_commit=200ms,slow_commit.on=all", (*lotteryAttack).hideLocks)
		require.NoError(t, result.violation)
		firstFailure = result.checkLotteries()
	}
	require.KnownBug(t, "K16", firstFailure)
}

func TestDistantMemberFailsNoLottery(t *testing.T) {
	distant := mustSucceed(parsePlan("split_views=half missing_links=2 leading/1=0 leading/2=0 slow_link=200ms views=view_inflation"))
	result := runTrial(trial{protocolVersion: chain.ProtocolVersion2, memberCount: 25, workerCount: 16, plan: distant, seed: 8})
	require.NoError(t, result.violation)
	require.KnownBug(t, "K16", result.checkLotteries())
}
