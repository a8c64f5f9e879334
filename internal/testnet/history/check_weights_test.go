//go:build e2e

package history

import (
	"net/http"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// Epoch 2 has W = 10 and f = 3. Two of its five members are more than a third by count, and can be less by weight.
func TestFaultsExcuseAMissingKeyByWeight(t *testing.T) {
	for _, testCase := range []struct {
		faultyNodes []int
		isExcused   bool
	}{{[]int{3, 4}, false}, {[]int{1}, false}, {[]int{1, 4}, true}} {
		b := newBuilder(t, false)
		draft := *b.announcement
		draft.Epoch, draft.Threshold, draft.ProtocolVersion, draft.BeaconPeriod = 2, 0, chain.ProtocolVersion3, chain.ChainPaced
		draft.Members, draft.Weights = append(slices.Clone(draft.Members), b.keys[nonMember].Validator()), []int{3, 3, 2, 1, 1}
		announcement, err := draft.Normalize()
		require.NoError(t, err)
		for node := range b.keys {
			b.addCall(0, node, Call{Method: http.MethodPut, Path: "/v1/epochs/2", Request: encodeJSON(t, announcement), Reply: []byte("{}")})
		}
		b.addFault(FaultDown, 0, 2*deadlineSecond, testCase.faultyNodes...)
		view := api.Epoch{Epoch: 2, CeremonyID: announcement.CeremonyID(testChainID), State: api.StateTimedOut}
		b.addCall(deadlineSecond+1, 0, Call{Path: "/v1/epochs/2", Reply: encodeJSON(t, view)})
		violations := b.checkHistory().Violations
		if (len(violations) == 0) != testCase.isExcused || slices.ContainsFunc(violations, func(v Violation) bool { return v.Guarantee != TimelySuccess }) {
			t.Errorf("faulty nodes %v give the violations %v; a missing key is excused: %t", testCase.faultyNodes, violations, testCase.isExcused)
		}
	}
}
