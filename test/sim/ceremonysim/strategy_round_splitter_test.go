package ceremonysim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// roundSplitter fails every round of version 2 that malicious members can fail. They withhold their votes, and keep dealings
// and complaints in reserve. One splits round 0, and one more reaches some of the members just before each lottery. By default,
// their proposals name entries that do not exist.
type roundSplitter struct {
	*planSetup
	attacks  []attack
	reserves map[ceremony.Stage][]*ceremony.Message
	// releasedCounts is also the next round to disturb.
	releasedCounts map[ceremony.Stage]int
}

func (s *planSetup) installRoundSplitter() {
	splitter := &roundSplitter{planSetup: s, reserves: map[ceremony.Stage][]*ceremony.Message{}, releasedCounts: map[ceremony.Stage]int{}}
	for _, member := range s.faulty {
		for _, added := range []strategy{withheldVotes, withheldFetchReplies, {"round_splitter", splitter.installStrategy}} {
			s.getNode(member).attacker.addStrategy(added)
		}
	}
	s.sendHooks = append(s.sendHooks, splitter.disturbRound)
}

func (r *roundSplitter) installStrategy(a attack) {
	r.attacks = append(r.attacks, a)
	reserve := func(stage ceremony.Stage) func(int, *ceremony.Message) *ceremony.Message {
		return func(_ int, message *ceremony.Message) *ceremony.Message {
			if known := r.ledger.bySignature[message.Signature]; !slices.Contains(r.reserves[stage], known) {
				r.reserves[stage] = append(r.reserves[stage], known)
			}
			return nil
		}
	}
	if len(r.attacks)%2 == 0 && r.plan.isDefault("split_rounds.stages") {
		a.rewriteKind(ceremony.KindDealing, reserve(ceremony.StageDealings))
	} else {
		a.corruptShares([]int{a.member})
		a.rewriteKind(ceremony.KindComplaint, reserve(ceremony.StageReports))
	}
	a.rewriteKind(ceremony.KindReport, func(_ int, report *ceremony.Message) *ceremony.Message {
		// With a valid report, the member is not skipped as a scheduled proposer.
		return a.forgeMessage(ceremony.Message{Kind: ceremony.KindReport, Subject: report.Subject})
	})
	a.rewriteKind(ceremony.KindProposal, func(_ int, proposal *ceremony.Message) *ceremony.Message {
		if r.plan.getValue("split_rounds.proposals") == "valid" {
			return proposal
		}
		return a.forgeProposal(proposal, [][]byte{make([]byte, min(a.quorum, a.memberCount)*hashSize)})
	})
}

func (r *roundSplitter) disturbRound(author *node, message *ceremony.Message) {
	round := int(message.Round)
	isTrigger := message.Kind == ceremony.KindRoundChange || (message.Kind == ceremony.KindPrevote && round == 0)
	if !author.isHonest() || !isTrigger || round != r.releasedCounts[message.Stage] || round >= len(r.reserves[message.Stage]) {
		return
	}
	r.releasedCounts[message.Stage]++
	recipients, delay := r.honest, time.Duration(0)
	if round > 0 {
		recipients = r.selectSubset(r.honest, r.plan["split_rounds"])
		delay = r.plan.getDuration("split_rounds.delay")
	}
	r.After(delay, func() {
		for _, a := range r.attacks {
			a.sendMessages(recipients, r.reserves[message.Stage][round])
		}
	})
}
