package ceremony

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/verifier"
)

func TestDealingsShareTheirFrameOnlyIfTheyFillIt(t *testing.T) {
	for name, test := range map[string]struct {
		secondDealer int
		isShared     bool
	}{"two new dealings": {3, true}, "a dealing and its duplicate": {2, false}} {
		// A dealing of this committee is large enough to share memory.
		f := newVersionedFixture(t, 40, chain.ProtocolVersion3)
		first := f.signRealDealing(2)
		frame := f.buildBatchFrame(first, f.signRealDealing(test.secondDealer))
		_, err := f.HandleFrame(f.clock.Instant, 2, frame)
		require.NoError(t, err)
		clear(frame.GetBatch().GetMessages())
		if isShared := !bytes.Equal(f.transcript.byKey[first.Hash].Body, first.Body); isShared != test.isShared {
			t.Errorf("%s: sharing is %t, expected %t", name, isShared, test.isShared)
		}
	}
}

// Without the dealing's body, a true complaint would be judged false, and become evidence against its author.
func TestLateComplaintIsJudgedWithTheRestoredBody(t *testing.T) {
	for _, form := range []BodyForm{FormWhole, FormPart} {
		f := newPartFixture(t)
		dealing := f.signAs(2, Message{Kind: KindDealing, Body: dkgtest.CorruptShares(f.session, f.signRealDealing(2).Body, 22)})
		f.deliverCut(dealing, form)
		f.EvictBodies()
		complaint := f.signComplaint(7, dealing, dkgtest.VerifyDealing(f.session, 2, dealing.Body, 7, f.keys[6].EncryptionSecret()).Complaint)
		if !f.NeedsBodies(f.buildBatchFrame(complaint)) {
			t.Fatalf("form %d: NeedsBodies is false for a complaint, expected true", form)
		}
		require.NoError(t, f.RestoreBodies(slices.Collect(maps.Values(f.records))))
		f.deliverMessages(complaint)
		if verdicts := f.listVerdicts(); len(verdicts) != 1 || verdicts[0].Violation != verifier.InvalidDealing {
			t.Errorf("form %d: the evidence proves %v, expected an invalid dealing", form, verdicts)
		}
	}
}
