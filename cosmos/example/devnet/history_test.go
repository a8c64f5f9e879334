//go:build e2e

package main

import (
	"encoding/hex"
	"encoding/json"
	"strconv"

	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

// checkHistory checks every block up to lastHeight, with cryptographic code that is not the chain's: it has exactly one
// value, from a round that no other block has, under a certified key, and the same on all nodes.
func (s *scenario) checkHistory(lastHeight int64) {
	eventValues, voteCounts := s.readBlockResults(s.getRandomness(s.observer, lastHeight).InclusionHeight)
	if voteCounts["value"] < 2 {
		s.t.Errorf("the votes are %v, expected those that declared the loss", voteCounts)
	}
	for _, v := range s.validators {
		waitUntil(s.t, v.sidecar.Name+" has all values", func() bool {
			status, err := v.queries.Status(s.t.Context(), &tuvara.QueryStatusRequest{})
			return err == nil && status.SettledHeight >= lastHeight
		})
	}
	groupKeys, usedRounds := map[uint64][]byte{}, map[[2]uint64]bool{}
	nextBlockCount := 0
	for height := int64(1); height <= lastHeight; height++ {
		block := s.getRandomness(s.observer, height)
		if groupKeys[block.Epoch] == nil {
			groupKeys[block.Epoch] = s.verifyGroupKey(block)
		}
		value, _ := hex.DecodeString(block.Value)
		signature, _ := hex.DecodeString(block.Signature)
		roundID := [2]uint64{block.Epoch, block.Round}
		if !reference.VerifyRound(groupKeys[block.Epoch], block.Round, value, signature) || usedRounds[roundID] || block.InclusionHeight <= height {
			s.t.Errorf("block %d has %+v, expected an unused valid round in a later block", height, block)
		}
		usedRounds[roundID] = true
		if values := eventValues[height]; len(values) != 1 || values[0] != block.Value {
			s.t.Errorf("block %d has the events %q, expected one with %s", height, values, block.Value)
		}
		for _, v := range s.validators[1:] {
			if other := s.getRandomness(v, height); other != block {
				s.t.Errorf("%s has %+v, but the observer has %+v", v.sidecar.Name, other, block)
			}
		}
		if block.InclusionHeight == height+1 {
			nextBlockCount++
		}
	}
	s.t.Logf("%d blocks have verified values from %d epochs, %d of them in the next block; votes: %v", lastHeight, len(groupKeys), nextBlockCount, voteCounts)
}

// readBlockResults expects no failed transaction. It returns the values of each height in events, and the votes of each kind.
func (s *scenario) readBlockResults(lastHeight int64) (values map[int64][]string, voteCounts map[string]int) {
	values, voteCounts = map[int64][]string{}, map[string]int{}
	for height := int64(1); height <= lastHeight; height++ {
		results, err := s.observer.client.Client.BlockResults(s.t.Context(), &height)
		require.NoError(s.t, err)
		for index, result := range results.TxsResults {
			if result.IsErr() {
				s.t.Errorf("transaction %d of block %d failed: %s", index, height, result.Log)
			}
		}
		for _, event := range results.FinalizeBlockEvents {
			attributes := map[string]string{}
			for _, attribute := range event.Attributes {
				attributes[attribute.Key] = attribute.Value
			}
			switch event.Type {
			case "tuvara_value":
				valueHeight, _ := strconv.ParseInt(attributes["height"], 10, 64)
				values[valueHeight] = append(values[valueHeight], attributes["value"])
			case "tuvara_vote":
				voteCounts[attributes["kind"]]++
			}
		}
	}
	return values, voteCounts
}

// verifyGroupKey reads the committee before the block's inclusion, which may be the last use of its epoch.
func (s *scenario) verifyGroupKey(block tuvara.Randomness) []byte {
	committee := s.getCommittee(block.Epoch, block.InclusionHeight-1)
	var announcement reference.Announcement
	var certificate reference.Certificate
	require.NoError(s.t, json.Unmarshal([]byte(committee.Announcement), &announcement))
	require.NoError(s.t, json.Unmarshal([]byte(committee.Certificate), &certificate))
	require.NoError(s.t, certificate.Verify(chainID, announcement))
	return certificate.GroupKey
}
