package verifier_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/verifier"
)

// vectorFile is also checked by test/interop, with other libraries.
type vectorFile struct {
	ChainID       string              `json:"chain_id"`
	Announcement  *chain.Announcement `json:"announcement"`
	Commitments   []chain.Point       `json:"commitments"`
	Registrations []registrationCase  `json:"registrations,omitempty"`
	Certificates  []certificateCase   `json:"certificates"`
	Rounds        []roundCase         `json:"rounds,omitempty"`
	Aggregations  []aggregationCase   `json:"aggregations,omitempty"`
	Evidence      []evidenceCase      `json:"evidence,omitempty"`
	Handovers     []handoverCase      `json:"handovers,omitempty"`
	Messages      []messageCase       `json:"messages,omitempty"`
}

type caseHeader struct {
	Name      string `json:"name"`
	IsValid   bool   `json:"valid"`
	errorText string
}

type registrationCase struct {
	caseHeader
	Operator  string          `json:"operator"`
	Data      api.HexBytes    `json:"data"`
	Validator chain.Validator `json:"result,omitzero"`
}

type certificateCase struct {
	caseHeader
	Data    api.HexBytes  `json:"data"`
	Outcome chain.Outcome `json:"result,omitzero"`
}

type roundCase struct {
	caseHeader
	Round      uint64           `json:"round"`
	Signature  beacon.Signature `json:"signature"`
	Randomness chain.Hash       `json:"result,omitzero"`
}

type partialVector struct {
	ShareIndex int              `json:"share_index"`
	Signature  beacon.Signature `json:"signature"`
	IsValid    bool             `json:"valid"`
}

type aggregationCase struct {
	caseHeader
	Message   api.HexBytes     `json:"message"`
	Partials  []partialVector  `json:"partials"`
	Signature beacon.Signature `json:"result,omitzero"`
}

type evidenceCase struct {
	caseHeader
	Data    api.HexBytes     `json:"data"`
	Verdict verifier.Verdict `json:"result,omitzero"`
}

// handoverCase and messageCase are checked under the first of the file's commitments.
type handoverCase struct {
	caseHeader
	Handover verifier.Handover `json:"handover"`
}

type messageCase struct {
	caseHeader
	Message verifier.SignedMessage `json:"message"`
}

func expectValid(name string) caseHeader { return caseHeader{Name: name, IsValid: true} }
func expectError(name, errorText string) caseHeader {
	return caseHeader{Name: name, errorText: errorText}
}

func checkResult[Result comparable](t *testing.T, header caseHeader, actual, expected Result, err error) {
	t.Helper()
	if actual != expected || (err == nil) != header.IsValid || (err != nil && !strings.Contains(err.Error(), header.errorText)) {
		t.Errorf("%s: result is %v with error %v, expected %v with error %q", header.Name, actual, err, expected, header.errorText)
	}
}

func TestCasesMatchFrozenVectors(t *testing.T) {
	f := newFixture(t)
	require.MatchesVectors(t, "testdata/vectors-v1.json", vectorFile{
		ChainID: chainID, Announcement: f.announcement, Commitments: f.commitments, Registrations: f.buildRegistrationCases(),
		Certificates: f.buildCertificateCases(), Rounds: f.buildRoundCases(), Aggregations: f.buildAggregationCases(), Evidence: f.buildEvidenceCases(),
	})
}

func TestVerifyRegistration(t *testing.T) {
	for _, c := range newFixture(t).buildRegistrationCases() {
		validator, err := verifier.VerifyRegistration(chainID, c.Operator, c.Data)
		checkResult(t, c.caseHeader, validator, c.Validator, err)
	}
}

func TestVerifyCertificate(t *testing.T) {
	f := newFixture(t)
	checkCertificateCases(t, f.announcement, f.buildCertificateCases())
}

func checkCertificateCases(t *testing.T, announcement *chain.Announcement, cases []certificateCase) {
	for _, c := range cases {
		var outcome chain.Outcome
		certificate, err := verifier.VerifyCertificate(chainID, announcement, c.Data)
		if certificate != nil {
			outcome = certificate.Outcome
		}
		if c.Outcome == chain.OutcomeFailure {
			if !errors.Is(err, chain.ErrEpochFailed) {
				t.Errorf("%s: error is %v, expected %v", c.Name, err, chain.ErrEpochFailed)
			}
			err = nil
		}
		checkResult(t, c.caseHeader, outcome, c.Outcome, err)
	}
}

func TestVerifyRound(t *testing.T) {
	f := newFixture(t)
	for _, c := range f.buildRoundCases() {
		randomness, err := verifier.VerifyRound(f.commitments[0], c.Round, c.Signature)
		checkResult(t, c.caseHeader, randomness, c.Randomness, err)
	}
}

func TestVerifyAndAggregatePartials(t *testing.T) {
	f := newFixture(t)
	key, err := verifier.NewThresholdKey(f.commitments, memberCount)
	require.NoError(t, err)
	for _, c := range f.buildAggregationCases() {
		var partials []beacon.Partial
		for _, vector := range c.Partials {
			partial := beacon.Partial{ShareIndex: vector.ShareIndex, Signature: vector.Signature}
			if err := key.VerifyPartial(c.Message, partial); (err == nil) != vector.IsValid {
				t.Errorf("%s: VerifyPartial of share index %d returned %v", c.Name, vector.ShareIndex, err)
			}
			partials = append(partials, partial)
		}
		signature, err := key.AggregatePartials(c.Message, partials)
		checkResult(t, c.caseHeader, signature, c.Signature, err)
	}
}

func TestVerifyEvidence(t *testing.T) {
	f := newFixture(t)
	for _, c := range f.buildEvidenceCases() {
		verdict, err := verifier.VerifyEvidence(chainID, f.announcement, c.Data)
		checkResult(t, c.caseHeader, verdict, c.Verdict, err)
		if _, err := verifier.VerifyEvidence("another-chain", f.announcement, c.Data); err == nil {
			t.Errorf("%s: the evidence is valid on another chain", c.Name)
		}
	}
}

// FuzzBinaryForms checks that input without new signatures gives no new registration, certificate or offender.
func FuzzBinaryForms(fuzz *testing.F) {
	f := newFixture(fuzz)
	registration := f.buildRegistrationCases()[0]
	fuzz.Add([]byte(registration.Data))
	for _, c := range f.buildCertificateCases() {
		fuzz.Add([]byte(c.Data))
	}
	var verdicts []verifier.Verdict
	for _, c := range f.buildEvidenceCases() {
		fuzz.Add([]byte(c.Data))
		verdicts = append(verdicts, c.Verdict)
	}
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		if _, err := verifier.VerifyRegistration(chainID, registration.Operator, data); (err == nil) != bytes.Equal(data, registration.Data) {
			t.Errorf("VerifyRegistration returned %v", err)
		}
		if verdict, _ := verifier.VerifyEvidence(chainID, f.announcement, data); !slices.Contains(verdicts, verdict) {
			t.Errorf("VerifyEvidence returned %v", verdict)
		}
		if certificate, _ := verifier.VerifyCertificate(chainID, f.announcement, data); certificate != nil {
			if encoded, err := certificate.MarshalBinary(); err != nil || !bytes.Equal(encoded, data) {
				t.Errorf("an accepted certificate encodes as %x (%v)", encoded, err)
			}
		}
	})
}
