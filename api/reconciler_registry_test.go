package api

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
)

func TestTargetFollowsAnyEditOfTheValidators(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawValidator := func() chain.Validator {
		return chain.Validator{ID: chain.ValidatorID{byte(random.IntN(4)), byte(random.IntN(16))}, EncryptionKey: chain.EncryptionKey{byte(random.IntN(2))}}
	}
	var reconciler registryReconciler
	valid, invalidCount := chain.Registry{Validators: []chain.Validator{drawValidator()}}, 0
	for step := range 5000 {
		next := chain.Registry{Height: uint64(random.IntN(3)), Validators: slices.Clone(valid.Validators)}
		for range random.IntN(4) {
			index, other := random.IntN(len(next.Validators)), random.IntN(len(next.Validators))
			switch random.IntN(4) {
			case 0:
				next.Validators = slices.Insert(next.Validators, index, slices.Repeat([]chain.Validator{drawValidator()}, 1+random.IntN(5)/4)...)
			case 1:
				next.Validators[index] = drawValidator()
			case 2:
				next.Validators[index], next.Validators[other] = next.Validators[other], next.Validators[index]
			case 3:
				if len(next.Validators) > 20 {
					next.Validators = slices.Delete(next.Validators, index, index+1)
				}
			}
		}
		err := reconciler.setTarget(next)
		if isValid := next.Validate() == nil; isValid != (err == nil) || (!isValid && !errors.Is(err, ErrInvalid)) {
			t.Fatalf("step %d: error is %v for %v", step, err, next)
		}
		if err != nil {
			invalidCount++
			continue
		}
		valid = next
		if actual := reconciler.target.CopyRegistry(); reconciler.target.GetHash() != next.ComputeHash() || !slices.Equal(actual.Validators, next.Sort().Validators) {
			t.Fatalf("step %d: the target is %v, expected %v", step, actual, next)
		}
	}
	if invalidCount < 100 || invalidCount > 4000 {
		t.Errorf("%d of 5000 registries were invalid, expected 100 to 4000", invalidCount)
	}
}
