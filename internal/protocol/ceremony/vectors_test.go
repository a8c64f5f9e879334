package ceremony

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// ceremonyVector freezes what a member of protocol version 3 signs, sends and derives. test/interop recomputes it with other libraries.
type ceremonyVector struct {
	ChainID      string              `json:"chain_id"`
	Announcement *chain.Announcement `json:"announcement"`
	// Messages holds the dealings, the complaints, and all that member 1 has signed.
	Messages    []messageVector `json:"messages"`
	Shares      api.HexBytes    `json:"shares_of_member_1,omitempty"`
	Certificate api.HexBytes    `json:"certificate"`
}

type messageVector struct {
	Kind      string          `json:"kind"`
	Author    int             `json:"author"`
	Stage     Stage           `json:"stage"`
	View      uint32          `json:"round"`
	Subject   chain.Hash      `json:"subject"`
	Body      api.HexBytes    `json:"body"`
	Signature chain.Signature `json:"signature"`
	Hash      chain.Hash      `json:"hash"`
}

// The dealers that cheat in the vectors. The first is disqualified, and the victim of the second complains after the decision.
const (
	provenCheater    = 2
	qualifiedCheater = 3
	lateVictim       = 8
)

// newVectorFixture has W = 13, f = 4 and t = 7. Members 1 to 3 are the primary dealers.
func newVectorFixture(t *testing.T, dealers chain.Dealers) *fixture {
	return newCustomFixture(t, 9, &chain.Announcement{
		ProtocolVersion: chain.ProtocolVersion3, Weights: []int{3, 2, 2, 1, 1, 1, 1, 1, 1}, Threshold: 7, Dealers: dealers, AnnouncedAt: testStart.Add(-time.Millisecond),
	})
}

func (f *fixture) encodeVector() ceremonyVector {
	f.t.Helper()
	if f.Certificate() == nil {
		f.t.Fatalf("the ceremony has no certificate in phase %s", f.Phase())
	}
	certificate, err := f.Certificate().MarshalBinary()
	require.NoError(f.t, err)
	vector := ceremonyVector{ChainID: f.config.ChainID, Announcement: f.announcement, Shares: joinShares(f.Shares()), Certificate: certificate}
	for _, m := range f.transcript.listAll() {
		if m.Author == f.self || m.Kind == KindDealing || m.Kind == KindComplaint {
			vector.Messages = append(vector.Messages, messageVector{m.Kind.String(), m.Author, m.Stage, m.View, m.Subject, m.Body, m.Signature, m.Hash})
		}
	}
	return vector
}

// waitForOwnMessage advances the clock until the member has signed a message of this kind, stage and view.
func (f *fixture) waitForOwnMessage(kind Kind, stage Stage, view uint32) *Message {
	f.t.Helper()
	for ; f.clock.Wall.Before(testDeadline); f.runUntil(f.clock.Wall.Add(100 * time.Millisecond)) {
		for _, message := range f.transcript.listAll() {
			if message.Author == f.self && message.Kind == kind && message.Stage == stage && message.View == view {
				return message
			}
		}
	}
	f.t.Fatalf("the member has signed no %s of stage %d and view %d", kind, stage, view)
	return nil
}

// decideOwnValue has the others vote for what the member prevotes in a view.
func (f *fixture) decideOwnValue(stage Stage, view uint32) {
	value := f.waitForOwnMessage(KindPrevote, stage, view).Subject
	f.deliverFromOthers(Message{Kind: KindPrevote, Stage: stage, View: view, Subject: value})
	f.deliverFromOthers(Message{Kind: KindPrecommit, Stage: stage, View: view, Subject: value})
}

// deliverVectorDealings returns the dealings by position, after the member has verified them.
func (f *fixture) deliverVectorDealings() map[int]*Message {
	dealings := map[int]*Message{}
	f.runJobs([]VerifyJob{f.verification.buildJob(f.signRealDealing(f.self))})
	for _, dealer := range f.selectMembers(func(member int) bool { return member != f.self && f.dealers.isPrimary(member) }) {
		body := f.session.Deal(dealer, f.keys[dealer-1].DealingSeed())
		if victim, cheats := map[int]int{provenCheater: f.self, qualifiedCheater: lateVictim}[dealer]; cheats {
			body = dkgtest.CorruptShares(f.session, body, f.getShareIndex(victim))
		}
		dealings[dealer] = f.signAs(dealer, Message{Kind: KindDealing, Body: body})
		f.runJobs(f.deliverMessages(dealings[dealer]).Jobs)
	}
	return dealings
}

// runVectorCeremony decides the dealings in the first lottery view, and the faulty dealings in view 0.
func (f *fixture) runVectorCeremony() {
	const lotteryView = 2
	cheating := f.deliverVectorDealings()[qualifiedCheater]
	for view := range uint32(lotteryView) {
		f.waitForOwnMessage(KindPrevote, StageDealings, view)
		f.deliverFromOthers(Message{Kind: KindViewChange, Stage: StageDealings, View: view + 1})
	}
	f.decideOwnValue(StageDealings, lotteryView)
	f.deliverFromOthers(Message{Kind: KindReport, Subject: f.dealings.decision})
	f.decideOwnValue(StageReports, 0)
	verdict := dkgtest.VerifyDealing(f.session, qualifiedCheater, cheating.Body, lateVictim, f.keys[lateVictim-1].EncryptionSecret())
	f.deliverMessages(f.signComplaint(lateVictim, cheating, verdict.Complaint))
	f.deliverFromOthers(Message{Kind: KindConfirmation, Subject: f.waitForOwnMessage(KindConfirmation, 0, 0).Subject})
}

func TestVersion3CeremoniesMatchFrozenVectors(t *testing.T) {
	vectors := map[string]ceremonyVector{}
	for _, dealers := range []chain.Dealers{chain.DealersAll, chain.DealersThreshold} {
		f := newVectorFixture(t, dealers)
		f.runVectorCeremony()
		vectors[string(dealers)+"_dealers"] = f.encodeVector()
	}
	f := newVectorFixture(t, chain.DealersThreshold)
	f.runWithAnswers(testDeadline.Add(time.Second), 2, 3, 4, 5, 6, 7, 8, 9)
	f.deliverFromOthers(Message{Kind: KindAbort})
	vectors["failure"] = f.encodeVector()
	require.MatchesVectors(t, "testdata/vectors-v3.json", vectors)
}

// ruleVector freezes what members of different releases must derive alike, although no message of theirs shows it.
type ruleVector struct {
	ChainID      string              `json:"chain_id"`
	Announcement *chain.Announcement `json:"announcement"`
	DealerRanks  []int               `json:"dealers_by_rank"`
	Proposers    [2][]int            `json:"scheduled_proposers_by_stage"`
	Views        []viewVector        `json:"rounds_of_stage_1"`
	// The keys are those of DealingHash, which also stands for a value of stage 2.
	DealingHash chain.Hash `json:"dealing_hash"`
	ValueKey    chain.Hash `json:"value_key"`
	ProofKey    chain.Hash `json:"proof_key"`
	ConflictKey chain.Hash `json:"conflict_key"`
	// Frame has member 4's part and remainder of that dealing, a prevote, and a bitmap of dealers.
	Frame api.HexBytes `json:"mesh_frame"`
}

type viewVector struct {
	Kind    string `json:"kind"`
	Winners []int  `json:"winners,omitempty"`
}

func (f *fixture) describeView(view uint32) viewVector {
	kindNames := map[agreement.ViewKind]string{
		agreement.LeaderlessView: "leaderless", agreement.LotteryView: "lottery", agreement.ScheduledView: "scheduled",
	}
	return viewVector{kindNames[f.describeAgreement().ClassifyView(view)], f.selectMembers(func(member int) bool {
		memberParameters := *f.parameters
		memberParameters.self = member
		return newLottery(&memberParameters, f.keys[member-1]).drawTicket(StageDealings, view) != nil
	})}
}

func TestVersion3RulesMatchFrozenVectors(t *testing.T) {
	f := newWeightedFixture(t, chain.DealersThreshold, slices.Repeat([]int{1, 2, 5}, 7)...)
	dealing := f.signRealDealing(2)
	frame := f.buildBatchFrame(f.cutDealing(dealing, 4, FormPart), f.cutDealing(dealing, 4, FormRemainder),
		f.signAs(3, Message{Kind: KindPrevote, Stage: StageReports, View: 5, Subject: dealing.Hash}))
	frame.GetBatch().PrevotedDealers = f.committee.SelectMembers(f.dealers.isPrimary).Encode()
	vector := ruleVector{
		ChainID: f.config.ChainID, Announcement: f.announcement, DealerRanks: f.dealers.order,
		Proposers:   [2][]int{ProposerOrder(f.id, StageDealings, f.memberCount), ProposerOrder(f.id, StageReports, f.memberCount)},
		DealingHash: dealing.Hash, ValueKey: computeValueKey(StageReports, dealing.Hash),
		ProofKey: computeProofKey(dealing.Hash), ConflictKey: computeConflictKey(dealing.Hash),
		Frame: wire.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: frame}}),
	}
	for view := range uint32(f.maxFaultyCount + 2) {
		vector.Views = append(vector.Views, f.describeView(view))
	}
	require.MatchesVectors(t, "testdata/rules-v3.json", vector)
}
