// Command timingleak tests whether an operation's time depends on its secret scalar, with the method of dudect:
// Welch's t-test between a fixed scalar and random ones, in random order. |t| above 4.5 is a leak.
// gnark-crypto's point multiplication and field arithmetic are the positive controls. Build with -tags purego to test
// the portable field multiplication.
package main

import (
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"log"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
)

const (
	minSampleCount = 100
	// keptPercent omits the slowest samples, which include interrupts and garbage collections.
	keptPercent = 80
	// chainLength makes field arithmetic long enough to time.
	chainLength = 200
)

func main() {
	sampleCount := flag.Int("samples", 20_000, "timed calls per operation and fixed scalar")
	flag.Parse()
	if *sampleCount < minSampleCount {
		log.Fatalf("-samples is %d, expected at least %d", *sampleCount, minSampleCount)
	}
	key, err := secret.NewPublicKey(curve.Generator)
	if err != nil {
		log.Fatal(err)
	}
	message := beacon.RoundMessage(1)
	fmt.Println("| operation | median | t, scalar 1 | t, one random scalar |\n|---|---|---|---|")
	for _, operation := range []struct {
		name string
		run  func(dkg.Share)
	}{
		{"control", func(share dkg.Share) { new(bls.G1Affine).ScalarMultiplicationBase(new(big.Int).SetBytes(share[:])) }},
		{"control, field arithmetic", func(share dkg.Share) {
			var x, value fr.Element
			x.SetBytes(share[:])
			for range chainLength {
				value.Mul(&value, &x).Add(&value, &x)
			}
		}},
		{"field arithmetic", func(share dkg.Share) {
			x, value := secret.ReduceScalar(share), secret.Scalar{}
			for range chainLength {
				value = value.Multiply(x).Add(x)
			}
		}},
		{"hash to a scalar", func(share dkg.Share) { secret.HashToScalar("test", share[:]) }},
		{"share decoding", func(share dkg.Share) { secret.DecodeScalar(share) }},
		{"public share", func(share dkg.Share) { share.PublicShare() }},
		{"Diffie-Hellman", func(share dkg.Share) { secret.ReduceScalar(share).ComputeSharedPoints(key) }},
		{"signature", func(share dkg.Share) { beacon.Sign(share, message) }},
		{"signatures of 6 shares", func(share dkg.Share) { beacon.SignShares(1, slices.Repeat([]dkg.Share{share}, 6), message) }},
	} {
		_, sparseStatistic := compareTimes(operation.run, dkg.Share{31: 1}, *sampleCount)
		median, denseStatistic := compareTimes(operation.run, generateShare(), *sampleCount)
		fmt.Printf("| %s | %s | %.1f | %.1f |\n", operation.name, median.Round(100*time.Nanosecond), sparseStatistic, denseStatistic)
	}
}

func generateShare() (share dkg.Share) {
	cryptorand.Read(share[:])
	return secret.ReduceScalar(share).Bytes()
}

func compareTimes(run func(dkg.Share), fixed dkg.Share, sampleCount int) (median time.Duration, statistic float64) {
	inputs, times := make([]dkg.Share, sampleCount), make([]time.Duration, sampleCount)
	for index := range inputs {
		inputs[index] = []dkg.Share{fixed, generateShare()}[rand.N(2)]
	}
	for index, input := range inputs {
		start := time.Now()
		run(input)
		times[index] = time.Since(start)
	}
	sorted := slices.Sorted(slices.Values(times))
	samplesByIsFixed := map[bool][]float64{}
	for index, elapsed := range times {
		if isFixed := inputs[index] == fixed; elapsed <= sorted[sampleCount*keptPercent/100] {
			samplesByIsFixed[isFixed] = append(samplesByIsFixed[isFixed], float64(elapsed))
		}
	}
	fixedMean, fixedVariance := estimateMean(samplesByIsFixed[true])
	randomMean, randomVariance := estimateMean(samplesByIsFixed[false])
	return sorted[sampleCount/2], (fixedMean - randomMean) / math.Sqrt(fixedVariance+randomVariance)
}

// estimateMean returns the mean of samples and the variance of that mean.
func estimateMean(samples []float64) (mean, variance float64) {
	count := float64(len(samples))
	for _, sample := range samples {
		mean += sample / count
	}
	for _, sample := range samples {
		variance += (sample - mean) * (sample - mean) / (count * (count - 1))
	}
	return mean, variance
}
