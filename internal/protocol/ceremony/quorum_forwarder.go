package ceremony

import (
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// decisionFanout is the number of peers to which a member forwards a decision. Each of those forwards it in turn.
const decisionFanout = 12

// quorumForwarder passes on the quorums that this member has acted on. Malicious members can complete a quorum at one
// member alone, and the others would lose views until a sync found it.
//
// Hundreds of members can be locked on a quorum that the others have just missed. So a member that leaves a view says which
// prevotes it holds, and gets only those that complete the quorum.
type quorumForwarder struct {
	// justification is the ballot whose prevotes the members in justified hold, or were sent.
	justification agreement.Ballot
	justified     *committee.Set
	// leavers holds the members that have left a view since the last call of forwardJustification.
	leavers []int
	// heldPrevotes holds the last statement of each member.
	heldPrevotes map[int]heldPrevotes
	// ownRequest is the last view for which this member has asked.
	ownRequest uint32
	// isInformed marks the members that were sent the decision, by their index in the uniform peer order.
	isInformed [decisionFanout]bool
}

type heldPrevotes struct {
	ballot  agreement.Ballot
	authors *committee.Set
}

func (c *Ceremony) handleHeldPrevotes(sender int, held *wire.HeldPrevotes) error {
	stage, maxSize := Stage(held.GetStage()), (c.parameters.memberCount+7)/8
	if (stage != StageDealings && stage != StageReports) || len(held.GetValue()) != hashSize || len(held.GetAuthors()) > maxSize {
		return fmt.Errorf("held prevotes have stage %d, %d bytes of value and %d of authors, expected 1 or 2, %d and at most %d",
			stage, len(held.GetValue()), len(held.GetAuthors()), hashSize, maxSize)
	}
	f := &c.admission.selectStage(stage).forwarder
	if f.heldPrevotes == nil {
		f.heldPrevotes = map[int]heldPrevotes{}
	}
	ballot := agreement.Ballot{View: held.GetView(), Value: chain.Hash(held.GetValue())}
	f.heldPrevotes[sender] = heldPrevotes{ballot, c.parameters.committee.DecodeSet(held.GetAuthors())}
	f.addLeaver(sender)
	return nil
}

func (f *quorumForwarder) addLeaver(member int) {
	if f.justified != nil && !f.justified.Contains(member) && !slices.Contains(f.leavers, member) {
		f.leavers = append(f.leavers, member)
	}
}

// reportPrevotes runs before this member's view change is sent. It names the value of the ending view that may have a quorum.
func (f *quorumForwarder) reportPrevotes(s *stageState, outbox *outbox) {
	requested := s.agreement.GetRequestedView(s.self)
	if requested == f.ownRequest {
		return
	}
	f.ownRequest = requested
	best := topic{kind: KindPrevote, stage: s.stage, view: min(s.agreement.GetView(), requested-1)}
	for _, value := range s.agreement.ListSupportedValues() {
		if candidate := (topic{KindPrevote, s.stage, best.view, value}); s.transcript.voteWeights[candidate] > s.transcript.voteWeights[best] {
			best = candidate
		}
	}
	if s.transcript.voteWeights[best] == 0 {
		return
	}
	authors := s.committee.NewSet()
	for _, prevote := range s.transcript.byTopic[best] {
		authors.Add(prevote.Author)
	}
	held := &wire.HeldPrevotes{Stage: uint32(s.stage), View: best.view, Value: best.subject[:], Authors: authors.Encode()}
	frame := &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_HeldPrevotes{HeldPrevotes: held}}
	outbox.send(Envelope{Recipients: s.peers.listConnected(), Frame: frame, IsImmediate: true})
}

// forwardJustification completes a prevote quorum of an earlier view, once, at each member that leaves that view without
// it. The next proposer then proposes a value that this member can vote for, and the voters accept this member's proposal.
func (f *quorumForwarder) forwardJustification(s *stageState, outbox *outbox) {
	f.reportPrevotes(s, outbox)
	ballot, isNeeded := s.agreement.GetJustification()
	if !isNeeded {
		return
	}
	if f.justified == nil || ballot != f.justification {
		f.justification = ballot
		f.justified = s.committee.NewSet()
		f.leavers = s.peers.listConnected()
	}
	prevotes := s.transcript.byTopic[topic{KindPrevote, s.stage, ballot.View, ballot.Value}]
	var uninformed []int
	for _, member := range f.leavers {
		switch held := f.heldPrevotes[member]; {
		case !s.peers.isConnected(member) || s.transcript.hasStatement(KindPrecommit, s.stage, ballot.View, member):
		case held.authors != nil && held.ballot == ballot:
			f.justified.Add(member)
			outbox.forwardMessages([]int{member}, s.self, held.completeQuorum(prevotes))
		case s.agreement.GetRequestedView(member) > ballot.View:
			f.justified.Add(member)
			uninformed = append(uninformed, member)
		}
	}
	f.leavers = nil
	if len(uninformed) > 0 {
		outbox.forwardMessages(uninformed, s.self, prevotes)
	}
}

// completeQuorum adds and returns the first of prevotes with which the held ones become a quorum.
func (h heldPrevotes) completeQuorum(prevotes []*Message) (added []*Message) {
	for _, prevote := range prevotes {
		if !h.authors.HasQuorum() && h.authors.Add(prevote.Author) {
			added = append(added, prevote)
		}
	}
	return added
}

// forwardDecision sends the precommit quorum, once, to some members that ask for a later view, in which this one would
// not vote.
func (f *quorumForwarder) forwardDecision(s *stageState, outbox *outbox) {
	ballot, isDecided := s.agreement.GetDecision()
	if !isDecided {
		return
	}
	for index, member := range s.peers.uniformOrder[:min(decisionFanout, s.memberCount)] {
		if !f.isInformed[index] && s.agreement.GetRequestedView(member) > ballot.View && s.peers.isConnected(member) {
			f.isInformed[index] = true
			outbox.forwardMessages([]int{member}, s.self, s.transcript.byTopic[topic{KindPrecommit, s.stage, ballot.View, ballot.Value}])
		}
	}
}
