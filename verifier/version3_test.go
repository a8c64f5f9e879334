package verifier_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
	"github.com/tuvara-chain/tuvara/verifier"
)

// newVersion3Fixture has W = 13, f = 4, t = 5, a majority of 7 and q = 9. The members' first shares are 1, 4, 5, 7 and 11.
func newVersion3Fixture(t testing.TB, dealers chain.Dealers) *fixture {
	f := newFixture(t)
	a := f.announcement
	a.Members[smallOrderMember-1] = f.keys[smallOrderMember].Validator()
	a.ProtocolVersion, a.BeaconPeriod, a.Dealers = chain.ProtocolVersion3, chain.ChainPaced, dealers
	a.Weights, a.Threshold, a.AnnouncedAt = []int{3, 1, 2, 4, 3}, 5, a.CeremonyStart.Add(-time.Minute)
	f.ceremonyID = a.CeremonyID(chainID)
	var err error
	f.committee.Session, err = dkg.NewWeightedSession(f.ceremonyID, a.Threshold, dkgtest.ListMembers(f.committee.Keys, a.Weights))
	require.NoError(t, err)
	for index := range f.committee.Dealings {
		f.committee.Dealings[index] = f.committee.Session.Deal(index+1, f.keys[index+1].DealingSeed())
	}
	f.commitments = nil
	for _, commitment := range f.committee.ComputeCommitments() {
		f.commitments = append(f.commitments, commitment)
	}
	return f
}

// signWeightedCertificate returns a failure if qualified is nil. The lists have share indexes, and signers has positions.
func (f *fixture) signWeightedCertificate(qualified, disqualified []int, signers ...int) *chain.Certificate {
	certificate, message := f.signCertificate(chain.OutcomeFailure, 0), chain.SignedMessage{Kind: chain.KindAbort}
	if qualified != nil {
		certificate = f.signCertificate(chain.OutcomeSuccess, 0)
		certificate.Qualified, certificate.Disqualified = qualified, disqualified
		message = chain.SignedMessage{Kind: chain.KindConfirmation, Subject: certificate.ComputeResultDigest()}
	}
	for _, signer := range signers {
		certificate.Signatures = append(certificate.Signatures, chain.MemberSignature{
			ShareIndex: f.announcement.ShareIndex(f.keys[signer].ID()), Signature: f.signMessage(signer, message).Signature,
		})
	}
	return certificate
}

func (f *fixture) buildAllDealersCases() []certificateCase {
	sign := func(qualified, disqualified []int, signers ...int) []byte {
		return f.encode(f.signWeightedCertificate(qualified, disqualified, signers...))
	}
	all := []int{1, 4, 5, 7, 11}
	repeatedSigner := f.signWeightedCertificate(nil, nil, 4, 4)
	repeatedSigner.Signatures[1].ShareIndex++
	replayed := newVersion2Fixture(f.t).signWeightedCertificate(nil, nil, 1, 2, 3, 4)
	replayed.CeremonyID = f.ceremonyID
	replayed.Signatures[1].ShareIndex, replayed.Signatures[2].ShareIndex, replayed.Signatures[3].ShareIndex = 4, 5, 7
	return []certificateCase{
		{expectValid("three signers of weight q"), sign(all, nil, 1, 3, 4), chain.OutcomeSuccess},
		{expectValid("dealers of weight q"), sign([]int{1, 5}, []int{7}, 1, 4, 5), chain.OutcomeSuccess},
		{expectValid("two aborts with a majority"), sign(nil, nil, 1, 4), chain.OutcomeFailure},
		{expectError("signers of weight q-1", "weight 8, expected at least 9"), sign(all, nil, 1, 2, 4), ""},
		{expectError("three aborts without a majority", "weight 6, expected at least 7"), sign(nil, nil, 1, 2, 3), ""},
		{expectError("dealers of weight q-1", "weight 8"), sign([]int{1, 4}, []int{7}, 1, 4, 5), ""},
		{expectError("dealer named by its second share", "share_index 2, expected 1"), sign([]int{1, 2, 7}, nil, 1, 4, 5), ""},
		{expectError("signer counted for two of its shares", "share_index 8, expected 7"), f.encode(repeatedSigner), ""},
		{expectError("dealer beyond the last share", "share_index 14"), sign([]int{1, 7, 11, 14}, nil, 1, 4, 5), ""},
		{expectError("signatures of version 2", "does not verify"), f.encode(replayed), ""},
	}
}

func (f *fixture) buildThresholdDealersCases() []certificateCase {
	sign := func(qualified, disqualified []int) []byte {
		return f.encode(f.signWeightedCertificate(qualified, disqualified, 1, 4, 5))
	}
	return []certificateCase{
		{expectValid("the two heaviest dealers"), sign([]int{1, 7}, nil), chain.OutcomeSuccess},
		{expectValid("dealers of weight t"), sign([]int{4, 7}, nil), chain.OutcomeSuccess},
		{expectValid("a disqualified dealer counts"), sign([]int{4}, []int{7}), chain.OutcomeSuccess},
		{expectError("dealers of weight t-1", "weight 4, expected at least"), sign([]int{7}, nil), ""},
		{expectError("weight t without the lowest rank", "weight 5 without"), sign([]int{1, 4, 5}, nil), ""},
		{expectError("a disqualified dealer is replaced", "weight 7 without"), sign([]int{1, 11}, []int{7}), ""},
		{expectError("success of all dealers", "ceremony_id"), newVersion3Fixture(f.t, chain.DealersAll).buildAllDealersCases()[0].Data, ""},
	}
}

func (f *fixture) buildVersion3EvidenceCases() []evidenceCase {
	const dealer, complainer, lastShareOfComplainer = 3, 4, 10
	session, honestBody := f.committee.Session, f.committee.Dealings[dealer-1]
	signDealing := func(body []byte) chain.SignedMessage {
		parsed, err := session.ParseDealing(dealer, body)
		require.NoError(f.t, err)
		return f.signMessage(dealer, chain.SignedMessage{Kind: chain.KindDealing, Subject: chain.Hash(parsed.Digest()), Body: body})
	}
	honest, cheating := signDealing(honestBody), signDealing(dkgtest.CorruptShares(session, honestBody, lastShareOfComplainer))
	proof := dkgtest.VerifyDealing(session, dealer, cheating.Body, complainer, f.keys[complainer].EncryptionSecret()).Complaint
	trueComplaint, falseComplaint := f.signComplaint(complainer, cheating, proof), f.signComplaint(complainer, honest,
		dkgtest.MakeFalseComplaint(session, dealer, honestBody, complainer, f.keys[complainer].EncryptionSecret(), dkgtest.ValidShare))
	replaceBody := func(message chain.SignedMessage, body []byte) chain.SignedMessage {
		message.Body = body
		return message
	}
	abridge := func(dealing chain.SignedMessage) chain.SignedMessage {
		return replaceBody(dealing, dkgtest.ExtractPart(session, dealer, dealing.Body, 1).Abridge())
	}
	signedBody := cheating
	signedBody.Signature = chain.Signature(ed25519.Sign(f.keys[dealer].Identity(), cheating.SigningBytes(f.ceremonyID)))
	encode := func(first, second chain.SignedMessage) []byte { return f.encode(chain.Evidence{first, second}) }
	blame := func(violation verifier.Violation, offender int) verifier.Verdict {
		return verifier.Verdict{Violation: violation, Offender: f.keys[offender].ID(), ProvesMalice: true}
	}
	var noVerdict verifier.Verdict
	return []evidenceCase{
		{expectValid("one invalid share of four"), encode(cheating, trueComplaint), blame(verifier.InvalidDealing, dealer)},
		{expectValid("false complaint"), encode(honest, falseComplaint), blame(verifier.FalseComplaint, complainer)},
		{expectValid("two dealings"), encode(honest, cheating), blame(verifier.ConflictingSignatures, dealer)},
		{expectValid("opening of another dealing"), encode(honest, f.signComplaint(complainer, honest, proof)), blame(verifier.FalseComplaint, complainer)},
		{expectValid("complaint without its opening"), encode(cheating, f.signComplaint(complainer, cheating, proof[:dkg.MaxComplaintSize])),
			blame(verifier.FalseComplaint, complainer)},
		{expectValid("invalid share of an abridged dealing"), encode(abridge(cheating), trueComplaint), blame(verifier.InvalidDealing, dealer)},
		{expectValid("false complaint about an abridged dealing"), encode(abridge(honest), falseComplaint), blame(verifier.FalseComplaint, complainer)},
		{expectValid("two abridged dealings"), encode(abridge(honest), abridge(cheating)), blame(verifier.ConflictingSignatures, dealer)},
		{expectError("root of another dealing", "expected its subject"), encode(replaceBody(honest, abridge(cheating).Body), falseComplaint), noVerdict},
		{expectError("invalid body under an honest signature", "expected its subject"), encode(replaceBody(honest, cheating.Body), falseComplaint), noVerdict},
		{expectError("valid body against a true complaint", "expected its subject"), encode(replaceBody(cheating, honestBody), trueComplaint), noVerdict},
		{expectError("short body", "has 5 bytes"), encode(replaceBody(honest, []byte("short")), f.signComplaint(complainer, honest, []byte{1})), noVerdict},
		{expectError("signature on the body", "does not verify"), encode(signedBody, trueComplaint), noVerdict},
	}
}

// signAsGroup aggregates the partial signatures of members 1 and 3, whose weight is t.
func (f *fixture) signAsGroup(message []byte) beacon.Signature {
	var partials []beacon.MemberSignature
	for _, member := range []int{1, 3} {
		var dealtShares [][]dkg.Share
		for index, dealing := range f.committee.Dealings {
			dealtShares = append(dealtShares, dkgtest.VerifyDealing(f.committee.Session, index+1, dealing, member, f.keys[member].EncryptionSecret()).Shares)
		}
		shares, err := dkg.SumWeightedShares(dealtShares)
		require.NoError(f.t, err)
		firstIndex, _ := f.committee.Session.ShareRange(member)
		partials = append(partials, beacon.SignShares(firstIndex, shares, message))
	}
	signature, err := beacon.AggregateMembers(f.announcement.Threshold, partials)
	require.NoError(f.t, err)
	return signature
}

func (f *fixture) buildHandoverCases() []handoverCase {
	sign := func(edit func(*verifier.Handover)) verifier.Handover {
		handover := verifier.Handover{
			PreviousEpoch: f.announcement.Epoch, Epoch: f.announcement.Epoch + 2, CeremonyID: sha256.Sum256([]byte("successor")),
			GroupKey: f.commitments[1], EpochStart: f.announcement.EpochStart.Add(time.Hour + 123456789), BeaconPeriod: chain.ChainPaced,
		}
		edit(&handover)
		handover.Signature = f.signAsGroup(handover.SigningBytes())
		return handover
	}
	valid := sign(func(*verifier.Handover) {})
	laterStart, userSigned := valid, valid
	laterStart.EpochStart = valid.EpochStart.Add(1)
	userSigned.Signature = f.signAsGroup(beacon.UserMessage(valid.SigningBytes()))
	return []handoverCase{
		{expectValid("chain-paced successor"), valid},
		{expectValid("clock-paced successor"), sign(func(h *verifier.Handover) { h.BeaconPeriod = chain.BeaconPeriod(30 * time.Second) })},
		{expectError("start 1 ns later", "does not match"), laterStart},
		{expectError("signature of the signing API", "does not match"), userSigned},
		{expectError("signed for the same epoch", "expected more than previous_epoch"), sign(func(h *verifier.Handover) { h.Epoch = h.PreviousEpoch })},
		{expectError("signed key at infinity", "identity"), sign(func(h *verifier.Handover) { h.GroupKey = chain.Point{0xc0} })},
		{expectError("signed period of 1.5 s", "whole seconds"), sign(func(h *verifier.Handover) { h.BeaconPeriod = chain.BeaconPeriod(1500 * time.Millisecond) })},
	}
}

func (f *fixture) buildMessageCases() []messageCase {
	valid := verifier.SignedMessage{Epoch: f.announcement.Epoch, CeremonyID: f.ceremonyID, Index: 1<<40 + 2, MessageHash: sha256.Sum256([]byte("state root"))}
	valid.Signature = f.signAsGroup(valid.SigningBytes())
	otherIndex, otherCeremony := valid, valid
	otherIndex.Index++
	otherCeremony.CeremonyID[0]++
	return []messageCase{
		{expectValid("message"), valid},
		{expectError("other index", "does not match"), otherIndex},
		{expectError("other ceremony", "does not match"), otherCeremony},
	}
}

// checkWithReference has the checkers' implementation decide the same cases.
func checkWithReference(t *testing.T, announcement *chain.Announcement, cases []certificateCase) {
	convert := func(source, destination any) {
		data, err := json.Marshal(source)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, destination))
	}
	var converted reference.Announcement
	convert(announcement, &converted)
	for _, c := range cases {
		var decoded chain.Certificate
		var certificate reference.Certificate
		require.NoError(t, decoded.UnmarshalBinary(c.Data))
		convert(decoded, &certificate)
		if err := certificate.Verify(chainID, converted); (err == nil) != c.IsValid {
			t.Errorf("%s: the reference returns %v", c.Name, err)
		}
	}
}

func TestVersion3WithAllDealers(t *testing.T) {
	f := newVersion3Fixture(t, chain.DealersAll)
	certificates, evidence := f.buildAllDealersCases(), f.buildVersion3EvidenceCases()
	checkCertificateCases(t, f.announcement, certificates)
	checkWithReference(t, f.announcement, certificates)
	for _, c := range evidence {
		verdict, err := verifier.VerifyEvidence(chainID, f.announcement, c.Data)
		checkResult(t, c.caseHeader, verdict, c.Verdict, err)
	}
	handovers, messages := f.buildHandoverCases(), f.buildMessageCases()
	for _, c := range handovers {
		checkResult(t, c.caseHeader, true, true, c.Handover.Verify(f.commitments[0]))
	}
	for _, c := range messages {
		checkResult(t, c.caseHeader, true, true, c.Message.Verify(f.commitments[0]))
	}
	require.MatchesVectors(t, "testdata/vectors-v3.json", vectorFile{
		ChainID: chainID, Announcement: f.announcement, Commitments: f.commitments, Certificates: certificates, Evidence: evidence,
		Handovers: handovers, Messages: messages,
	})
}

func TestVersion3WithThresholdDealers(t *testing.T) {
	f := newVersion3Fixture(t, chain.DealersThreshold)
	cases := f.buildThresholdDealersCases()
	checkCertificateCases(t, f.announcement, cases)
	checkWithReference(t, f.announcement, cases)
	require.MatchesVectors(t, "testdata/vectors-v3-threshold.json", vectorFile{ChainID: chainID, Announcement: f.announcement, Commitments: f.commitments, Certificates: cases})
}

func TestThresholdKeyAcceptsTheLargestTotalWeight(t *testing.T) {
	commitments := newFixture(t).commitments
	_, err := verifier.NewThresholdKey(commitments, chain.MaxTotalWeight)
	require.NoError(t, err)
	if _, err := verifier.NewThresholdKey(commitments, chain.MaxTotalWeight+1); err == nil {
		t.Errorf("%d shares are accepted, expected an error", chain.MaxTotalWeight+1)
	}
}
