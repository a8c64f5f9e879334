package verifier_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/verifier"
)

func (f *fixture) buildCertificateCases() []certificateCase {
	success := f.encode(f.signCertificate(chain.OutcomeSuccess, 4))
	failure := f.encode(f.signCertificate(chain.OutcomeFailure, 2))
	addSmallOrderSigner := func(signature chain.Signature) []byte {
		certificate := f.signCertificate(chain.OutcomeSuccess, 4)
		certificate.Signatures = append(certificate.Signatures, chain.MemberSignature{ShareIndex: smallOrderMember, Signature: signature})
		return f.encode(certificate)
	}
	const transcriptHashOffset, entrySize = 41, 66
	last, previous := len(failure)-entrySize, len(failure)-2*entrySize
	return []certificateCase{
		{expectValid("success"), success, chain.OutcomeSuccess},
		{expectValid("failure"), failure, chain.OutcomeFailure},
		{expectValid("small-order key and R"), addSmallOrderSigner(chain.Signature{1}), chain.OutcomeSuccess},
		{expectError("R of order 4, valid only with the cofactor", "does not verify"), addSmallOrderSigner(chain.Signature{}), ""},
		{expectError("non-canonical R", "does not verify"), addSmallOrderSigner(chain.Signature{0: 1, 31: 0x80}), ""},
		{expectError("too few confirmations", "expected at least 4"), f.encode(f.signCertificate(chain.OutcomeSuccess, 3)), ""},
		{expectError("too few aborts", "expected at least 2"), f.encode(f.signCertificate(chain.OutcomeFailure, 1)), ""},
		{expectError("format version", "format version"), flipBit(success, 0), ""},
		{expectError("trailing byte", "bytes, expected"), append(slices.Clone(success), 0), ""},
		{expectError("other transcript hash", "does not verify"), flipBit(success, transcriptHashOffset), ""},
		{expectError("failure with a transcript hash", "allows no"), flipBit(failure, transcriptHashOffset), ""},
		{expectError("descending signers", "ascending"), slices.Concat(failure[:previous], failure[last:], failure[previous:last]), ""},
		{expectError("repeated signer", "ascending"), slices.Concat(failure[:last], failure[previous:last]), ""},
	}
}

func (f *fixture) buildRoundCases() []roundCase {
	signRound := func(round uint64) beacon.Signature {
		signature, err := beacon.Aggregate(f.signPartials(beacon.RoundMessage(round), 1, 2, 3))
		require.NoError(f.t, err)
		return signature
	}
	signature := signRound(1)
	return []roundCase{
		{expectValid("round 1"), 1, signature, sha256.Sum256(signature[:])},
		{expectError("another round's signature", "does not match"), 2, signature, chain.Hash{}},
		{expectError("round 0", "round is 0"), 0, signRound(0), chain.Hash{}},
		{expectError("identity", "does not match"), 1, beacon.Signature{0xc0}, chain.Hash{}},
		{expectError("outside the subgroup", "not a compressed G2 point"), 1, f.addTorsion(signature, 1), chain.Hash{}},
	}
}

// addTorsion adds a multiple of one point whose order divides the cofactor.
func (f *fixture) addTorsion(signature beacon.Signature, multiple int) beacon.Signature {
	var point, torsion bls.G2Affine
	require.NoError(f.t, point.Unmarshal(signature[:]))
	_, _, _, generator := bls.Generators()
	generated := bls.GeneratePointNotInG2(generator.X)
	if torsion.FromJacobian(&generated); multiple < 0 {
		torsion.Neg(&torsion)
	}
	for range max(multiple, -multiple) {
		point.Add(&point, &torsion)
	}
	return point.Bytes()
}

func (f *fixture) buildAggregationCases() []aggregationCase {
	message := beacon.UserMessage([]byte("example"))
	signed := f.signPartials(message, 1, 2, 3, 4, 5)
	signature, err := beacon.Aggregate(signed[2:])
	require.NoError(f.t, err)
	valid := func(index int) partialVector { return partialVector{index, signed[index-1].Signature, true} }
	newCase := func(header caseHeader, partials ...partialVector) aggregationCase {
		if !header.IsValid {
			return aggregationCase{header, message, partials, beacon.Signature{}}
		}
		return aggregationCase{header, message, partials, signature}
	}
	return []aggregationCase{
		newCase(expectValid("threshold, in any order"), valid(4), valid(1), valid(2)),
		newCase(expectValid("above the threshold"), valid(1), valid(2), valid(3), valid(5)),
		newCase(expectError("below the threshold", "count is 2"), valid(1), valid(2)),
		newCase(expectError("repeated signer", "more than once"), valid(1), valid(2), valid(2)),
		newCase(expectError("another member's signature", "does not match"), valid(1), valid(2), partialVector{3, signed[3].Signature, false}),
		newCase(expectError("group signature at index 0", "share index is 0"), valid(1), valid(2), partialVector{0, signature, false}),
		newCase(expectError("index above the member count", "share index is 6"), valid(1), valid(2), partialVector{6, signature, false}),
		// The Lagrange coefficients of the share indexes 1 and 3 are 3 and 1.
		newCase(expectError("torsion components that cancel", "not a compressed G2 point"),
			partialVector{1, f.addTorsion(signed[0].Signature, 1), false}, valid(2), partialVector{3, f.addTorsion(signed[2].Signature, -3), false}),
	}
}

func (f *fixture) buildRegistrationCases() []registrationCase {
	const operator = "operator-1"
	owner, other := f.keys[1], f.keys[2]
	sign := func(chainID string, keyIndex int) []byte {
		data, err := f.keys[keyIndex].SignRegistration(chainID, operator)
		require.NoError(f.t, err)
		return data
	}
	// claim has the proofs that the holder of owner's secrets can give for validator.
	claim := func(validator chain.Validator) chain.Registration {
		statement, err := chain.RegistrationSigningBytes(chainID, operator, validator)
		require.NoError(f.t, err)
		return chain.Registration{
			Validator: validator, Signature: chain.Signature(ed25519.Sign(owner.Identity(), statement)),
			EncryptionKeyProof: owner.EncryptionSecret().ProvePossession(sha256.Sum256(statement)),
		}
	}
	var published chain.Registration
	require.NoError(f.t, published.UnmarshalBinary(sign(chainID, 2)))
	copiedKey := claim(chain.Validator{ID: owner.ID(), EncryptionKey: other.Validator().EncryptionKey})
	copiedKey.EncryptionKeyProof = published.EncryptionKeyProof
	smallOrder := claim(chain.Validator{ID: chain.ValidatorID{1}, EncryptionKey: owner.Validator().EncryptionKey})
	smallOrder.Signature = chain.Signature{1}
	valid, none := sign(chainID, 1), chain.Validator{}
	return []registrationCase{
		{expectValid("valid"), operator, valid, owner.Validator()},
		{expectError("another operator", "is not signed for"), "operator-2", valid, none},
		{expectError("empty operator", "operator is missing"), "", valid, none},
		{expectError("another chain", "is not signed for"), operator, sign("another-chain", 1), none},
		{expectError("format version", "format version"), operator, flipBit(valid, 0), none},
		{expectError("trailing byte", "expected 193"), operator, append(slices.Clone(valid), 0), none},
		{expectError("copied ID", "is not signed for"), operator, f.encode(claim(chain.Validator{ID: other.ID(), EncryptionKey: owner.Validator().EncryptionKey})), none},
		{expectError("copied encryption key and proof", "proof of possession"), operator, f.encode(copiedKey), none},
		{expectError("identity as encryption key", "is the identity"), operator, f.encode(claim(chain.Validator{ID: owner.ID(), EncryptionKey: chain.EncryptionKey{0xc0}})), none},
		{expectError("small-order ID", "small order"), operator, f.encode(smallOrder), none},
	}
}

func (f *fixture) buildEvidenceCases() []evidenceCase {
	type message = chain.SignedMessage
	const dealer, complainer = 1, 2
	session, honestBody := f.committee.Session, f.committee.Dealings[dealer-1]
	honest := f.signMessage(dealer, message{Kind: chain.KindDealing, Body: honestBody})
	cheating := f.signMessage(dealer, message{Kind: chain.KindDealing, Body: dkgtest.CorruptShares(session, honestBody, complainer)})
	malformed := f.signMessage(dealer, message{Kind: chain.KindDealing, Body: []byte("short")})
	_, shareProof := session.VerifyDealing(dealer, cheating.Body, complainer, f.keys[complainer].EncryptionSecret())
	malformedComplaint := f.signComplaint(complainer, malformed, []byte{1})
	sign := func(author int, kind chain.MessageKind, stage, round uint32, subject byte) message {
		return f.signMessage(author, message{Kind: kind, Stage: stage, Round: round, Subject: chain.Hash{subject}})
	}
	vote, confirmation, abort := sign(3, chain.KindPrevote, 1, 4, 1), sign(3, chain.KindConfirmation, 0, 0, 1), sign(3, chain.KindAbort, 0, 0, 0)
	forgedVote, paddedConfirmation, paddedAbort := vote, confirmation, abort
	forgedVote.Subject, paddedConfirmation.Body, paddedAbort.Subject = chain.Hash{2}, []byte{1}, chain.Hash{1}

	expectVerdict := func(name string, violation verifier.Violation, offender int, provesMalice bool, first, second message) evidenceCase {
		verdict := verifier.Verdict{Violation: violation, Offender: f.keys[offender].ID(), ProvesMalice: provesMalice}
		return evidenceCase{expectValid(name), f.encode(chain.Evidence{first, second}), verdict}
	}
	expectNoVerdict := func(name, errorText string, first, second message) evidenceCase {
		return evidenceCase{caseHeader: expectError(name, errorText), Data: f.encode(chain.Evidence{first, second})}
	}
	valid := f.encode(chain.Evidence{confirmation, abort})
	return []evidenceCase{
		expectVerdict("invalid share", verifier.InvalidDealing, dealer, true, cheating, f.signComplaint(complainer, cheating, shareProof)),
		expectVerdict("malformed dealing", verifier.InvalidDealing, dealer, true, malformed, malformedComplaint),
		expectVerdict("complaint about a valid share", verifier.FalseComplaint, complainer, true, honest, f.signComplaint(complainer, honest, shareProof)),
		expectVerdict("complaint about a well-formed dealing", verifier.FalseComplaint, complainer, true, honest, f.signComplaint(complainer, honest, []byte{1})),
		expectVerdict("two dealings", verifier.ConflictingSignatures, dealer, true, honest, malformed),
		expectVerdict("two complaints about one dealing", verifier.ConflictingSignatures, complainer, true, malformedComplaint, f.signComplaint(complainer, malformed, nil)),
		expectVerdict("two prevotes", verifier.ConflictingSignatures, 3, false, vote, sign(3, chain.KindPrevote, 1, 4, 2)),
		expectVerdict("two reports", verifier.ConflictingSignatures, 3, false, sign(3, chain.KindReport, 0, 0, 1), sign(3, chain.KindReport, 0, 0, 2)),
		expectVerdict("two confirmations", verifier.ConflictingSignatures, 3, false, confirmation, sign(3, chain.KindConfirmation, 0, 0, 2)),
		expectVerdict("confirmation and abort", verifier.ConflictingSignatures, 3, false, confirmation, abort),
		expectNoVerdict("complaint about another dealing", "no violation", honest, malformedComplaint),
		expectNoVerdict("complaints about two dealings", "no violation", malformedComplaint, f.signComplaint(complainer, cheating, shareProof)),
		expectNoVerdict("one message twice", "no violation", vote, vote),
		expectNoVerdict("two authors", "no violation", vote, sign(4, chain.KindPrevote, 1, 4, 2)),
		expectNoVerdict("two kinds", "no violation", vote, sign(3, chain.KindPrecommit, 1, 4, 2)),
		expectNoVerdict("two stages", "no violation", vote, sign(3, chain.KindPrevote, 2, 4, 2)),
		expectNoVerdict("two rounds", "no violation", vote, sign(3, chain.KindPrevote, 1, 5, 2)),
		expectNoVerdict("abort and prevote", "no violation", abort, vote),
		expectNoVerdict("forged signature", "does not verify", vote, forgedVote),
		expectNoVerdict("unsigned body", "does not cover", paddedConfirmation, abort),
		expectNoVerdict("unsigned subject", "does not cover", confirmation, paddedAbort),
		expectNoVerdict("unknown kind", "kind 11 is unknown", sign(3, 11, 0, 0, 1), sign(3, 11, 0, 0, 2)),
		expectNoVerdict("non-member", "not a member", sign(nonMember, chain.KindPrevote, 1, 4, 1), sign(nonMember, chain.KindPrevote, 1, 4, 2)),
		{caseHeader: expectError("format version", "format version"), Data: flipBit(valid, 0)},
		{caseHeader: expectError("trailing byte", "after its two messages"), Data: append(slices.Clone(valid), 0)},
		{caseHeader: expectError("body longer than the data", "inside messages[1]"), Data: flipBit(valid, len(valid)-4)},
	}
}

func flipBit(data []byte, offset int) []byte {
	data = slices.Clone(data)
	data[offset] ^= 1
	return data
}
