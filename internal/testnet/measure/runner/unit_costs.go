package runner

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"math/big"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/testnet/measure/record"
)

// An operation's time is that of the fastest of batchCount batches, which no other process has interrupted.
const (
	batchCount    = 20
	batchDuration = 300 * time.Microsecond
)

// recordUnitCosts measures before the first announcement, and after each adoption, when no member needs the core.
func (r *runner) recordUnitCosts(ctx context.Context) {
	times := []time.Duration{-readMargin}
	for _, epoch := range r.epochs {
		times = append(times, epoch.AdoptAt+r.Plan.BlockInterval/2)
	}
	for _, at := range times {
		if r.getTime() < at && r.sleepUntil(ctx, at) == nil {
			r.addEntry(record.Entry{UnitCosts: measureUnitCosts()})
		}
	}
}

// measureUnitCosts times the libraries, not the node's code, so an old and a new executable have the same limit.
func measureUnitCosts() *record.UnitCosts {
	data := make([]byte, 1<<10)
	digest := sha256.Sum256(data)
	key := ed25519.NewKeyFromSeed(digest[:])
	publicKey, signature := ed25519.PublicKey(key[ed25519.SeedSize:]), ed25519.Sign(key, digest[:])
	scalar := new(big.Int).SetBytes(digest[1:])
	generator, _, point, _ := bls.Generators()
	x, y := point.X.Bytes(), point.Y.Bytes()
	var sum bls.G1Jac
	return &record.UnitCosts{
		SignatureCheck:       timeOperation(func() { ed25519.Verify(publicKey, digest[:], signature) }),
		HashPerKiB:           timeOperation(func() { sha256.Sum256(data) }),
		ScalarMultiplication: timeOperation(func() { sum.ScalarMultiplication(&generator, scalar) }),
		PointAddition: timeOperation(func() {
			point.X.SetBytes(x[:])
			point.Y.SetBytes(y[:])
			if point.IsOnCurve() {
				sum.AddMixed(&point)
			}
		}),
	}
}

func timeOperation(operation func()) time.Duration {
	const callsPerClockRead = 8
	fastest := time.Duration(math.MaxInt64)
	for range batchCount {
		startedAt := time.Now()
		var callCount time.Duration
		for ; time.Since(startedAt) < batchDuration; callCount += callsPerClockRead {
			for range callsPerClockRead {
				operation()
			}
		}
		fastest = min(fastest, time.Since(startedAt)/max(1, callCount))
	}
	return fastest
}
