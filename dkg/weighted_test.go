package dkg_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// getWeightedCommittee has 33 shares. Its weights reach both ways to evaluate, and its dealings the combination.
var getWeightedCommittee = sync.OnceValue(func() *dkgtest.Committee {
	return dkgtest.NewWeightedCommittee("weighted", []int{1, 7, 2, 1, 1, 5, 3, 1, 1, 4, 1, 1, 2, 1, 1, 1}, 13)
})

func extractParts(session *dkg.Session, dealings [][]byte, recipient int) (parts []*dkg.Part) {
	for position, dealing := range dealings {
		parts = append(parts, dkgtest.ExtractPart(session, position+1, dealing, recipient))
	}
	return parts
}

func verifyDealings(t require.TB, committee *dkgtest.Committee, dealings [][]byte, recipient int) []dkg.Verdict {
	verdicts, _, err := committee.Session.VerifyParts(recipient, committee.Secrets[recipient-1], extractParts(committee.Session, dealings, recipient))
	require.NoError(t, err)
	return verdicts
}

func sumVerdicts(t require.TB, verdicts []dkg.Verdict) []dkg.Share {
	var lists [][]dkg.Share
	for _, verdict := range verdicts {
		lists = append(lists, verdict.Shares)
	}
	shares, err := dkg.SumWeightedShares(lists)
	require.NoError(t, err)
	return shares
}

func requireErrorContains(t require.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

func TestWeightedCeremonyFromPartsGivesOneKeyThatSigns(t *testing.T) {
	committee, message := getWeightedCommittee(), beacon.RoundMessage(1)
	session, commitments := committee.Session, committee.ComputeCommitments()
	var signatures []beacon.MemberSignature
	for member := 1; member <= session.MemberCount(); member++ {
		var received []*dkg.Part
		for _, sent := range extractParts(session, committee.Dealings, member) {
			packed := sent.PackHeader()
			if len(packed) != session.HeaderSize()-4*96 || len(sent.Opening()) != session.OpeningSize(member) {
				t.Fatalf("packed header has %d bytes and opening %d", len(packed), len(sent.Opening()))
			}
			header, err := session.UnpackHeader(packed)
			require.NoError(t, err)
			part, err := session.ParsePart(sent.Dealer(), sent.Digest(), member, header, sent.Opening())
			require.NoError(t, err)
			received = append(received, part)
		}
		verdicts, subtotal, err := session.VerifyParts(member, committee.Secrets[member-1], received)
		require.NoError(t, err)
		polynomial, err := session.AggregateParts(received, subtotal)
		require.NoError(t, err)
		firstIndex, weight := session.ShareRange(member)
		shares := sumVerdicts(t, verdicts)
		if len(shares) != weight || !slices.Equal(polynomial.ListCommitments(), commitments) {
			t.Fatalf("member %d of weight %d has %d shares, or another polynomial", member, weight, len(shares))
		}
		for offset, share := range shares {
			if share.PublicShare() != polynomial.PublicShare(firstIndex+offset) {
				t.Fatalf("share %d does not match the polynomial", firstIndex+offset)
			}
		}
		require.NoError(t, polynomial.VerifyShares(firstIndex, shares))
		requireErrorContains(t, polynomial.VerifyShares(firstIndex+1, shares), "does not match")
		signatures = append(signatures, beacon.SignShares(firstIndex, shares, message))
	}
	for _, count := range []int{session.Threshold() - 1, session.Threshold()} {
		signature, err := beacon.AggregateMembers(count, signatures[3:])
		require.NoError(t, err)
		if err := beacon.Verify(commitments[0], message, signature); (err == nil) != (count == session.Threshold()) {
			t.Errorf("verification of the aggregate of %d shares returns %v", count, err)
		}
	}
}

// The offsets are 1 and -1, so they often cancel within a member's shares, across dealers, or both.
func TestBatchComplainsAboutExactlyTheFaultyDealings(t *testing.T) {
	for _, committee := range []*dkgtest.Committee{getWeightedCommittee(), dkgtest.NewCommittee("batch", 16, 6)} {
		session := committee.Session
		rapid.Check(t, func(t *rapid.T) {
			recipient := rapid.IntRange(1, session.MemberCount()).Draw(t, "recipient")
			firstIndex, weight := session.ShareRange(recipient)
			dealings := slices.Clone(committee.Dealings[:rapid.SampledFrom([]int{16, 16, 8, 3}).Draw(t, "dealer count")])
			honest, isFaulty := verifyDealings(t, committee, dealings, recipient), map[int]bool{}
			for _, position := range rapid.SliceOfDistinct(rapid.IntRange(0, len(dealings)-1), rapid.ID).Draw(t, "cheaters") {
				isFaulty[position] = true
				switch dealing := &dealings[position]; rapid.SampledFrom([]string{"offset", "offset", "offset", "torsion", "malformed", "range"}).Draw(t, "fault") {
				case "offset":
					for _, offset := range rapid.SliceOfNDistinct(rapid.IntRange(0, weight-1), 1, min(2, weight), rapid.ID).Draw(t, "shares") {
						difference := rapid.SampledFrom([]int64{1, -1}).Draw(t, "difference")
						*dealing = dkgtest.OffsetShare(session, *dealing, firstIndex+offset, honest[position].Shares[offset], difference)
					}
				case "torsion":
					*dealing, isFaulty[position] = dkgtest.AddTorsion(session, *dealing), false
				case "malformed":
					*dealing = dkgtest.CorruptDealing(session, *dealing, rapid.SampledFrom(dkgtest.ListDealingFaults()[2:]).Draw(t, "kind"))
				case "range":
					*dealing = slices.Clone(*dealing)
					(*dealing)[session.HeaderSize()+32*(firstIndex+weight-2)] ^= 0x80
				}
			}
			for position, verdict := range verifyDealings(t, committee, dealings, recipient) {
				if !isFaulty[position] {
					if verdict.Complaint != nil || !slices.Equal(verdict.Shares, honest[position].Shares) {
						t.Fatalf("valid dealing %d gives other shares, or the complaint %x", position+1, verdict.Complaint)
					}
					continue
				}
				separate := dkgtest.VerifyDealing(session, position+1, dealings[position], recipient, committee.Secrets[recipient-1])
				if verdict.Shares != nil || !bytes.Equal(verdict.Complaint, separate.Complaint) {
					t.Fatalf("faulty dealing %d gives %d shares and the complaint %x", position+1, len(verdict.Shares), verdict.Complaint)
				}
				require.NoError(t, session.VerifyComplaint(position+1, dealings[position], recipient, verdict.Complaint))
			}
		})
	}
}

func TestVerdictsKeepTheirPositionsAcrossChunks(t *testing.T) {
	committee := getWeightedCommittee()
	session, honest := committee.Session, verifyDealings(t, committee, committee.Dealings, 2)
	faults := dkgtest.ListDealingFaults()[2:]
	const faultInterval = 37
	parts := make([]*dkg.Part, curve.MaxLockstepCount+3)
	for position := range parts {
		dealing := committee.Dealings[position%len(honest)]
		if position%faultInterval == 0 {
			dealing = dkgtest.CorruptDealing(session, dealing, faults[position/faultInterval%len(faults)])
		}
		parts[position] = dkgtest.ExtractPart(session, position%len(honest)+1, dealing, 2)
	}
	verdicts, _, err := session.VerifyParts(2, committee.Secrets[1], parts)
	require.NoError(t, err)
	for position, verdict := range verdicts {
		isFaulty := position%faultInterval == 0
		if isFaulty != (verdict.Complaint != nil) || isFaulty == slices.Equal(verdict.Shares, honest[position%len(honest)].Shares) {
			t.Fatalf("part %d has %d shares and the complaint %x, but isFaulty is %t", position, len(verdict.Shares), verdict.Complaint, isFaulty)
		}
	}
}

func TestDealingReachesEveryMemberAcrossChunks(t *testing.T) {
	const keylessMember = 3
	secrets, keys := make([]*dkg.EncryptionSecret, curve.MaxLockstepCount+2), make([][48]byte, curve.MaxLockstepCount+2)
	for position := range secrets {
		secrets[position] = dkg.DeriveEncryptionSecret(dkgtest.DeriveSeed(t.Name(), "encryption", position))
		keys[position] = secrets[position].PublicKey()
	}
	keys[keylessMember-1] = [48]byte{}
	session, err := dkg.NewSession([32]byte{}, 2, keys)
	require.NoError(t, err)
	dealing := session.Deal(1, [32]byte{})
	for position, secret := range secrets {
		if _, complaint := session.VerifyDealing(1, dealing, position+1, secret); (complaint != nil) != (position+1 == keylessMember) {
			t.Fatalf("member %d has the complaint %x, expected one only from member %d", position+1, complaint, keylessMember)
		}
	}
}

// The batches overlap, and have dealings that are malformed, not qualified, or not their dealer's qualified one.
func TestSubtotalsNeverChangeThePolynomial(t *testing.T) {
	committee := getWeightedCommittee()
	session, parts := committee.Session, extractParts(committee.Session, committee.Dealings, 1)
	checked := append(slices.Clone(parts),
		dkgtest.ExtractPart(session, 1, session.Deal(1, [32]byte{}), 1),
		dkgtest.ExtractPart(session, 2, dkgtest.CorruptDealing(session, committee.Dealings[1], dkgtest.CommitmentOffCurve), 1),
		dkgtest.ExtractPart(session, 3, dkgtest.CorruptShares(session, committee.Dealings[2], 1), 1),
		dkgtest.ExtractPart(session, 4, dkgtest.AddTorsion(session, committee.Dealings[3]), 1))
	rapid.Check(t, func(t *rapid.T) {
		var subtotals []*dkg.Subtotal
		for _, batch := range rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom(checked), 7, 12), 1, 3).Draw(t, "batches") {
			_, subtotal, err := session.VerifyParts(1, committee.Secrets[0], batch)
			require.NoError(t, err)
			subtotals = append(subtotals, subtotal)
		}
		qualified := rapid.SliceOfNDistinct(rapid.SampledFrom(parts), 1, -1, rapid.ID).Draw(t, "qualified")
		expected, err := session.AggregateParts(qualified)
		require.NoError(t, err)
		actual, err := session.AggregateParts(qualified, subtotals...)
		require.NoError(t, err)
		if !slices.Equal(actual.ListCommitments(), expected.ListCommitments()) {
			t.Fatal("the subtotals change the polynomial")
		}
	})
}

// The search's groups are random. In about one of eight runs the two cheaters share one, whose plain sum is then valid.
func TestErrorsThatCancelAcrossDealersAreAlwaysFound(t *testing.T) {
	const recipient = 1
	committee := getWeightedCommittee()
	dealings := slices.Clone(committee.Dealings)
	for position, verdict := range verifyDealings(t, committee, dealings, recipient)[:2] {
		dealings[position] = dkgtest.OffsetShare(committee.Session, dealings[position], 1, verdict.Shares[0], int64(2*position-1))
	}
	for range 100 {
		for position, verdict := range verifyDealings(t, committee, dealings, recipient) {
			if (verdict.Complaint != nil) != (position < 2) {
				t.Fatalf("complaint about dealer %d is %x", position+1, verdict.Complaint)
			}
		}
	}
}

func TestComplaintAboutAnyOneShareIsProvenFromTheOpening(t *testing.T) {
	const dealer, victim, judge = 3, 2, 9
	committee := getWeightedCommittee()
	session, honest := committee.Session, committee.Dealings[dealer-1]
	firstIndex, weight := session.ShareRange(victim)
	listForms := func(dealing []byte) [][]byte {
		return [][]byte{dealing, dkgtest.ExtractPart(session, dealer, dealing, judge).Abridge()}
	}
	for index := firstIndex; index < firstIndex+weight; index++ {
		dealing := dkgtest.CorruptShares(session, honest, index)
		complaint := dkgtest.VerifyDealing(session, dealer, dealing, victim, committee.Secrets[victim-1]).Complaint
		for _, judged := range listForms(dealing) {
			require.NoError(t, session.VerifyComplaint(dealer, judged, victim, complaint))
			// Member 1 has its ciphertexts in the same leaf, so the opening is also its own.
			requireErrorContains(t, session.VerifyComplaint(dealer, judged, 1, complaint), "proof of the Diffie-Hellman value is invalid")
			requireErrorContains(t, session.VerifyComplaint(dealer, judged, victim, complaint[:dkg.MaxComplaintSize]), "complaint has 97 bytes")
		}
		// The forged ciphertext cannot be attributed to the honest dealing.
		for _, judged := range listForms(honest) {
			requireErrorContains(t, session.VerifyComplaint(dealer, judged, victim, complaint), "does not match digest")
		}
	}
	for _, fault := range dkgtest.ListComplaintFaults() {
		complaint := dkgtest.MakeFalseComplaint(session, dealer, honest, victim, committee.Secrets[victim-1], fault)
		for _, judged := range listForms(honest) {
			if session.VerifyComplaint(dealer, judged, victim, complaint) == nil {
				t.Errorf("false complaint %q is accepted", fault)
			}
		}
	}
	requireErrorContains(t, session.VerifyComplaint(dealer, honest[1:], victim, []byte{1}), "bytes, expected")
}

func TestRecoveryNeedsValidRevealsOfThresholdWeight(t *testing.T) {
	const victim = 2
	committee := getWeightedCommittee()
	session, valid := committee.Session, map[int][]dkg.Share{}
	for member := 1; member <= session.MemberCount(); member++ {
		valid[member] = verifyDealings(t, committee, committee.Dealings[:1], member)[0].Shares
	}
	part := dkgtest.ExtractPart(session, 1, dkgtest.CorruptShares(session, committee.Dealings[0], 4), victim)
	rapid.Check(t, func(t *rapid.T) {
		revealed, validWeight := map[int][]dkg.Share{}, 0
		var expected dkg.Recovery
		for member := 1; member <= session.MemberCount(); member++ {
			shares := slices.Clone(valid[member])
			switch rapid.SampledFrom([]string{"valid", "valid", "valid", "silent", "silent", "reversed", "short", "range"}).Draw(t, "reveal") {
			case "silent":
				continue
			case "reversed": // Their sum stays the same.
				slices.Reverse(shares)
			case "short":
				shares = shares[1:]
			case "range":
				shares[0][0] = 0xff
			}
			if revealed[member] = shares; slices.Equal(shares, valid[member]) {
				validWeight += len(shares)
			} else {
				expected.InvalidMembers = append(expected.InvalidMembers, member)
			}
		}
		if validWeight >= session.Threshold() {
			expected.Shares = valid[victim]
		}
		actual, err := part.RecoverShares(revealed)
		require.NoError(t, err)
		if !slices.Equal(actual.Shares, expected.Shares) || !slices.Equal(actual.InvalidMembers, expected.InvalidMembers) {
			t.Fatalf("recovery from a valid weight of %d is %v, expected %v", validWeight, actual, expected)
		}
	})
	_, err := part.RecoverShares(map[int][]dkg.Share{17: nil})
	requireErrorContains(t, err, "member is 17, expected 1 to 16")
}

// The sessions have the same ID, which the chain never gives two versions, so only the domain tags separate them.
func TestNoProofOfOneVersionIsValidInAnother(t *testing.T) {
	committees := []*dkgtest.Committee{dkgtest.NewCommittee("versions", 4, 2), dkgtest.NewWeightedCommittee("versions", []int{1, 1, 1, 1}, 2)}
	for position, own := range committees {
		other, secret := committees[1-position], own.Secrets[1]
		if verdict := verifyDealings(t, own, other.Dealings[:1], 2)[0]; !bytes.Equal(verdict.Complaint, []byte{1}) {
			t.Errorf("the other version's dealing gives the complaint %x, expected 01", verdict.Complaint)
		}
		if own.ComputeCommitments()[0] == other.ComputeCommitments()[0] || bytes.Equal(own.Dealings[0][:96], other.Dealings[0][:96]) {
			t.Error("the versions derive the same secrets")
		}
		ticket := other.Session.DrawTicket(2, 1, 1, secret)
		require.NoError(t, other.Session.VerifyTicket(2, 1, 1, ticket))
		requireErrorContains(t, own.Session.VerifyTicket(2, 1, 1, ticket), "invalid proof")
		complaint := verifyDealings(t, other, [][]byte{dkgtest.CorruptShares(other.Session, other.Dealings[0], 2)}, 2)[0].Complaint
		// The complaint gets this version's opening, if it has one, so that only its proof is foreign.
		corrupted := dkgtest.CorruptShares(own.Session, own.Dealings[0], 2)
		opening := verifyDealings(t, own, [][]byte{corrupted}, 2)[0].Complaint[dkg.MaxComplaintSize:]
		requireErrorContains(t, own.Session.VerifyComplaint(1, corrupted, 2, slices.Concat(complaint[:dkg.MaxComplaintSize], opening)), "proof")
	}
}

func TestWeightedMemberWithInvalidKeyGetsNoShareAndBlocksNobody(t *testing.T) {
	secret := dkg.DeriveEncryptionSecret([32]byte{})
	for _, key := range dkgtest.ListInvalidEncryptionKeys() {
		session, err := dkg.NewWeightedSession([32]byte{}, 3, []dkg.Member{{key, 2}, {secret.PublicKey(), 3}})
		require.NoError(t, err)
		dealing := session.Deal(2, [32]byte{})
		if session.HasValidKey(1) || !bytes.Equal(dealing[session.HeaderSize():][:64], make([]byte, 64)) {
			t.Errorf("key %x is accepted", key)
		}
		if verdict := dkgtest.VerifyDealing(session, 2, dealing, 2, secret); len(verdict.Shares) != 3 {
			t.Errorf("beside key %x the valid member complains with %x", key, verdict.Complaint)
		}
		_, _, err = session.VerifyParts(1, secret, nil)
		requireErrorContains(t, err, "member 1 has encryption key")
	}
}

func TestSharesOfOneMemberHaveIndependentPads(t *testing.T) {
	// With a threshold of 1 all plaintexts are equal.
	committee := dkgtest.NewWeightedCommittee("pads", []int{2}, 1)
	if ciphertexts := committee.Dealings[0][committee.Session.HeaderSize():]; bytes.Equal(ciphertexts[:32], ciphertexts[32:]) {
		t.Error("two shares have the same pad")
	}
}

func TestWeightedSessionRejectsMisuse(t *testing.T) {
	for expected, weights := range map[string][]int{
		"members[1].Weight is 0":           {3, 0},
		"members[0].Weight is 92233720368": {math.MaxInt, math.MaxInt, 5},
		"total weight is 4097":             {4096, 1},
		"member count is 2001":             slices.Repeat([]int{1}, 2001),
		"threshold is 3, expected 1 to":    {2},
	} {
		_, err := dkg.NewWeightedSession([32]byte{}, 3, dkgtest.ListMembers(make([][48]byte, len(weights)), weights))
		requireErrorContains(t, err, expected)
	}
	committee, unweighted := getWeightedCommittee(), dkgtest.NewCommittee("misuse", 4, 2)
	session, parts := committee.Session, extractParts(committee.Session, committee.Dealings, 1)
	foreignParts := extractParts(unweighted.Session, unweighted.Dealings, 1)
	getBatchError := func(_, _ any, err error) error { return err }
	getError := func(_ any, err error) error { return err }
	for expected, err := range map[string]error{
		"parts[0] is for member 1, expected 2":   getBatchError(session.VerifyParts(2, committee.Secrets[1], parts)),
		"but the secret's is":                    getBatchError(session.VerifyParts(1, committee.Secrets[1], parts)),
		"parts[0]: part is not from this":        getBatchError(session.VerifyParts(1, committee.Secrets[0], foreignParts)),
		"parts[1]: part is not from this":        getError(session.AggregateParts([]*dkg.Part{parts[0], nil})),
		"parts[1] is a second part":              getError(session.AggregateParts([]*dkg.Part{parts[0], parts[0]})),
		"the group key of 0 dealings":            getError(session.AggregateParts(nil)),
		"member is 17":                           getError(session.ParseDealing(17, committee.Dealings[0])),
		"from dealer 2 for member 1 does not":    getError(session.ParsePart(2, parts[0].Digest(), 1, parts[0].Header(), parts[0].Opening())),
		"versions 1 and 2 have no digest":        getError(unweighted.Session.ParsePart(1, dkg.Digest{}, 1, nil, nil)),
		"packed header has 3 bytes":              getError(session.UnpackHeader(make([]byte, 3))),
		"lists[1] has 1 shares":                  getError(dkg.SumWeightedShares([][]dkg.Share{{{}, {}}, {{}}})),
		"share list count is 0, expected at lea": getError(dkg.SumWeightedShares(nil)),
	} {
		requireErrorContains(t, err, expected)
	}
}

func TestLargestCommitteeDealsToItsHeaviestMember(t *testing.T) {
	secret := dkg.DeriveEncryptionSecret([32]byte{})
	members := slices.Repeat([]dkg.Member{{Weight: 1}}, dkg.MaxMemberCount)
	members[0].Weight, members[dkg.MaxMemberCount-1] = 733, dkg.Member{EncryptionKey: secret.PublicKey(), Weight: 1365}
	session, err := dkg.NewWeightedSession([32]byte{}, 1366, members)
	require.NoError(t, err)
	dealing := session.Deal(1, [32]byte{})
	if verdict := dkgtest.VerifyDealing(session, 1, dealing, dkg.MaxMemberCount, secret); len(verdict.Shares) != 1365 {
		t.Fatalf("valid dealing gives the complaint %x", verdict.Complaint)
	}
	dealing = dkgtest.CorruptShares(session, dealing, dkg.MaxShareCount)
	complaint := dkgtest.VerifyDealing(session, 1, dealing, dkg.MaxMemberCount, secret).Complaint
	require.NoError(t, session.VerifyComplaint(1, dealing, dkg.MaxMemberCount, complaint))
}

func TestWeightedRankWinsInProportionToWeight(t *testing.T) {
	const drawCount = 4000
	winCount := 0
	for draw := range drawCount {
		var heavy, light dkg.Ticket
		copy(heavy[:], fmt.Sprint("heavy", draw))
		copy(light[:], fmt.Sprint("light", draw))
		withOtherProof := heavy
		withOtherProof[48] ^= 1
		if light.ComputeWeightedRank(1) != light.ComputeRank() || heavy.ComputeWeightedRank(3) != withOtherProof.ComputeWeightedRank(3) {
			t.Fatal("weight 1 changes the rank, or the proof does")
		}
		if heavy.ComputeWeightedRank(3) < light.ComputeRank() {
			winCount++
		}
	}
	if winCount < 2890 || winCount > 3110 {
		t.Errorf("weight 3 wins %d of %d draws against weight 1, expected 3,000 within 4 standard deviations", winCount, drawCount)
	}
}

// FuzzParsePart checks that a digest, dealer and recipient have exactly one part.
func FuzzParsePart(f *testing.F) {
	committee := getWeightedCommittee()
	session := committee.Session
	dealing, err := session.ParseDealing(1, committee.Dealings[0])
	require.NoError(f, err)
	for recipient := 1; recipient <= session.MemberCount(); recipient++ {
		part := dealing.ExtractPart(recipient)
		f.Add(recipient, part.PackHeader(), part.Opening())
		f.Add(recipient+1, part.Header(), part.Opening())
	}
	f.Fuzz(func(t *testing.T, recipient int, packed, opening []byte) {
		header, err := session.UnpackHeader(packed)
		if err != nil {
			return
		}
		if _, err := session.ParsePart(1, dealing.Digest(), recipient, header, opening); err != nil {
			return
		}
		if expected := dealing.ExtractPart(recipient); !bytes.Equal(header, expected.Header()) || !bytes.Equal(opening, expected.Opening()) {
			t.Fatalf("header %x and opening %x are accepted for member %d", header, opening, recipient)
		}
	})
}

// FuzzWeightedDealing checks that any bytes give valid shares or a valid complaint, and a header that survives packing.
func FuzzWeightedDealing(f *testing.F) {
	const recipient = 2
	committee := dkgtest.NewWeightedCommittee("fuzz", []int{1, 5, 2}, 4)
	session, valid := committee.Session, committee.Dealings[0]
	f.Add(valid)
	f.Add(dkgtest.CorruptShares(session, valid, 6))
	f.Add(dkgtest.AddTorsion(session, valid))
	for _, fault := range dkgtest.ListDealingFaults() {
		f.Add(dkgtest.CorruptDealing(session, valid, fault))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded := make([]byte, session.DealingSize())
		copy(encoded, data)
		part := dkgtest.ExtractPart(session, 1, encoded, recipient)
		if header, err := session.UnpackHeader(part.PackHeader()); err != nil || !bytes.Equal(header, part.Header()) {
			t.Fatalf("packing changes the header, with error %v", err)
		}
		verdict := verifyDealings(t, committee, [][]byte{encoded}, recipient)[0]
		if verdict.Complaint != nil {
			require.NoError(t, session.VerifyComplaint(1, part.Abridge(), recipient, verdict.Complaint))
			return
		}
		for offset := range 5 {
			require.NoError(t, session.VerifyShare(encoded, 2+offset, verdict.Shares[offset]))
		}
	})
}
