package registry

import (
	"encoding/binary"
	"encoding/json"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const (
	// validatorBucket maps each ID to its encryption key, so that a change writes only its own validators.
	validatorBucket store.Bucket = "validators"
	// registryBucket holds the big-endian height of validatorBucket, or the whole registry of an earlier release as JSON.
	registryBucket store.Bucket = "registry"

	heightKey    = "height"
	olderJSONKey = "current"
)

// storage reads and writes the registry's records. It is not safe for concurrent use.
type storage struct {
	store *store.Store
	// hasValidators means that validatorBucket holds the current registry, which is not so before the first write.
	hasValidators bool
}

// loadRegistry returns the stored registry, or else genesis, sorted by ID.
func (s *storage) loadRegistry(genesis []chain.Validator) (registry chain.Registry, _ error) {
	height, err := s.store.Get(registryBucket, []byte(heightKey))
	if err != nil {
		return registry, err
	}
	s.hasValidators = height != nil
	if s.hasValidators {
		registry.Height = binary.BigEndian.Uint64(height)
		err = s.store.Scan(validatorBucket, nil, func(id, key []byte) error {
			registry.Validators = append(registry.Validators, chain.Validator{ID: chain.ValidatorID(id), EncryptionKey: chain.EncryptionKey(key)})
			return nil
		})
		return registry, err
	}
	registry.Validators = genesis
	data, err := s.store.Get(registryBucket, []byte(olderJSONKey))
	if err == nil && data != nil {
		err = json.Unmarshal(data, &registry)
	}
	return registry.Sort(), err
}

// writeChange stores change, whose result is next, in one commit.
func (s *storage) writeChange(change chain.RegistryChange, next *chain.RegistrySnapshot) error {
	records := []store.Record{{Bucket: registryBucket, Key: []byte(heightKey), Value: binary.BigEndian.AppendUint64(nil, next.GetHeight())}}
	if !s.hasValidators {
		change = chain.RegistryChange{Add: next.CopyRegistry().Validators}
		records = append(records, store.Record{Bucket: registryBucket, Key: []byte(olderJSONKey)})
	}
	// The database inserts ascending keys in linear time, and others in quadratic time.
	change.Add = (&chain.Registry{Validators: change.Add}).Sort().Validators
	for _, id := range change.Remove {
		records = append(records, store.Record{Bucket: validatorBucket, Key: id[:]})
	}
	for _, validator := range change.Add {
		records = append(records, store.Record{Bucket: validatorBucket, Key: validator.ID[:], Value: validator.EncryptionKey[:]})
	}
	if err := s.store.Write(records...); err != nil {
		return err
	}
	s.hasValidators = true
	return nil
}
