package ceremony

import (
	"bytes"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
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
