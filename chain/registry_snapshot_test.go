package chain_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
)

func TestRegistryHashFollowsItsDefinition(t *testing.T) {
	validators := []chain.Validator{{ID: chain.ValidatorID{255, 2}}, {ID: chain.ValidatorID{0}, EncryptionKey: chain.EncryptionKey{7}}, {ID: chain.ValidatorID{255, 1}}}
	encode := func(index int) []byte {
		return slices.Concat(validators[index].ID[:], validators[index].EncryptionKey[:])
	}
	buckets := map[int][]byte{0: encode(1), 255: slices.Concat(encode(2), encode(0))}
	input := []byte{7: 9}
	for prefix := range 256 {
		bucketHash := sha256.Sum256(buckets[prefix])
		input = append(input, bucketHash[:]...)
	}
	registry := chain.Registry{Height: 9, Validators: validators}
	if actual, expected := registry.ComputeHash(), chain.Hash(sha256.Sum256(input)); actual != expected {
		t.Errorf("the hash is %s, expected %s", actual, expected)
	}
}

func TestChangeLeavesTheSnapshotUnchanged(t *testing.T) {
	before := chain.Registry{Height: 1, Validators: []chain.Validator{{ID: chain.ValidatorID{1, 1}}, {ID: chain.ValidatorID{1, 3}}}}
	after := chain.Registry{Height: 2, Validators: []chain.Validator{{ID: chain.ValidatorID{1, 2}}, {ID: chain.ValidatorID{1, 3}}}}
	snapshot := chain.NewRegistrySnapshot(before)
	next, err := snapshot.ApplyChange(snapshot.ComputeChange(chain.NewRegistrySnapshot(after)))
	if err != nil || next.GetHash() != after.ComputeHash() || !slices.Equal(snapshot.CopyRegistry().Validators, before.Validators) {
		t.Errorf("error is %v and the old snapshot holds %v, expected the hash of %v and %v", err, snapshot.CopyRegistry(), after, before)
	}
}
