package blackbox

import (
	"crypto/hkdf"
	"crypto/sha256"
	"math/big"
	"slices"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

// This file implements those formulas of docs/design/cryptography.md, docs/integrate/beacon.md and docs/integrate/handover-proofs.md that package reference lacks.

func (a announcement) listShareIndexes(ids []string) (indexes []int) {
	for _, id := range ids {
		indexes = append(indexes, a.GetShareIndex(id))
	}
	return indexes
}

func (a announcement) getRoundTime(round int) time.Time {
	return a.EpochStart.Add(time.Duration(round-1) * beaconPeriod)
}

func (a announcement) getRoundAt(moment time.Time) int {
	return int(moment.Sub(a.EpochStart)/beaconPeriod) + 1
}

// encodeSignedBytes omits the body of a dealing of version 3, whose subject is its digest.
func (a announcement) encodeSignedBytes(m reference.SignedMessage) []byte {
	if a.ProtocolVersion == 3 && m.Kind == "dealing" {
		m.Body = nil
	}
	return m.EncodeSignedBytes(a.ComputeCeremonyID(chainID))
}

// encodeHandover returns what the previous epoch's key signs.
func (a announcement) encodeHandover(groupKey []byte) []byte {
	period := int64(beaconPeriod)
	if a.IsChainPaced() {
		period = -1
	}
	return slices.Concat([]byte("tuvara/handover/v1\x00"), reference.EncodeUint64(int64(a.Epoch)), a.ComputeCeremonyID(chainID), groupKey,
		reference.EncodeUint64(a.EpochStart.UnixNano()), reference.EncodeUint64(period))
}

// encodeMessage returns what the epoch's key signs for a released message.
func (a announcement) encodeMessage(index int, messageHash []byte) []byte {
	return slices.Concat([]byte("tuvara/message/v1\x00"), a.ComputeCeremonyID(chainID), reference.EncodeUint64(int64(index)), messageHash)
}

func (k keyFile) deriveSeed(name string) []byte {
	return must(hkdf.Expand(sha256.New, k.Seed, "tuvara/key/"+name+"/v1", 32))
}

func (k keyFile) deriveEncryptionSecret() fr.Element {
	return hashToScalar("encryption-secret/v1", k.deriveSeed("encryption"))
}

func hashToScalar(tag string, parts ...[]byte) fr.Element {
	return must(fr.Hash(slices.Concat(parts...), []byte("tuvara/dkg/"+tag), 1))[0]
}

// derivePolynomial computes an epoch's secret polynomial from the key files of the qualified dealers.
func derivePolynomial(a announcement, keys []keyFile, qualified []string) []fr.Element {
	polynomial, ceremonyID := make([]fr.Element, a.GetThreshold()), a.ComputeCeremonyID(chainID)
	tag := "coefficient/v1"
	if a.ProtocolVersion == 3 {
		tag = "coefficient/v3"
	}
	for index, member := range a.Members {
		if !slices.Contains(qualified, member.ID) {
			continue
		}
		seed := keys[slices.IndexFunc(keys, func(key keyFile) bool { return key.ID == member.ID })].deriveSeed("dealing")
		for degree := range polynomial {
			coefficient := hashToScalar(tag, seed, ceremonyID, reference.EncodeUint32(index+1), reference.EncodeUint32(degree))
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

// combineSignatures interpolates partial signatures, keyed by share index, at zero. It returns nil if one is not a point.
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
		if point.Unmarshal(signature) != nil {
			return nil
		}
		sum.Add(&sum, point.ScalarMultiplication(&point, weight.BigInt(new(big.Int))))
	}
	encoded := sum.Bytes()
	return encoded[:]
}
