package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// registryBucketCount is the number of values of an ID's first byte.
const registryBucketCount = 256

// RegistrySnapshot is an immutable [Registry] with its hash. It keeps the validators in buckets by the first byte of their
// ID, so a change copies and hashes only the buckets that it touches.
type RegistrySnapshot struct {
	height         uint64
	validatorCount int
	buckets        [registryBucketCount]registryBucket
	hash           Hash
}

type registryBucket struct {
	// validators ascend by ID.
	validators []Validator
	hash       Hash
}

func newRegistryBucket(validators []Validator) registryBucket {
	digest := sha256.New()
	for index := range validators {
		digest.Write(validators[index].ID[:])
		digest.Write(validators[index].EncryptionKey[:])
	}
	return registryBucket{validators, Hash(digest.Sum(nil))}
}

// NewRegistrySnapshot copies registry. The order of its validators is not significant.
func NewRegistrySnapshot(registry Registry) *RegistrySnapshot {
	s := &RegistrySnapshot{height: registry.Height, validatorCount: len(registry.Validators)}
	remaining := registry.Sort().Validators
	for prefix := range s.buckets {
		count := 0
		for count < len(remaining) && int(remaining[count].ID[0]) == prefix {
			count++
		}
		s.buckets[prefix] = newRegistryBucket(remaining[:count])
		remaining = remaining[count:]
	}
	s.updateHash()
	return s
}

func (s *RegistrySnapshot) updateHash() {
	digest := sha256.New()
	digest.Write(binary.BigEndian.AppendUint64(nil, s.height))
	for prefix := range s.buckets {
		digest.Write(s.buckets[prefix].hash[:])
	}
	s.hash = Hash(digest.Sum(nil))
}

// GetHeight returns the registry's height.
func (s *RegistrySnapshot) GetHeight() uint64 { return s.height }

// GetHash returns [Registry.ComputeHash].
func (s *RegistrySnapshot) GetHash() Hash { return s.hash }

// CountValidators returns the number of validators.
func (s *RegistrySnapshot) CountValidators() int { return s.validatorCount }

// FindValidator returns the validator with the given ID.
func (s *RegistrySnapshot) FindValidator(id ValidatorID) (validator Validator, found bool) {
	validators := s.buckets[id[0]].validators
	index, found := slices.BinarySearchFunc(validators, Validator{ID: id}, compareValidators)
	if found {
		validator = validators[index]
	}
	return validator, found
}

// CopyRegistry returns the registry with its validators in ascending order of ID.
func (s *RegistrySnapshot) CopyRegistry() Registry {
	registry := Registry{Height: s.height, Validators: make([]Validator, 0, s.validatorCount)}
	for prefix := range s.buckets {
		registry.Validators = append(registry.Validators, s.buckets[prefix].validators...)
	}
	return registry
}

// ApplyChange returns the snapshot at change.Height. It fails unless s has the previous height, holds every removed
// validator, and then lacks every added one.
func (s *RegistrySnapshot) ApplyChange(change RegistryChange) (*RegistrySnapshot, error) {
	if change.PreviousHeight != s.height {
		return nil, fmt.Errorf("previous_height is %d, but the registry has height %d; PUT the whole registry", change.PreviousHeight, s.height)
	}
	changed := map[byte]map[ValidatorID]Validator{}
	openBucket := func(id ValidatorID) map[ValidatorID]Validator {
		if changed[id[0]] == nil {
			changed[id[0]] = map[ValidatorID]Validator{}
			for _, validator := range s.buckets[id[0]].validators {
				changed[id[0]][validator.ID] = validator
			}
		}
		return changed[id[0]]
	}
	for _, id := range change.Remove {
		bucket := openBucket(id)
		if _, found := bucket[id]; !found {
			return nil, fmt.Errorf("remove has %s, which is not in the registry at height %d", id, s.height)
		}
		delete(bucket, id)
	}
	for _, validator := range change.Add {
		bucket := openBucket(validator.ID)
		if _, found := bucket[validator.ID]; found {
			return nil, fmt.Errorf("add has %s, which is already in the registry at height %d; to change its key, also list it in remove",
				validator.ID, s.height)
		}
		bucket[validator.ID] = validator
	}
	next := *s
	next.height = change.Height
	next.validatorCount += len(change.Add) - len(change.Remove)
	for prefix, bucket := range changed {
		next.buckets[prefix] = newRegistryBucket(slices.SortedFunc(maps.Values(bucket), compareValidators))
	}
	next.updateHash()
	return &next, nil
}

// ComputeChange returns the change from s to next, with both lists in ascending order.
func (s *RegistrySnapshot) ComputeChange(next *RegistrySnapshot) RegistryChange {
	change := RegistryChange{Height: next.height, PreviousHeight: s.height}
	for prefix := range s.buckets {
		if before, after := &s.buckets[prefix], &next.buckets[prefix]; before.hash != after.hash {
			change.addDifference(before.validators, after.validators)
		}
	}
	return change
}
