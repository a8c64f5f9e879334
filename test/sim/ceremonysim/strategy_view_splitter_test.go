package ceremonysim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// viewSplitter fails every view of version 2 that malicious members can fail. They withhold their votes, and keep dealings
// and complaints in reserve. One splits view 0, and one more reaches some of the members just before each lottery. By default,
// their proposals name entries that do not exist.
type viewSplitter struct {
	*planSetup
	attacks  []attack
	reserves map[ceremony.Stage][]*ceremony.Message
	// disturbedCounts is also the next view to disturb.
	disturbedCounts map[ceremony.Stage]int
}

func (s *planSetup) installViewSplitter() {
	splitter := &viewSplitter{planSetup: s, reserves: map[ceremony.Stage][]*ceremony.Message{}, disturbedCounts: map[ceremony.Stage]int{}}
	for _, member := range s.faulty {
		for _, added := range []strategy{withheldVotes, withheldFetchReplies, {"view_splitter", splitter.installStrategy}} {
			s.getNode(member).attacker.addStrategy(added)
		}
	}
	s.sendHooks = append(s.sendHooks, splitter.disturbView)
}

func (r *viewSplitter) installStrategy(a attack) {
	r.attacks = append(r.attacks, a)
	reserve := func(stage ceremony.Stage) func(int, *ceremony.Message) *ceremony.Message {
		return func(_ int, message *ceremony.Message) *ceremony.Message {
			if known := r.ledger.bySignature[message.Signature]; !slices.Contains(r.reserves[stage], known) {
				r.reserves[stage] = append(r.reserves[stage], known)
			}
			return nil
		}
	}
	if len(r.attacks)%2 == 0 && r.plan.isDefault("split_views.stages") {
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
		if r.plan.getValue("split_views.proposals") == "valid" {
			return proposal
		}
		return a.forgeProposal(proposal, [][]byte{make([]byte, min(a.quorum, a.memberCount)*hashSize)})
	})
}

func (r *viewSplitter) disturbView(author *node, message *ceremony.Message) {
	view := int(message.View)
	isTrigger := message.Kind == ceremony.KindViewChange || (message.Kind == ceremony.KindPrevote && view == 0)
	if !author.isHonest() || !isTrigger || view != r.disturbedCounts[message.Stage] || view >= len(r.reserves[message.Stage]) {
		return
	}
	r.disturbedCounts[message.Stage]++
	recipients, delay := r.honest, time.Duration(0)
	if view > 0 {
		recipients = r.selectSubset(r.honest, r.plan["split_views"])
		delay = r.plan.getDuration("split_views.delay")
	}
	r.After(delay, func() {
		for _, a := range r.attacks {
			a.sendMessages(recipients, r.reserves[message.Stage][view])
		}
	})
}
