package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestLetterCaseOfAGreekSeed(t *testing.T) {
	var ceremonyIDs []chain.Hash
	for warningCount, seed := range []string{"ΚΟΣΜΟΣ", "κοσμος"} {
		network := chain.Network{ChainID: "test", Schedule: &chain.Schedule{GenesisTime: time.Unix(1_800_000_000, 0), Seed: seed, CommitteeSize: 16}}
		for index := range byte(16) {
			network.Validators = append(network.Validators, chain.Validator{ID: chain.ValidatorID{9, index}, EncryptionKey: chain.EncryptionKey{9, index}})
		}
		if warnings := network.ListWarnings(); len(warnings) != warningCount {
			t.Errorf("seed %q has the warnings %q, expected %d", seed, warnings, warningCount)
		}
		announcement, err := network.DeriveAnnouncement(1)
		require.NoError(t, err)
		ceremonyIDs = append(ceremonyIDs, announcement.CeremonyID(network.ChainID))
	}
	var violation error
	if ceremonyIDs[0] != ceremonyIDs[1] {
		violation = errors.New("the seed's letter case changes the ceremony ID")
	}
	require.KnownBug(t, "connectors-3", violation)
}
