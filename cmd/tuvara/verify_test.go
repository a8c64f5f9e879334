package main

import (
	"os"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func parseFixture[Document any](t *testing.T, name string, parse func([]byte) (*Document, error)) *Document {
	data, err := os.ReadFile("../../chain/testdata/" + name + ".json")
	require.NoError(t, err)
	document, err := parse(data)
	require.NoError(t, err)
	return document
}

func TestVerifyExitCodes(t *testing.T) {
	network, first := parseFixture(t, "network", chain.ParseNetwork), parseFixture(t, "announcement", chain.ParseAnnouncement)
	success, failure := parseFixture(t, "success", chain.ParseCertificate), parseFixture(t, "failure", chain.ParseCertificate)
	networkPath, firstPath, successPath := createJSONFile(t, network), createJSONFile(t, first), createJSONFile(t, success)
	for _, test := range []struct {
		code                                         int
		expected, network, announcement, certificate string
	}{
		{0, success.GroupKey.String(), networkPath, firstPath, successPath},
		{3, "valid failure certificate", networkPath, firstPath, createJSONFile(t, failure)},
		{1, "ceremony_id", networkPath, createJSONFile(t, first, `"epoch":7`, `"epoch":8`), createJSONFile(t, failure, `"epoch":7`, `"epoch":8`)},
		{1, "other-chain", createJSONFile(t, network, network.ChainID, "other-chain"), firstPath, successPath},
		{1, "does not verify", networkPath, firstPath, createJSONFile(t, success, success.GroupKey.String(), success.Commitments[1].String())},
		{1, "epoch is missing", networkPath, createJSONFile(t, first, `"epoch":7,`, ""), successPath},
		{1, "exceeds the limit", networkPath, firstPath, createFile(t, strings.Repeat(" ", 2*chain.MaxEpochBytes))},
		{1, "no such file", networkPath, firstPath, successPath + ".missing"},
	} {
		expectCommand(t, test.code, test.expected, "verify", "--network", test.network, "--announcement", test.announcement, test.certificate)
	}
}
