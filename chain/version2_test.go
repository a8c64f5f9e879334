package chain_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func convertToVersion2(announcement *chain.Announcement, period chain.BeaconPeriod) *chain.Announcement {
	converted := *announcement
	converted.ProtocolVersion = chain.ProtocolVersion2
	converted.BeaconPeriod = period
	return &converted
}

func TestDocumentedVersion2Vectors(t *testing.T) {
	page, err := os.ReadFile("../docs/integrate/certificate.md")
	require.NoError(t, err)
	announcement := parseSample(t, "announcement", chain.ParseAnnouncement)
	success := parseSample(t, "success", chain.ParseCertificate)
	success.Qualified = []int{1, 2, 4}
	success.Disqualified = []int{3}
	for name, value := range map[string]chain.Hash{
		"`ceremony_id` with `\"chain\"`":                       convertToVersion2(announcement, chain.ChainPaced).CeremonyID(testChainID),
		"`ceremony_id` with `\"30s\"`":                         convertToVersion2(announcement, chain.BeaconPeriod(30*time.Second)).CeremonyID(testChainID),
		"`result_digest` with the lists `[1, 2, 4]` and `[3]`": success.ComputeResultDigest(),
	} {
		if row := fmt.Appendf(nil, "| %s | `%s` |", name, value); !bytes.Contains(page, row) {
			t.Errorf("docs/integrate/certificate.md lacks the row %s", row)
		}
	}
}

func TestBeaconPeriodSurvivesJSONInEverySpelling(t *testing.T) {
	for text, expected := range map[string]chain.BeaconPeriod{
		"chain": chain.ChainPaced, " Chain ": chain.ChainPaced, "90s": chain.BeaconPeriod(90 * time.Second), "1M30S ": chain.BeaconPeriod(90 * time.Second),
	} {
		fields := fmt.Appendf(nil, `"protocol_version": 2, "beacon_period": %q, "members"`, text)
		parsed, err := chain.ParseAnnouncement(bytes.Replace(readSample(t, "announcement"), []byte(`"members"`), fields, 1))
		require.NoError(t, err)
		encoded, err := json.Marshal(parsed)
		require.NoError(t, err)
		decoded, err := chain.ParseAnnouncement(encoded)
		if err != nil || parsed.BeaconPeriod != expected || !reflect.DeepEqual(decoded, parsed) {
			t.Errorf("beacon_period %q gives %s and then %+v, %v; expected %s", text, parsed.BeaconPeriod, decoded, err, expected)
		}
	}
}

func TestVersion2ScheduleAnnouncesNetworkPeriod(t *testing.T) {
	encoded, err := json.Marshal(chain.Network{
		ChainID: testChainID, Validators: buildValidators(4), BeaconPeriod: 3 * time.Second,
		Schedule: &chain.Schedule{GenesisTime: testStart, CommitteeSize: 4, ProtocolVersion: chain.ProtocolVersion2},
	})
	require.NoError(t, err)
	network, err := chain.ParseNetwork(encoded)
	require.NoError(t, err)
	announcement, err := network.DeriveAnnouncement(5)
	require.NoError(t, err)
	if announcement.ProtocolVersion != chain.ProtocolVersion2 || announcement.BeaconPeriod.String() != "3s" {
		t.Errorf("announcement has version %d and period %s, expected 2 and 3s", announcement.ProtocolVersion, announcement.BeaconPeriod)
	}
	_, err = chain.ParseNetwork(bytes.Replace(encoded, []byte(`"protocol_version":2`), []byte(`"protocol_version":4`), 1))
	checkErrorText(t, err, "schedule.protocol_version is 4")
}

func TestVerifyRejectsAlteredDealerLists(t *testing.T) {
	version1, err := buildAnnouncement(4).Normalize()
	require.NoError(t, err)
	announcement := convertToVersion2(version1, chain.ChainPaced)
	signers := []int{1, 2, 3}
	for expected, lists := range map[string][2][]int{
		"signature of share_index 1":      {{1, 2, 3, 4}, nil},
		"does not verify":                 {{2, 3, 4}, nil},
		"have 0 entries":                  {nil, nil},
		"have 2 entries":                  {{2}, {1}},
		"qualified is empty":              {nil, {1, 2, 3}},
		"both qualified and disqualified": {{1, 2, 3}, {3}},
		"qualified has share_index 5":     {{2, 3, 5}, {1}},
		"share_index 2 after 3":           {{3, 2, 4}, {1}},
	} {
		certificate := signCertificate(announcement, chain.OutcomeSuccess, signers)
		certificate.Qualified = lists[0]
		certificate.Disqualified = lists[1]
		_, err := chain.VerifyCertificate(testChainID, announcement, certificate)
		checkErrorText(t, err, expected)
	}
	certificate := signCertificate(version1, chain.OutcomeSuccess, signers)
	certificate.Qualified = signers
	_, err = chain.VerifyCertificate(testChainID, version1, certificate)
	checkErrorText(t, err, "protocol_version 1 allows neither")
}

func TestSignaturesAreBoundToVersionAndPeriod(t *testing.T) {
	version1, err := buildAnnouncement(4).Normalize()
	require.NoError(t, err)
	announcements := []*chain.Announcement{version1, convertToVersion2(version1, chain.ChainPaced), convertToVersion2(version1, chain.BeaconPeriod(time.Second))}
	for _, signed := range announcements {
		for _, claimed := range announcements {
			certificate := signCertificate(signed, chain.OutcomeFailure, []int{1, 2})
			certificate.CeremonyID = claimed.CeremonyID(testChainID)
			if isValid := getProvenOutcome(claimed, certificate) != ""; isValid != (signed == claimed) {
				t.Errorf("aborts for period %s are valid for period %s: %t", signed.BeaconPeriod, claimed.BeaconPeriod, isValid)
			}
		}
	}
}

func TestTruncatedVersion2CertificateIsRefused(t *testing.T) {
	announcement, err := convertToVersion2(buildAnnouncement(4), chain.ChainPaced).Normalize()
	require.NoError(t, err)
	encoded, err := signCertificate(announcement, chain.OutcomeSuccess, []int{1, 2, 3}).MarshalBinary()
	require.NoError(t, err)
	for size := range encoded {
		checkErrorText(t, new(chain.Certificate).UnmarshalBinary(encoded[:size]), "certificate has")
	}
}
