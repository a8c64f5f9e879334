package chain_test

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func encodeNetworkWithSeed(t *testing.T, seed string) string {
	data, err := json.Marshal(chain.Network{
		ChainID: testChainID, Validators: buildValidators(16), Schedule: &chain.Schedule{GenesisTime: testStart, Seed: seed, CommitteeSize: 16},
	})
	require.NoError(t, err)
	return string(data)
}

func deriveFirstCeremonyID(t *testing.T, file string) (string, error) {
	network, err := chain.ParseNetwork([]byte(file))
	if err != nil {
		return "", err
	}
	announcement, err := network.DeriveAnnouncement(1)
	require.NoError(t, err)
	return announcement.CeremonyID(testChainID).String(), nil
}

func TestLetterCaseOfAnAcceptedSeedKeepsTheCeremonyID(t *testing.T) {
	for _, testCase := range []struct {
		upperCase, lowerCase string
		isAccepted           bool
	}{
		{"MAIN", "main", true}, {"CAFÉ", "café", true}, {"СЕТЬ", "сеть", true}, {"ΚΟΣΜΟΣ", "κοσμοσ", true}, {"Ῥ", "ῥ", true},
		{"ΚΟΣΜΟΣ", "κοσμος", false}, {"STRASSE", "straße", false}, {"STRASSE", "straẞe", false}, {"ISPARTA", "ısparta", false},
		{"İZMIR", "i\u0307zmir", false}, {"FIRST", "\ufb01rst", false}, {"\u039c", "\u00b5", false}, {"ΑΙ", "ᾳ", false}, {"ԵՒ", "և", false},
	} {
		expected, err := deriveFirstCeremonyID(t, encodeNetworkWithSeed(t, testCase.upperCase))
		require.NoError(t, err)
		actual, err := deriveFirstCeremonyID(t, encodeNetworkWithSeed(t, testCase.lowerCase))
		if (err == nil || testCase.isAccepted) && actual != expected {
			t.Errorf("seed %q gives ceremony ID %q (%v), expected %s as for %q", testCase.lowerCase, actual, err, expected, testCase.upperCase)
		}
	}
}

func TestSeedHashKeepsTheCommitteesOfARefusedSeed(t *testing.T) {
	const thirdReleaseCeremonyID = "746fc86346d9a0d7eb32ce05498ab55f4b114adef60c0fceec1bb1568221f8f8"
	file := encodeNetworkWithSeed(t, " Κοσμος")
	_, err := deriveFirstCeremonyID(t, file)
	checkErrorText(t, err, `contains "ς"`)
	hashField := regexp.MustCompile(`"seed_hash": "\w+"`).FindString(err.Error())
	_, err = deriveFirstCeremonyID(t, strings.Replace(file, `"seed":`, hashField+`,"seed":`, 1))
	checkErrorText(t, err, "both seed and seed_hash")

	network, err := chain.ParseNetwork([]byte(strings.Replace(file, `"seed":" Κοσμος"`, hashField, 1)))
	require.NoError(t, err)
	encoded, err := json.Marshal(network)
	require.NoError(t, err)
	if actual, err := deriveFirstCeremonyID(t, string(encoded)); actual != thirdReleaseCeremonyID {
		t.Errorf("%s gives ceremony ID %q (%v), expected %s", hashField, actual, err, thirdReleaseCeremonyID)
	}
}
