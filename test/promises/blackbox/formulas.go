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

// This file implements those formulas of docs/cryptography.md and docs/beacon.md that package reference lacks.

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
	polynomial, ceremonyID := make([]fr.Element, a.GetThreshold()), a.ComputeCeremonyID(chainID)
	for index, member := range a.Members {
		if !slices.Contains(qualified, member.ID) {
			continue
		}
		seed := keys[slices.IndexFunc(keys, func(key keyFile) bool { return key.ID == member.ID })].deriveSeed("dealing")
		for degree := range polynomial {
			coefficient := hashToScalar("coefficient", seed, ceremonyID, reference.EncodeUint32(index+1), reference.EncodeUint32(degree))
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
