package chain_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestDocumentedVectors(t *testing.T) {
	announcement := parseSample(t, "announcement", chain.ParseAnnouncement)
	success, failure := parseSample(t, "success", chain.ParseCertificate), parseSample(t, "failure", chain.ParseCertificate)
	if key, err := chain.VerifyCertificate(testChainID, announcement, success); err != nil || key != success.Commitments[0] {
		t.Errorf("success certificate gives %s, %v; expected its first commitment", key, err)
	}
	if key, err := chain.VerifyCertificate(testChainID, announcement, failure); !errors.Is(err, chain.ErrEpochFailed) || key != (chain.Point{}) {
		t.Errorf("failure certificate gives %s, %v; expected ErrEpochFailed", key, err)
	}
	page, err := os.ReadFile("../docs/integrate/certificate.md")
	require.NoError(t, err)
	author, ceremonyID := announcement.Members[0].ID, announcement.CeremonyID(testChainID)
	digest := chain.ResultDigest(success.Commitments, success.TranscriptHash)
	for name, value := range map[string][]byte{
		"`id_1`":                   author[:],
		"`ceremony_id`":            ceremonyID[:],
		"`result_digest`":          digest[:],
		"Confirmation of member 1": chain.SigningBytes(chain.ConfirmationDomain, ceremonyID, author, digest[:]),
		"Confirmation signature":   success.Signatures[0].Signature[:],
		"Abort of member 1":        chain.SigningBytes(chain.AbortDomain, ceremonyID, author, nil),
		"Abort signature":          failure.Signatures[0].Signature[:],
	} {
		if row := fmt.Appendf(nil, "| %s | `%x` |", name, value); !bytes.Contains(page, row) {
			t.Errorf("docs/integrate/certificate.md lacks the row %s", row)
		}
	}
}

func signCertificate(announcement *chain.Announcement, outcome chain.Outcome, signers []int) *chain.Certificate {
	certificate := &chain.Certificate{Epoch: announcement.Epoch, CeremonyID: announcement.CeremonyID(testChainID), Outcome: outcome}
	domain, payload := chain.AbortDomain, []byte(nil)
	if outcome == chain.OutcomeSuccess {
		certificate.GroupKey, certificate.TranscriptHash = chain.Point{1}, chain.Hash{2}
		certificate.Commitments = slices.Repeat([]chain.Point{certificate.GroupKey}, announcement.Threshold)
		if announcement.ProtocolVersion == chain.ProtocolVersion2 {
			certificate.Disqualified = []int{1}
			for index := 2; index <= len(announcement.Members); index++ {
				certificate.Qualified = append(certificate.Qualified, index)
			}
		}
		digest := certificate.ComputeResultDigest()
		domain, payload = chain.ConfirmationDomain, digest[:]
	}
	for _, index := range slices.Sorted(slices.Values(signers)) {
		signature := ed25519.Sign(deriveKey(index), chain.SigningBytes(domain, certificate.CeremonyID, announcement.Members[index-1].ID, payload))
		certificate.Signatures = append(certificate.Signatures, chain.MemberSignature{ShareIndex: index, Signature: chain.Signature(signature)})
	}
	return certificate
}

// getProvenOutcome returns "" for an invalid certificate.
func getProvenOutcome(announcement *chain.Announcement, certificate *chain.Certificate) chain.Outcome {
	switch _, err := chain.VerifyCertificate(testChainID, announcement, certificate); {
	case err == nil:
		return chain.OutcomeSuccess
	case errors.Is(err, chain.ErrEpochFailed):
		return chain.OutcomeFailure
	}
	return ""
}

func TestCertificateNeedsEverySignerAndEveryBit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memberCount := rapid.IntRange(4, 20).Draw(t, "memberCount")
		draft := buildAnnouncement(memberCount)
		if rapid.Bool().Draw(t, "version 2") {
			draft = convertToVersion2(draft, chain.ChainPaced)
		}
		announcement, err := draft.Normalize()
		require.NoError(t, err)
		outcome, signerCount := chain.OutcomeFailure, (memberCount+2)/3
		if rapid.Bool().Draw(t, "success") {
			outcome, signerCount = chain.OutcomeSuccess, 2*memberCount/3+1
		}
		signers := rapid.SliceOfNDistinct(rapid.IntRange(1, memberCount), signerCount, signerCount, rapid.ID).Draw(t, "signers")
		certificate := signCertificate(announcement, outcome, signers)
		if getProvenOutcome(announcement, certificate) != outcome || getProvenOutcome(announcement, signCertificate(announcement, outcome, signers[1:])) != "" {
			t.Fatalf("expected %d signers, and no fewer, to prove %s", signerCount, outcome)
		}

		var fromBinary, fromJSON chain.Certificate
		encoded, binaryError := certificate.MarshalBinary()
		text, jsonError := json.Marshal(certificate)
		require.NoError(t, errors.Join(binaryError, jsonError, fromBinary.UnmarshalBinary(encoded), json.Unmarshal(text, &fromJSON)))
		if !reflect.DeepEqual(&fromBinary, certificate) || !reflect.DeepEqual(&fromJSON, certificate) {
			t.Fatalf("round trips give %+v and %+v, expected %+v", fromBinary, fromJSON, certificate)
		}
		bit := rapid.IntRange(0, 8*len(encoded)-1).Draw(t, "bit")
		encoded[bit/8] ^= 1 << (bit % 8)
		if fromBinary.UnmarshalBinary(encoded) == nil && getProvenOutcome(announcement, &fromBinary) != "" {
			t.Fatalf("certificate is valid with bit %d flipped", bit)
		}
	})
}

func TestVerifyRejectsAlteredCertificate(t *testing.T) {
	announcement := parseSample(t, "announcement", chain.ParseAnnouncement)
	for expected, mutate := range map[string]func(*chain.Certificate){
		"epoch is 8":                  func(c *chain.Certificate) { c.Epoch++ },
		"ceremony_id is":              func(c *chain.Certificate) { c.CeremonyID = announcement.CeremonyID("other") },
		"differs from commitments[0]": func(c *chain.Certificate) { c.GroupKey = c.Commitments[1] },
		"commitments has 0":           func(c *chain.Certificate) { c.Commitments = nil },
		"commitments has 1":           func(c *chain.Certificate) { c.Commitments = c.Commitments[:1] },
		"share_index 1 after 1":       func(c *chain.Certificate) { c.Signatures[1] = c.Signatures[0] },
		"share_index 5":               func(c *chain.Certificate) { c.Signatures[2].ShareIndex = 5 },
		"share_index -1":              func(c *chain.Certificate) { c.Signatures[0].ShareIndex = -1 },
		"signature of share_index 3": func(c *chain.Certificate) {
			c.Signatures = slices.Insert(c.Signatures, 2, chain.MemberSignature{ShareIndex: 3})
		},
		"signature of share_index 1": func(c *chain.Certificate) {
			*c = chain.Certificate{Epoch: c.Epoch, CeremonyID: c.CeremonyID, Outcome: chain.OutcomeFailure, Signatures: c.Signatures}
		},
	} {
		certificate := parseSample(t, "success", chain.ParseCertificate)
		mutate(certificate)
		_, err := chain.VerifyCertificate(testChainID, announcement, certificate)
		checkErrorText(t, err, expected)
	}
	_, err := chain.VerifyCertificate(testChainID, &chain.Announcement{}, &chain.Certificate{})
	checkErrorText(t, err, "invalid announcement")
	_, err = chain.VerifyCertificate(testChainID, announcement, nil)
	checkErrorText(t, err, "is nil")
}

func FuzzCertificateBinary(f *testing.F) {
	announcement := parseSample(f, "announcement", chain.ParseAnnouncement)
	signed := map[chain.Outcome][]byte{}
	for _, outcome := range []chain.Outcome{chain.OutcomeSuccess, chain.OutcomeFailure} {
		encoded, err := parseSample(f, string(outcome), chain.ParseCertificate).MarshalBinary()
		require.NoError(f, err)
		signed[outcome] = encoded
		f.Add(encoded)
	}
	withDealers, err := signCertificate(convertToVersion2(announcement, chain.ChainPaced), chain.OutcomeSuccess, []int{1}).MarshalBinary()
	require.NoError(f, err)
	f.Add(withDealers)
	f.Fuzz(func(t *testing.T, data []byte) {
		var certificate chain.Certificate
		if certificate.UnmarshalBinary(data) != nil {
			return
		}
		if encoded, err := certificate.MarshalBinary(); err != nil || !bytes.Equal(encoded, data) {
			t.Fatalf("%x encodes as %x, %v", data, encoded, err)
		}
		if outcome := getProvenOutcome(announcement, &certificate); outcome != "" && !bytes.Equal(data, signed[outcome]) {
			t.Fatalf("altered certificate %x proves %s", data, outcome)
		}
	})
}
