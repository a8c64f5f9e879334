package blackbox

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/big"
	"slices"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// This file implements the formulas of docs/certificate.md, docs/cryptography.md and docs/beacon.md.

const signatureDomain = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_"

func encodeUint32(value int) []byte   { return binary.BigEndian.AppendUint32(nil, uint32(value)) }
func encodeUint64(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) }
func encodeTag(name string) []byte    { return []byte("tuvara/" + name + "/v1\x00") }
func decodeID(id string) []byte       { return must(hex.DecodeString(id)) }

func hashParts(parts ...[]byte) []byte {
	digest := sha256.Sum256(slices.Concat(parts...))
	return digest[:]
}

func (a announcement) getFaultLimit() int { return (len(a.Members) - 1) / 3 }
func (a announcement) getQuorum() int     { return len(a.Members) - a.getFaultLimit() }
func (a announcement) getThreshold() int  { return len(a.Members) - 2*a.getFaultLimit() }

func (a announcement) isChainPaced() bool { return a.BeaconPeriod == chainPaced }

func (a announcement) listShareIndexes(ids []string) (indexes []int) {
	for _, id := range ids {
		indexes = append(indexes, a.getShareIndex(id))
	}
	return indexes
}

// getShareIndex returns 0 for a non-member.
func (a announcement) getShareIndex(id string) int {
	return 1 + slices.IndexFunc(a.Members, func(member validator) bool { return member.ID == id })
}

func (a announcement) getRoundTime(round int) time.Time {
	return a.EpochStart.Add(time.Duration(round-1) * beaconPeriod)
}

func (a announcement) getRoundAt(moment time.Time) int {
	return int(moment.Sub(a.EpochStart)/beaconPeriod) + 1
}

func (a announcement) computeCeremonyID() []byte {
	parts := [][]byte{encodeTag("ceremony"), encodeUint32(len(chainID)), []byte(chainID), encodeUint32(max(1, a.ProtocolVersion)),
		encodeUint64(int64(a.Epoch)), encodeUint64(a.CeremonyStart.UnixNano()), encodeUint64(a.Deadline.UnixNano()),
		encodeUint64(a.EpochStart.UnixNano()), encodeUint32(a.getThreshold()), encodeUint32(len(a.Members))}
	for _, member := range a.Members {
		parts = append(parts, decodeID(member.ID), member.EncryptionKey)
	}
	if a.isChainPaced() {
		parts = append(parts, encodeUint64(-1))
	} else if a.ProtocolVersion == 2 {
		parts = append(parts, encodeUint64(int64(must(time.ParseDuration(a.BeaconPeriod)))))
	}
	return hashParts(parts...)
}

func (c certificate) computeResultDigest() []byte {
	parts := [][]byte{encodeTag("result"), encodeUint32(len(c.Commitments))}
	for _, commitment := range c.Commitments {
		parts = append(parts, commitment)
	}
	digest := hashParts(append(parts, c.TranscriptHash)...)
	if c.Qualified == nil {
		return digest
	}
	var lists []byte
	for _, value := range slices.Concat([]int{len(c.Qualified)}, c.Qualified, []int{len(c.Disqualified)}, c.Disqualified) {
		lists = binary.BigEndian.AppendUint16(lists, uint16(value))
	}
	return hashParts([]byte("tuvara/result/v2\x00"), digest, lists)
}

func (k keyFile) deriveSeed(name string) []byte {
	return must(hkdf.Expand(sha256.New, k.Seed, "tuvara/key/"+name+"/v1", 32))
}

func (k keyFile) deriveEncryptionSecret() fr.Element {
	return hashToScalar("encryption-secret", k.deriveSeed("encryption"))
}

func hashToScalar(name string, parts ...[]byte) fr.Element {
	return must(fr.Hash(slices.Concat(parts...), []byte("tuvara/dkg/"+name+"/v1"), 1))[0]
}

// derivePolynomial computes an epoch's secret polynomial from the key files of the qualified dealers.
func derivePolynomial(a announcement, keys []keyFile, qualified []string) []fr.Element {
	polynomial, ceremonyID := make([]fr.Element, a.getThreshold()), a.computeCeremonyID()
	for index, member := range a.Members {
		if !slices.Contains(qualified, member.ID) {
			continue
		}
		seed := keys[slices.IndexFunc(keys, func(key keyFile) bool { return key.ID == member.ID })].deriveSeed("dealing")
		for degree := range polynomial {
			coefficient := hashToScalar("coefficient", seed, ceremonyID, encodeUint32(index+1), encodeUint32(degree))
			polynomial[degree].Add(&polynomial[degree], &coefficient)
		}
	}
	return polynomial
}

func evaluatePolynomial(polynomial []fr.Element, index int) (value fr.Element) {
	point := fr.NewElement(uint64(index))
	for _, coefficient := range slices.Backward(polynomial) {
		value.Mul(&value, &point).Add(&value, &coefficient)
	}
	return value
}

func computePublicKey(secret fr.Element) []byte {
	encoded := new(bls.G1Affine).ScalarMultiplicationBase(secret.BigInt(new(big.Int))).Bytes()
	return encoded[:]
}

// evaluateCommitments returns the public share at index, or nil if a commitment is not a point.
func evaluateCommitments(commitments []hexBytes, index int) []byte {
	var sum bls.G1Affine
	for _, commitment := range slices.Backward(commitments) {
		var point bls.G1Affine
		if _, err := point.SetBytes(commitment); err != nil {
			return nil
		}
		sum.ScalarMultiplication(&sum, big.NewInt(int64(index))).Add(&sum, &point)
	}
	encoded := sum.Bytes()
	return encoded[:]
}

func verifySignature(publicKey, message, signature []byte) bool {
	var key bls.G1Affine
	var point bls.G2Affine
	if bls.NewDecoder(bytes.NewReader(publicKey)).Decode(&key) != nil || bls.NewDecoder(bytes.NewReader(signature)).Decode(&point) != nil {
		return false
	}
	_, _, generator, _ := bls.Generators()
	return !key.IsInfinity() && must(bls.PairingCheck([]bls.G1Affine{key, *generator.Neg(&generator)},
		[]bls.G2Affine{must(bls.HashToG2(message, []byte(signatureDomain))), point}))
}

// combineSignatures interpolates valid partial signatures, keyed by share index, at zero.
func combineSignatures(partials map[int][]byte) []byte {
	var sum bls.G2Affine
	for index, signature := range partials {
		weight := fr.One()
		for other := range partials {
			if other != index {
				var factor fr.Element
				numerator := fr.NewElement(uint64(other))
				weight.Mul(&weight, factor.Div(&numerator, factor.SetInt64(int64(other-index))))
			}
		}
		var point bls.G2Affine
		must(point.SetBytes(signature))
		sum.Add(&sum, point.ScalarMultiplication(&point, weight.BigInt(new(big.Int))))
	}
	encoded := sum.Bytes()
	return encoded[:]
}
