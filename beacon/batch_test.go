package beacon

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// sharedKey is a key that a trusted dealer shared.
type sharedKey struct {
	coefficients []secret.Scalar
	commitments  [][48]byte
	publicShares *PublicShares
}

func newSharedKey(t require.TB, threshold int) *sharedKey {
	key := &sharedKey{}
	for degree := range threshold {
		coefficient := secret.HashToScalar("test", fmt.Append(nil, degree))
		key.coefficients = append(key.coefficients, coefficient)
		key.commitments = append(key.commitments, dkg.Share(coefficient.Bytes()).PublicShare())
	}
	var err error
	key.publicShares, err = ParsePublicShares(key.commitments)
	require.NoError(t, err)
	return key
}

func (k *sharedKey) listShares(firstIndex, weight int) (shares []dkg.Share) {
	for offset := range weight {
		shares = append(shares, secret.EvaluatePolynomial(k.coefficients, firstIndex+offset).Bytes())
	}
	return shares
}

func (k *sharedKey) signAsMembers(weights []int, message []byte) (members []MemberSignature) {
	firstIndex := 1
	for _, weight := range weights {
		members = append(members, SignShares(firstIndex, k.listShares(firstIndex, weight), message))
		firstIndex += weight
	}
	return members
}

func (k *sharedKey) signRounds(count int) (rounds []SignedRound) {
	for round := range uint64(count) {
		rounds = append(rounds, SignedRound{round + 1, Sign(k.coefficients[0].Bytes(), RoundMessage(round+1))})
	}
	return rounds
}

func TestMapMatchesGnarkForRealImaginaryAndZeroInputs(t *testing.T) {
	for a0 := range int64(9) {
		for a1 := range int64(9) {
			var u bls.E2
			u.A0.SetInt64(a0 - 4)
			u.A1.SetInt64(a1 - 4)
			if mapToIsogenousCurve(&u) != bls.MapToCurve2(&u) {
				t.Errorf("the point for u = %s differs from gnark-crypto's", &u)
			}
		}
	}
}

func TestHashToPointMatchesGnark(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		message := rapid.SliceOf(rapid.Byte()).Draw(t, "message")
		if expected, err := bls.HashToG2(message, []byte(ciphersuite)); err != nil || hashToPoint(message) != expected {
			t.Fatalf("hash of %x differs from gnark-crypto's, whose error is %v", message, err)
		}
	})
}

func TestMembersOfThresholdWeightGiveTheGroupSignature(t *testing.T) {
	const threshold = 9
	key, message := newSharedKey(t, threshold), RoundMessage(3)
	members, expected := key.signAsMembers([]int{1, 7, 2, 1, 5, 3, 6}, message), Sign(key.coefficients[0].Bytes(), message)
	for _, member := range members {
		for _, partial := range member.ListPartials() {
			if partial.Signature != Sign(key.listShares(partial.ShareIndex, 1)[0], message) {
				t.Fatalf("SignShares and Sign differ for share index %d", partial.ShareIndex)
			}
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		var selected []MemberSignature
		totalWeight := 0
		for _, member := range rapid.Permutation(members).Draw(t, "members")[:rapid.IntRange(0, len(members)).Draw(t, "count")] {
			encoding := rapid.SampledFrom([]Encoding{Compressed, Uncompressed}).Draw(t, "encoding")
			decoded, err := DecodeMemberSignature(member.FirstIndex(), member.Weight(), encoding, member.Encode(encoding))
			require.NoError(t, err)
			selected, totalWeight = append(selected, decoded), totalWeight+member.Weight()
		}
		signature, err := AggregateMembers(threshold, selected)
		if hasThreshold := totalWeight >= threshold; (err == nil) != hasThreshold || (signature == expected) != hasThreshold {
			t.Fatalf("aggregate of weight %d is %s, with error %v", totalWeight, signature, err)
		}
	})
	if _, err := AggregateMembers(threshold, []MemberSignature{members[1], members[1]}); err == nil {
		t.Error("a repeated member is accepted")
	}
}

func TestFindInvalidNamesExactlyTheMembersWithAnInvalidPartial(t *testing.T) {
	key, message := newSharedKey(t, 9), RoundMessage(3)
	valid, offset := key.signAsMembers([]int{1, 7, 2, 1, 5, 3, 6, 1}, message), hashToPoint(nil)
	torsion := toAffine(bls.GeneratePointNotInG2(offset.X))
	rapid.Check(t, func(t *rapid.T) {
		members := slices.Clone(valid)
		var expected []int
		for position := range members {
			points := slices.Clone(members[position].points)
			first := rapid.IntRange(0, len(points)-1).Draw(t, "share")
			second := (first + 1) % len(points)
			switch rapid.SampledFrom([]string{"", "", "", "", "offset", "negated offset", "cancelling", "torsion", "identity"}).Draw(t, "fault") {
			case "offset":
				points[first].Add(&points[first], &offset)
			case "negated offset":
				points[first].Sub(&points[first], &offset)
			case "cancelling":
				points[first].Add(&points[first], &offset)
				points[second].Sub(&points[second], &offset)
			case "torsion":
				points[first].Add(&points[first], torsion)
			case "identity":
				points[first].SetInfinity()
			}
			if !slices.Equal(points, members[position].points) {
				members[position].points, expected = points, append(expected, position)
			}
		}
		if actual := key.publicShares.FindInvalid(message, members); !slices.Equal(actual, expected) {
			t.Fatalf("invalid members are %v, expected %v", actual, expected)
		}
		if err := key.publicShares.Verify(message, members[1]); (err != nil) != slices.Contains(expected, 1) {
			t.Fatalf("Verify of member 1 returns %v, but the invalid members are %v", err, expected)
		}
	})
	if key.publicShares.Verify(message, MemberSignature{}) == nil {
		t.Error("the zero MemberSignature is accepted")
	}
}

func TestVerifyRoundsRejectsEveryBatchWithAnInvalidRound(t *testing.T) {
	key, offset := newSharedKey(t, 1), hashToPoint(nil)
	valid := key.signRounds(40)
	for _, rounds := range [][]SignedRound{nil, valid[:1], valid, {valid[3], valid[3]}} {
		require.NoError(t, VerifyRounds(key.commitments[0], rounds))
	}
	addOffset := func(round *SignedRound, offset *bls.G2Affine) {
		point, err := decodeSignature(round.Signature)
		require.NoError(t, err)
		round.Signature = point.Add(&point, offset).Bytes()
	}
	for name, corrupt := range map[string]func([]SignedRound){
		"wrong round": func(rounds []SignedRound) { rounds[39].Round++ },
		"swapped":     func(rounds []SignedRound) { rounds[0].Round, rounds[1].Round = rounds[1].Round, rounds[0].Round },
		"identity":    func(rounds []SignedRound) { rounds[7].Signature = Signature{0xc0} },
		"torsion":     func(rounds []SignedRound) { rounds[7].Signature = addTorsion(t, rounds[7].Signature) },
		"cancelling": func(rounds []SignedRound) {
			addOffset(&rounds[2], &offset)
			addOffset(&rounds[5], new(bls.G2Affine).Neg(&offset))
		},
	} {
		rounds := slices.Clone(valid)
		if corrupt(rounds); VerifyRounds(key.commitments[0], rounds) == nil {
			t.Errorf("batch with the fault %q is accepted", name)
		}
	}
	if VerifyRounds([48]byte{0xc0}, []SignedRound{{1, Signature{0xc0}}}) == nil {
		t.Error("the identity is accepted as the group key")
	}
}

func newPointOfOrder13(t *testing.T) *bls.G2Affine {
	multiply := func(point bls.G2Jac, scalar *big.Int) (product bls.G2Jac) {
		for bit := scalar.BitLen() - 1; bit >= 0; bit-- {
			if product.DoubleAssign(); scalar.Bit(bit) == 1 {
				product.AddAssign(&point)
			}
		}
		return product
	}
	cofactor, _ := new(big.Int).SetString("5d543a95414e7f1091d50792876a202cd91de4547085abaa68a205b2e5a7ddfa"+
		"628f1cb4d9e82ef21537e293a6691ae1616ec6e786f0c70cf1c38e31c7238e5", 16)
	point := multiply(bls.GeneratePointNotInG2(hashToPoint(nil).X), cofactor.Div(cofactor, big.NewInt(13*13)))
	if multiple := multiply(point, big.NewInt(13)); point.Z.IsZero() || !multiple.Z.IsZero() {
		t.Fatal("the point's order is not 13")
	}
	return toAffine(point)
}

// One of 13 weights removes such a component, so only a subgroup check of each point rejects it every time.
func TestComponentOfSmallOrderNeverPassesACombination(t *testing.T) {
	key, message := newSharedKey(t, 1), RoundMessage(1)
	member := key.signAsMembers([]int{2}, message)[0]
	member.points[0].Add(&member.points[0], newPointOfOrder13(t))
	for range 200 {
		if key.publicShares.Verify(message, member) == nil {
			t.Fatal("the partial signature is accepted")
		}
		if VerifyRounds(key.commitments[0], []SignedRound{{1, member.points[0].Bytes()}}) == nil {
			t.Fatal("the round is accepted")
		}
	}
}

func TestDecodeMemberSignatureNamesTheInvalidArgument(t *testing.T) {
	encoded := SignShares(1, make([]dkg.Share, 2), nil).Encode(Compressed)
	for expected, arguments := range map[string][3]int{
		"first share index is 0":        {0, 2, int(Compressed)},
		"weight 0":                      {1, 0, int(Compressed)},
		"encoding is 0":                 {1, 2, 0},
		"192 bytes, expected 3 times":   {1, 3, int(Compressed)},
		"is not an uncompressed point ": {1, 1, int(Uncompressed)},
	} {
		_, err := DecodeMemberSignature(arguments[0], arguments[1], Encoding(arguments[2]), encoded)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

// FuzzDecodeMemberSignature checks that an accepted encoding is the only one of points on the curve.
func FuzzDecodeMemberSignature(f *testing.F) {
	member := SignShares(1, []dkg.Share{{1}, {}}, nil)
	offCurve := member.Encode(Uncompressed)
	offCurve[Uncompressed-1] ^= 1
	for _, seed := range [][]byte{member.Encode(Compressed), member.Encode(Uncompressed), offCurve, make([]byte, 2*Uncompressed)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, encoding := range []Encoding{Compressed, Uncompressed} {
			decoded, err := DecodeMemberSignature(1, 2, encoding, data)
			if err == nil && (!bytes.Equal(decoded.Encode(encoding), data) || !decoded.points[0].IsOnCurve() || !decoded.points[1].IsOnCurve()) {
				t.Fatalf("%x is accepted with encoding %d", data, encoding)
			}
		}
	})
}

func BenchmarkThresholds(b *testing.B) {
	message := RoundMessage(1)
	for _, threshold := range []int{52, 172, 334, 1366} {
		key := newSharedKey(b, threshold)
		var members []MemberSignature
		var partials []Partial
		for _, position := range rand.Perm(3*threshold - 2)[:threshold] {
			members = append(members, SignShares(position+1, key.listShares(position+1, 1), message))
			partials = append(partials, members[len(members)-1].ListPartials()...)
		}
		heavyMember, oneInvalid := SignShares(100, key.listShares(100, 25), message), slices.Clone(members)
		oneInvalid[threshold/3].firstIndex++
		runBenchmarks(b, fmt.Sprint("/t=", threshold), map[string]func(){
			"Lagrange": func() {
				indexes, _ := flattenMembers(members)
				_, _ = curve.ComputeLagrangeCoefficients(indexes, 0)
			},
			"Aggregate":        func() { _, _ = Aggregate(partials) },
			"AggregateMembers": func() { _, _ = AggregateMembers(threshold, members) },
			"VerifyWeight25":   func() { require.NoError(b, key.publicShares.Verify(message, heavyMember)) },
			"FindOneInvalid":   func() { key.publicShares.FindInvalid(message, oneInvalid) },
		})
	}
}

func BenchmarkBatches(b *testing.B) {
	key := newSharedKey(b, 2)
	rounds, shares := key.signRounds(256), key.listShares(1, 25)
	for _, weight := range []int{1, 5, 6, 25} {
		runBenchmarks(b, fmt.Sprint("/weight=", weight), map[string]func(){"SignShares": func() { SignShares(1, shares[:weight], nil) }})
	}
	for _, count := range []int{16, 256} {
		runBenchmarks(b, fmt.Sprint("/count=", count), map[string]func(){
			"VerifyRounds": func() { require.NoError(b, VerifyRounds(key.commitments[0], rounds[:count])) },
		})
	}
}

func runBenchmarks(b *testing.B, suffix string, operations map[string]func()) {
	for name, operation := range operations {
		b.Run(name+suffix, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
