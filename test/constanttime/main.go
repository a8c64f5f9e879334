//go:build memcheck && linux && amd64

// Command constanttime checks the machine code of package secret under Valgrind's Memcheck. It marks a scalar as
// uninitialized, so Memcheck reports every conditional jump and memory address that depends on it. Unlike a timing
// measurement, the result does not depend on the machine's load. .ci/steps/56-portable-arithmetic runs it.
package main

import (
	"fmt"
	"log"
	"math/big"
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
)

// The request codes of valgrind.h and memcheck.h.
const (
	countErrorsRequest   = 0x1201
	markUndefinedRequest = 0x4d430001
)

// hasAssembly is set here, because Valgrind executes ADX instructions but does not announce them.
//
//go:linkname hasAssembly github.com/tuvara-chain/tuvara/internal/curve/montgomery.hasAssembly
var hasAssembly bool

// sendRequest returns 0 outside Valgrind.
//
//go:noescape
func sendRequest(arguments *[6]uintptr) uintptr

var (
	encoded = [curve.ScalarSize]byte{0: 1, 31: 1}
	// result keeps the compiler from removing an operation.
	result any
)

func countErrors(operation func()) uintptr {
	before := sendRequest(&[6]uintptr{countErrorsRequest})
	operation()
	return sendRequest(&[6]uintptr{countErrorsRequest}) - before
}

// growStack moves the stack before the first count, because Memcheck reports errors in the runtime's copying.
//
//go:noinline
func growStack(frameCount int) (frame [1024]byte) {
	if frameCount > 0 {
		return growStack(frameCount - 1)
	}
	return frame
}

func main() {
	debug.SetGCPercent(-1) // The collector's own errors would count as the operation's.
	result = growStack(256)
	base := *new(bls.G1Affine).Double(&curve.Generator)
	key, err := secret.NewPublicKey(base)
	if err != nil {
		log.Fatal(err)
	}
	_, _, _, messagePoint := bls.Generators()
	sendRequest(&[6]uintptr{markUndefinedRequest, uintptr(unsafe.Pointer(&encoded)), curve.ScalarSize})

	for _, hasAssembly = range []bool{false, true} {
		scalar := secret.ReduceScalar(encoded)
		for name, operation := range map[string]func(){
			"DecodeScalar":       func() { result, _ = secret.DecodeScalar(encoded) },
			"HashToScalar":       func() { result = secret.HashToScalar("test", encoded[:]) },
			"field arithmetic":   func() { result = scalar.Multiply(scalar).Add(scalar).Bytes() },
			"EvaluatePolynomial": func() { result = secret.EvaluatePolynomial([]secret.Scalar{scalar, scalar}, 7) },
			"generator multiple": func() { result = scalar.MultiplyToPublic(curve.Generator) },
			"base multiple":      func() { result = scalar.MultiplyToPublic(base) },
			"shared points":      func() { result = scalar.ComputeSharedPoints(key, key) },
			"1 signature":        func() { result = secret.SignPoint(messagePoint, scalar) },
			"8 signatures":       func() { result = secret.SignPoint(messagePoint, slices.Repeat([]secret.Scalar{scalar}, 8)...) },
		} {
			if errorCount := countErrors(operation); errorCount > 0 {
				log.Fatalf("%s with hasAssembly=%t has %d secret-dependent jumps or addresses, expected 0", name, hasAssembly, errorCount)
			}
		}
		// The control also shows that the mark survives the field arithmetic.
		product := scalar.MultiplyToPublic(base).X
		if countErrors(func() { result = product.BigInt(new(big.Int)) }) == 0 {
			log.Fatal("a variable-time conversion of a product has 0 errors, expected at least 1: run the command under valgrind")
		}
	}
	runtime.KeepAlive(result)
	fmt.Println("no jump and no address depends on the scalar")
}
