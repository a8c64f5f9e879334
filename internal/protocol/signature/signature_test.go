package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// compareVerdicts returns the verdict that both implementations give.
func compareVerdicts(t *testing.T, key, message, signature []byte) bool {
	t.Helper()
	expected := ed25519.Verify(key, message, signature)
	if verdict := NewKey([32]byte(key)).Verify(message, [64]byte(signature)); verdict != expected {
		t.Fatalf("key %x, message %x and signature %x give %t, expected %t", key, message, signature, verdict, expected)
	}
	return expected
}

func TestEveryFlippedBitGivesTheStandardVerdict(t *testing.T) {
	private, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("vote")
	input := slices.Concat(private[32:], ed25519.Sign(private, message), message)
	if !compareVerdicts(t, input[:32], input[96:], input[32:96]) {
		t.Fatal("a valid signature is refused")
	}
	for bit := range 8 * len(input) {
		flipped := bytes.Clone(input)
		flipped[bit/8] ^= 1 << (bit % 8)
		compareVerdicts(t, flipped[:32], flipped[96:], flipped[32:96])
	}
}

// listEncodings returns the canonical encoding of point, and every other one that decodes to it.
func listEncodings(point *edwards25519.Point) (encodings [][]byte) {
	canonical := point.Bytes()
	candidates := [][]byte{canonical, addInteger(canonical, new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19)))}
	for _, candidate := range candidates {
		for _, sign := range []byte{0, 0x80} {
			encoded := append(bytes.Clone(candidate[:31]), candidate[31]^sign)
			if decoded, err := new(edwards25519.Point).SetBytes(encoded); err == nil && decoded.Equal(point) == 1 {
				encodings = append(encodings, encoded)
			}
		}
	}
	return encodings
}

// addInteger adds to a little-endian number, modulo 2^256.
func addInteger(encoded []byte, addend *big.Int) []byte {
	reversed := bytes.Clone(encoded)
	slices.Reverse(reversed)
	sum := new(big.Int).Add(new(big.Int).SetBytes(reversed), addend).FillBytes(make([]byte, 33))
	slices.Reverse(sum)
	return sum[:32]
}

// Implementations of Ed25519 disagree on exactly these inputs.
func TestTorsionAndNonCanonicalEncodingsGiveTheStandardVerdict(t *testing.T) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	torsion := mustSucceed(new(edwards25519.Point).SetBytes(mustSucceed(hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))))
	random := rand.NewChaCha8([32]byte{})
	type encodedPoint struct {
		logarithm *edwards25519.Scalar
		encoded   []byte
	}
	var points []encodedPoint
	seed := make([]byte, 64)
	for index := range 3 {
		logarithm := mustSucceed(edwards25519.NewScalar().SetUniformBytes(seed))
		point := new(edwards25519.Point).ScalarBaseMult(logarithm)
		for range 8 {
			for _, encoded := range listEncodings(point.Add(point, torsion)) {
				points = append(points, encodedPoint{logarithm, encoded})
			}
		}
		if mustSucceed(random.Read(seed)); index == 0 && len(points) != 14 {
			t.Fatalf("the points of small order have %d encodings, expected 14", len(points))
		}
	}
	counts := map[bool]int{}
	for _, key := range points {
		for _, commitment := range points {
			mustSucceed(random.Read(seed))
			digest := sha512.Sum512(slices.Concat(commitment.encoded, key.encoded, seed))
			challenge := mustSucceed(edwards25519.NewScalar().SetUniformBytes(digest[:]))
			response := challenge.MultiplyAdd(challenge, key.logarithm, commitment.logarithm).Bytes()
			counts[compareVerdicts(t, key.encoded, seed, slices.Concat(commitment.encoded, response))]++
			compareVerdicts(t, key.encoded, seed, slices.Concat(commitment.encoded, addInteger(response, order)))
		}
	}
	if counts[true] < 50 || counts[false] < 50 {
		t.Errorf("the verdicts were %v, expected at least 50 of each", counts)
	}
}

func TestDigitsSumToTheirLimb(t *testing.T) {
	for _, pattern := range []byte{0x00, 0x01, 0x55, 0x7f, 0x80, 0xaa, 0xfe, 0xff} {
		encoded := append(bytes.Repeat([]byte{pattern}, 31), pattern&0x0f)
		for _, width := range []int{keyWidth, generatorWidth} {
			recoded := table{width: width}.recodeScalar(mustSucceed(edwards25519.NewScalar().SetCanonicalBytes(encoded)))
			var sum int64
			for _, row := range slices.Backward(recoded[:]) {
				sum = 2*sum + int64(row[0])
			}
			if expected := int64(pattern) * 0x01010101; sum != expected {
				t.Errorf("the digits of width %d sum to %#x, expected %#x", width, sum, expected)
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	f.Add([]byte("seed"), []byte("message"), []byte{})
	f.Fuzz(func(t *testing.T, seed, message, mask []byte) {
		digest := sha512.Sum512_256(seed)
		private := ed25519.NewKeyFromSeed(digest[:])
		input := slices.Concat(ed25519.Sign(private, message), private[32:])
		for index := range min(len(mask), len(input)) {
			input[index] ^= mask[index]
		}
		compareVerdicts(t, input[64:], message, input[:64])
	})
}

func BenchmarkVerify(b *testing.B) {
	private, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, 160)
	public, signature := [32]byte(private[32:]), ed25519.Sign(private, message)
	key := NewKey(public)
	for name, run := range map[string]func(){
		"standard": func() { ed25519.Verify(public[:], message, signature) },
		"table":    func() { key.Verify(message, [64]byte(signature)) },
		"new key":  func() { NewKey(public) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
