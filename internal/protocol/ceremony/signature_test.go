package ceremony

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// listEncodings returns multiple * B plus each point of small order. For 0 it adds the encodings of 0, 1 and -1 as y that
// are not canonical.
func listEncodings(multiple uint64) (encodings [][]byte) {
	for _, torsion := range curve.EIGHT_TORSION {
		point := curve.NewEdwardsPoint().Mul(curve.ED25519_BASEPOINT_POINT, scalar.NewFromUint64(multiple))
		encodings = append(encodings, curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Add(point, torsion))[:])
	}
	if multiple > 0 {
		return encodings
	}
	for _, ends := range [][2]byte{{0xec, 0xff}, {0xed, 0x7f}, {0xed, 0xff}, {0xee, 0x7f}, {0xee, 0xff}} {
		encodings = append(encodings, slices.Concat(ends[:1], bytes.Repeat([]byte{0xff}, 30), ends[1:]))
	}
	return append(encodings, []byte{0: 1, 31: 0x80})
}

// A member that admitted any other signature would assemble a certificate that the chain rejects, or miss a quorum.
func TestSignatureRuleEqualsStandardLibrary(t *testing.T) {
	verdictCounts := map[bool]int{}
	for _, secrets := range [][2]uint64{{0, 0}, {0, 5}, {3, 0}, {3, 5}} {
		noncePoints := listEncodings(secrets[1])
		for _, key := range listEncodings(secrets[0]) {
			for index, noncePoint := range slices.Repeat(noncePoints, 4) {
				message := []byte{byte(index)}
				digest := sha512.Sum512(slices.Concat(noncePoint, key, message))
				response, _ := scalar.NewFromBytesModOrderWide(digest[:])
				response.Mul(response, scalar.NewFromUint64(secrets[0])).Add(response, scalar.NewFromUint64(secrets[1]))
				canonical, _ := response.MarshalBinary()
				for _, encoded := range [][]byte{canonical, addGroupOrder(canonical)} {
					signature := slices.Concat(noncePoint, encoded)
					expected := ed25519.Verify(key, message, signature)
					verdictCounts[expected]++
					if verifyEd25519(key, message, signature) != expected {
						t.Fatalf("verdict on signature %x of %x under key %x is %t, expected %t", signature, message, key, !expected, expected)
					}
				}
			}
		}
	}
	if min(verdictCounts[true], verdictCounts[false]) < 100 {
		t.Errorf("verdict counts are %v, expected at least 100 of each", verdictCounts)
	}
}

func addGroupOrder(encoded []byte) []byte {
	sum, _ := scalar.BASEPOINT_ORDER.MarshalBinary()
	carry := 0
	for index := range sum {
		carry += int(sum[index]) + int(encoded[index])
		sum[index] = byte(carry)
		carry >>= 8
	}
	return sum
}
