package beacon

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
)

// signWithCommittee returns the group key of one dealing and every member's partial signature of message.
func signWithCommittee(memberCount, threshold int, message []byte) ([48]byte, []Partial) {
	committee := dkgtest.NewCommittee(string(message), memberCount, threshold)
	committee.Dealings = committee.Dealings[:1]
	var partials []Partial
	for index := 1; index <= memberCount; index++ {
		partials = append(partials, Partial{index, Sign(committee.ComputeShare(index), message)})
	}
	return committee.ComputeCommitments()[0], partials
}

func addTorsion(t testing.TB, signature Signature) Signature {
	point, err := decodeSignature(signature)
	if err != nil {
		t.Fatal(err)
	}
	sum := bls.GeneratePointNotInG2(point.X)
	return point.FromJacobian(sum.AddMixed(&point)).Bytes()
}

func TestAnyThresholdPartialsGiveTheSameSignature(t *testing.T) {
	const threshold = 4
	message := RoundMessage(7)
	groupKey, partials := signWithCommittee(10, threshold, message)
	expected, _ := Aggregate(partials)
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.IntRange(1, len(partials)).Draw(t, "count")
		signature, err := Aggregate(rapid.Permutation(partials).Draw(t, "partials")[:count])
		if err != nil {
			t.Fatal(err)
		}
		isValid := Verify(groupKey, message, signature) == nil
		if isValid != (count >= threshold) || isValid != (signature == expected) {
			t.Fatalf("validity of the aggregate of %d partial signatures is %t", count, isValid)
		}
	})
}

func TestInvalidPartialNeverGivesAnotherValidSignature(t *testing.T) {
	message := RoundMessage(1)
	groupKey, partials := signWithCommittee(4, 2, message)
	for name, invalid := range map[string]Signature{
		"outside the subgroup": addTorsion(t, partials[0].Signature),
		"identity":             {0xc0},
		"of another member":    partials[2].Signature,
	} {
		signature, err := Aggregate([]Partial{{1, invalid}, partials[1]})
		if err != nil || Verify(groupKey, message, signature) == nil {
			t.Errorf("partial signature %s: Aggregate returned %v, expected a result that fails Verify", name, err)
		}
	}
}

func TestAggregateRejectsMalformedInput(t *testing.T) {
	signature := Sign(dkg.Share{1}, nil)
	for expected, partials := range map[string][]Partial{
		"count is 0":                  nil,
		"share index is 0":            {{0, signature}},
		"index 2 occurs more":         {{2, signature}, {2, signature}},
		"share index 3: signature 00": {{3, Signature{}}},
		"share index 4: signature 80": {{4, Signature{0: 0x80, 95: 1}}},
	} {
		if _, err := Aggregate(partials); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestVerifyRejectsInvalidKeys(t *testing.T) {
	for _, key := range dkgtest.ListInvalidEncryptionKeys() {
		// The pairing equation holds for the identity signature with a torsion key, and for share 1 with G + torsion.
		for _, signature := range []Signature{{0xc0}, Sign(dkg.Share{31: 1}, nil)} {
			if Verify(key, nil, signature) == nil {
				t.Errorf("key %x is accepted", key)
			}
		}
	}
}

func TestUserMessageCannotBeRoundMessage(t *testing.T) {
	const emptyDigest = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	message := UserMessage(nil)
	digest, hasPrefix := bytes.CutPrefix(message, []byte("tuvara/sign/v1:"))
	if !hasPrefix || hex.EncodeToString(digest) != emptyDigest || len(message) == len(RoundMessage(1)) {
		t.Fatalf("user message is %x", message)
	}
}

func FuzzSignatureText(f *testing.F) {
	text := Sign(dkg.Share{1}, nil).String()
	for _, seed := range []string{text, strings.ToUpper(text), text[2:], text + "00", text[1:] + "g"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var signature, expected Signature
		decoded, hexError := hex.DecodeString(text)
		isValid := hexError == nil && len(decoded) == len(signature)
		if isValid {
			expected = Signature(decoded)
		}
		if err := signature.UnmarshalText([]byte(text)); (err == nil) != isValid || signature != expected {
			t.Fatalf("decoded %s with error %v", signature, err)
		}
	})
}

// FuzzVerify checks that exactly one encoding of one signature verifies.
func FuzzVerify(f *testing.F) {
	share, message := dkg.Share{1}, RoundMessage(1)
	publicKey, valid := share.PublicShare(), Sign(share, message)
	for _, seed := range []Signature{valid, addTorsion(f, valid), Sign(share, RoundMessage(2)), {0xc0}, {}} {
		f.Add(seed[:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var signature Signature
		copy(signature[:], data)
		if err := Verify(publicKey, message, signature); (err == nil) != (signature == valid) {
			t.Fatalf("wrong verdict for signature %s: %v", signature, err)
		}
	})
}

func TestZeroKeyAndMessageAcceptNoSignature(t *testing.T) {
	identity := new(bls.G2Affine).Bytes()
	for _, signature := range []Signature{identity, Sign(dkg.Share{1}, nil)} {
		if new(PublicKey).Verify(HashedMessage{}, signature) == nil {
			t.Errorf("signature %s is accepted", signature)
		}
	}
}

func BenchmarkOperations(b *testing.B) {
	message := RoundMessage(1)
	groupKey, partials := signWithCommittee(150, 52, message)
	// Consecutive indexes would have small Lagrange coefficients.
	var selected []Partial
	for position := range 52 {
		selected = append(selected, partials[position*67%len(partials)])
	}
	signature, _ := Aggregate(selected)
	b.Run("Sign", func(b *testing.B) {
		for b.Loop() {
			Sign(dkg.Share{1}, message)
		}
	})
	b.Run("Aggregate", func(b *testing.B) {
		for b.Loop() {
			if _, err := Aggregate(selected); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("VerifyHashed", func(b *testing.B) {
		key, _ := ParsePublicKey(groupKey)
		hashed := HashMessage(message)
		for b.Loop() {
			if err := key.Verify(hashed, signature); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("Verify", func(b *testing.B) {
		for b.Loop() {
			if err := Verify(groupKey, message, signature); err != nil {
				b.Fatal(err)
			}
		}
	})
}
