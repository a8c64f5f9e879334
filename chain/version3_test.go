package chain_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func buildWeightedAnnouncement(weights ...int) *chain.Announcement {
	announcement := buildAnnouncement(len(weights))
	announcement.ProtocolVersion, announcement.BeaconPeriod, announcement.Weights = chain.ProtocolVersion3, chain.ChainPaced, weights
	return announcement
}

func encodeJSON(t *testing.T, value any) []byte {
	data, err := json.MarshalIndent(value, "", "    ")
	require.NoError(t, err)
	return data
}

func TestVersion3AnnouncementCountsWeight(t *testing.T) {
	data := bytes.Replace(encodeJSON(t, buildWeightedAnnouncement(3, 1, 2, 4, 3)), []byte(`"weight": 1`), []byte(`"weight": null`), 1)
	a, err := chain.ParseAnnouncement(data)
	require.NoError(t, err)
	last := a.Members[4].ID
	actual := []int{a.TotalWeight(), a.FaultLimit(), a.Threshold, a.Majority(), a.Quorum(), a.Position(last), a.ShareIndex(last), a.ShareIndex(chain.ValidatorID{})}
	if expected := []int{13, 4, 5, 7, 9, 5, 11, 0}; !slices.Equal(actual, expected) {
		t.Errorf("W, f, t, the majority, q, the last position and two share indexes are %v, expected %v", actual, expected)
	}
	if a.Dealers != chain.DealersAll || !a.AnnouncedAt.Equal(a.CeremonyStart) {
		t.Errorf("the defaults are dealers %q and announced_at %s, expected all and ceremony_start", a.Dealers, a.AnnouncedAt)
	}
	if decoded, err := chain.ParseAnnouncement(encodeJSON(t, a)); err != nil || !reflect.DeepEqual(decoded, a) {
		t.Errorf("the announcement decodes as %+v with error %v, expected %+v", decoded, err, a)
	}
}

func TestVersion3CeremonyIDCoversEachFieldAndIgnoresDefaults(t *testing.T) {
	computeID := func(modify func(*chain.Announcement)) chain.Hash {
		announcement := buildWeightedAnnouncement(slices.Repeat([]int{1}, 8)...)
		announcement.Threshold = 5
		modify(announcement)
		return announcement.CeremonyID(testChainID)
	}
	defaultID := computeID(func(a *chain.Announcement) { a.Weights = nil })
	if computeID(func(a *chain.Announcement) { a.Dealers, a.AnnouncedAt = chain.DealersAll, a.CeremonyStart }) != defaultID {
		t.Error("stated defaults change the ceremony ID")
	}
	names := map[chain.Hash]string{defaultID: "defaults"}
	for name, modify := range map[string]func(*chain.Announcement){
		"first weight": func(a *chain.Announcement) { a.Weights[0]++ },
		"last weight":  func(a *chain.Announcement) { a.Weights[7]++ },
		"announced_at": func(a *chain.Announcement) { a.AnnouncedAt = a.CeremonyStart.Add(-1) },
		"dealers":      func(a *chain.Announcement) { a.Dealers = chain.DealersThreshold },
		"version 2":    func(a *chain.Announcement) { a.ProtocolVersion, a.Weights = chain.ProtocolVersion2, nil },
	} {
		id := computeID(modify)
		if other, isUsed := names[id]; isUsed {
			t.Errorf("%q and %q have one ceremony ID", name, other)
		}
		names[id] = name
	}
}

func TestVersion3ErrorsNameFieldAndValue(t *testing.T) {
	weighted := string(encodeJSON(t, buildWeightedAnnouncement(3, 1, 2, 4, 3)))
	version2 := buildWeightedAnnouncement(1, 1, 1, 1)
	version2.ProtocolVersion, version2.Weights = chain.ProtocolVersion2, nil
	unweighted := string(encodeJSON(t, version2))
	addField := func(text, field string) string { return strings.Replace(text, "{", "{"+field+",", 1) }
	setWeight := func(weight string) string { return strings.Replace(weighted, `"weight": 4`, `"weight": `+weight, 1) }
	encodeEqualWeights := func(count, weight int) string {
		return string(encodeJSON(t, buildWeightedAnnouncement(slices.Repeat([]int{weight}, count)...)))
	}
	for _, testCase := range [][2]string{
		{setWeight("0"), "members[3].weight is 0"},
		{setWeight("-1"), "members[3].weight is -1"},
		{setWeight("5"), "members[3].weight is 5, expected at most f = 4"},
		{setWeight("2147483647"), "members[3].weight is 2147483647"},
		{setWeight("1.5"), "weight"},
		{encodeEqualWeights(17, 241), "total weight of 4097"},
		{encodeEqualWeights(2001, 1), "members has 2001 entries"},
		{encodeEqualWeights(3, 2), "members has 3 entries"},
		{addField(weighted, `"threshold": 4`), "threshold is 4, expected 5 to 9"},
		{addField(weighted, `"announced_at": "2027-01-01T00:00:01Z"`), "announced_at 2027-01-01T00:00:01Z is after ceremony_start"},
		{addField(weighted, `"announced_at": "0001-01-01T00:00:00Z"`), "announced_at 0001-01-01T00:00:00Z is outside"},
		{addField(weighted, `"dealers": "some"`), `dealers is "some"`},
		{addField(weighted, `"dealers": ""`), `dealers is ""`},
		{addField(unweighted, `"dealers": "all"`), `dealers is "all", which requires protocol_version 3`},
		{addField(unweighted, `"announced_at": "2027-01-01T00:00:00Z"`), "announced_at is 2027-01-01T00:00:00Z, which requires protocol_version 3"},
		{strings.Replace(unweighted, `"id"`, `"weight": 1, "id"`, 1), "members[0].weight is 1, which requires protocol_version 3"},
	} {
		_, err := chain.ParseAnnouncement([]byte(testCase[0]))
		checkErrorText(t, err, testCase[1])
	}
	version2.Weights = []int{1, 1, 1, 1}
	_, err := version2.Normalize()
	checkErrorText(t, err, "requires protocol_version 3")
	version2.ProtocolVersion, version2.Weights = chain.ProtocolVersion3, []int{1}
	_, err = version2.Normalize()
	checkErrorText(t, err, "has 1 weights")
}

func TestDealersRankByWeightAndTiesTakeTurns(t *testing.T) {
	a := buildWeightedAnnouncement(2, 4, 2, 1, 4, 2)
	for rotation, expected := range [][]int{{2, 5, 1, 3, 6, 4}, {5, 2, 3, 6, 1, 4}, {2, 5, 6, 1, 3, 4}} {
		if ranked := a.RankDealers(chain.Hash{7: byte(rotation)}); !slices.Equal(ranked, expected) {
			t.Errorf("rotation %d gives %v, expected %v", rotation, ranked, expected)
		}
	}
	for dealers, expected := range map[chain.Dealers][]int{chain.DealersAll: {2, 5, 1, 3, 6, 4}, chain.DealersThreshold: {2, 5, 1, 3}} {
		a.Dealers = dealers
		if asked := a.ListAskedDealers(chain.Hash{}, []int{3, 5}); !slices.Equal(asked, expected) {
			t.Errorf("dealers %q asks %v, expected %v", dealers, asked, expected)
		}
	}
}

func TestLargestAnnouncementAndCertificateFitTheirLimits(t *testing.T) {
	a := buildWeightedAnnouncement(slices.Repeat([]int{2}, chain.MaxWeightedCommitteeSize)...)
	a.Weights[0] += chain.MaxTotalWeight - a.TotalWeight()
	a.Threshold = a.Quorum()
	a, err := chain.ParseAnnouncement(encodeJSON(t, a))
	require.NoError(t, err)
	certificate := &chain.Certificate{
		Epoch: a.Epoch, CeremonyID: a.CeremonyID(testChainID), Outcome: chain.OutcomeSuccess,
		Commitments: make([]chain.Point, a.Threshold), Qualified: a.ListShareIndexes(),
	}
	message := chain.SignedMessage{Kind: chain.KindConfirmation, Subject: certificate.ComputeResultDigest()}
	for index, shareIndex := range certificate.Qualified {
		message.Author = a.Members[index].ID
		signature := ed25519.Sign(deriveKey(index+1), message.EncodeForSigning(a.ProtocolVersion, certificate.CeremonyID))
		certificate.Signatures = append(certificate.Signatures, chain.MemberSignature{ShareIndex: shareIndex, Signature: chain.Signature(signature)})
	}
	certificate, err = chain.ParseCertificate(encodeJSON(t, certificate))
	require.NoError(t, err)
	data, err := certificate.MarshalBinary()
	require.NoError(t, err)
	require.NoError(t, certificate.UnmarshalBinary(data))
	if _, err := chain.VerifyCertificate(testChainID, a, certificate); err != nil || len(data) != 267_169 {
		t.Errorf("the certificate has %d bytes and error %v, expected the documented 267,169 and none", len(data), err)
	}
}

func TestVersion3ScheduleAnnouncesItsDealers(t *testing.T) {
	data := encodeJSON(t, chain.Network{
		ChainID: testChainID, Validators: buildValidators(5),
		Schedule: &chain.Schedule{GenesisTime: testStart, CommitteeSize: 4, ProtocolVersion: chain.ProtocolVersion3, Dealers: chain.DealersThreshold},
	})
	network, err := chain.ParseNetwork(data)
	require.NoError(t, err)
	a, err := network.DeriveAnnouncement(2)
	require.NoError(t, err)
	if normalized, err := a.Normalize(); err != nil || !reflect.DeepEqual(normalized, a) || a.Dealers != chain.DealersThreshold || time.Duration(a.BeaconPeriod) != chain.DefaultBeaconPeriod {
		t.Errorf("the announcement is %+v with error %v, expected a normalized one with threshold dealers and the default period", a, err)
	}
	_, err = chain.ParseNetwork(bytes.Replace(data, []byte(`"protocol_version": 3`), []byte(`"protocol_version": 2`), 1))
	checkErrorText(t, err, `schedule.dealers is "threshold", which requires protocol_version 3`)
}
