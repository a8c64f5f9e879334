package verifier_test

import (
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// newVersion2Fixture can sign only certificates: its dealings belong to the version 1 ceremony.
func newVersion2Fixture(t testing.TB) *fixture {
	f := newFixture(t)
	f.announcement.ProtocolVersion = chain.ProtocolVersion2
	f.announcement.BeaconPeriod = chain.ChainPaced
	f.ceremonyID = f.announcement.CeremonyID(chainID)
	return f
}

func (f *fixture) buildVersion2CertificateCases() []certificateCase {
	signLists := func(qualified, disqualified []int) []byte {
		certificate := f.signCertificate(chain.OutcomeSuccess, 4)
		certificate.Qualified = qualified
		certificate.Disqualified = disqualified
		confirmation := chain.SignedMessage{Kind: chain.KindConfirmation, Subject: certificate.ComputeResultDigest()}
		for index := range certificate.Signatures {
			certificate.Signatures[index].Signature = f.signMessage(index+1, confirmation).Signature
		}
		return f.encode(certificate)
	}
	success := signLists([]int{1, 2, 4}, []int{5})
	failure := f.encode(f.signCertificate(chain.OutcomeFailure, 2))
	const headerSize, listsSize = 77, 12
	replaceLists := func(lists ...byte) []byte {
		return slices.Concat(success[:headerSize], lists, success[headerSize+listsSize:])
	}
	return []certificateCase{
		{expectValid("success"), success, chain.OutcomeSuccess},
		{expectValid("nobody disqualified"), signLists([]int{1, 2, 3, 4, 5}, nil), chain.OutcomeSuccess},
		{expectValid("failure"), failure, chain.OutcomeFailure},
		{expectError("without lists", "have 0 entries"), signLists(nil, nil), ""},
		{expectError("fewer dealers than the quorum", "have 3 entries"), signLists([]int{1, 2}, []int{5}), ""},
		{expectError("dealer outside the committee", "share_index 6"), signLists([]int{1, 2, 3, 6}, nil), ""},
		{expectError("disqualified dealer moved", "does not verify"), replaceLists(0, 4, 0, 1, 0, 2, 0, 4, 0, 5, 0, 0), ""},
		{expectError("dealer in both lists", "both qualified and disqualified"), replaceLists(0, 3, 0, 1, 0, 2, 0, 4, 0, 1, 0, 4), ""},
		{expectError("descending dealers", "ascending"), replaceLists(0, 3, 0, 2, 0, 1, 0, 4, 0, 1, 0, 5), ""},
		{expectError("failure with empty lists", "no qualified dealer"), slices.Concat([]byte{2}, failure[1:headerSize], make([]byte, 4), failure[headerSize:]), ""},
		{expectError("success of version 1", "ceremony_id"), f.encode(newFixture(f.t).signCertificate(chain.OutcomeSuccess, 4)), ""},
	}
}

func TestVersion2Certificates(t *testing.T) {
	f := newVersion2Fixture(t)
	cases := f.buildVersion2CertificateCases()
	checkCertificateCases(t, f.announcement, cases)
	require.MatchesVectors(t, "testdata/vectors-v2.json", vectorFile{ChainID: chainID, Announcement: f.announcement, Commitments: f.commitments, Certificates: cases})
}
