package chain

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tuvara-chain/tuvara/internal/strictjson"
)

// Validator is one registry entry, as printed by "tuvara keygen".
type Validator struct {
	ID            ValidatorID   `json:"id"`
	EncryptionKey EncryptionKey `json:"encryption_key"`
}

// Registry is the chain's validator set at one block height.
type Registry struct {
	Height     uint64      `json:"height"`
	Validators []Validator `json:"validators"`
}

// ComputeHash identifies the height and the validators. Their order is not significant.
func (r *Registry) ComputeHash() Hash { return NewRegistrySnapshot(*r).GetHash() }

type validatorJSON struct {
	ID            string `json:"id"`
	EncryptionKey string `json:"encryption_key"`
}

type registryJSON struct {
	Height     *uint64         `json:"height"`
	Validators []validatorJSON `json:"validators"`
}

// ParseRegistry decodes and validates the body of PUT /v1/validators.
func ParseRegistry(data []byte) (*Registry, error) {
	document, err := strictjson.Decode[registryJSON](data, MaxRegistryBytes)
	if err != nil {
		return nil, err
	}
	if document.Height == nil {
		return nil, errors.New("height is missing")
	}
	registry := &Registry{Height: *document.Height}
	err = decodeValidators("validators", document.Validators, &registry.Validators)
	if err != nil {
		return nil, err
	}
	if err := registry.Validate(); err != nil {
		return nil, err
	}
	return registry, nil
}

// UnmarshalJSON is [ParseRegistry] for encoding/json.
func (r *Registry) UnmarshalJSON(data []byte) error { return parseInto(r, data, ParseRegistry) }

// Validate checks that the registry has 1 to MaxValidatorCount distinct IDs.
func (r *Registry) Validate() error {
	return validateValidators("validators", r.Validators, 1, MaxValidatorCount)
}

func decodeValidators(field string, entries []validatorJSON, destination *[]Validator) error {
	for index, entry := range entries {
		var validator Validator
		if err := cmp.Or(
			decodeHex("id", entry.ID, validator.ID[:]),
			decodeHex("encryption_key", entry.EncryptionKey, validator.EncryptionKey[:]),
		); err != nil {
			return fmt.Errorf("%s[%d].%w", field, index, err)
		}
		*destination = append(*destination, validator)
	}
	return nil
}

// validateValidators accepts repeated and invalid encryption keys: otherwise
// one validator could block a registry or an epoch by its choice of key.
func validateValidators(field string, validators []Validator, minCount, maxCount int) error {
	if len(validators) < minCount || len(validators) > maxCount {
		return fmt.Errorf("%s has %d entries, expected %d to %d", field, len(validators), minCount, maxCount)
	}
	indexByID := make(map[ValidatorID]int, len(validators))
	for index, validator := range validators {
		if firstIndex, found := indexByID[validator.ID]; found {
			return fmt.Errorf("%s[%d].id %s is a duplicate of %s[%d].id", field, index, validator.ID, field, firstIndex)
		}
		indexByID[validator.ID] = index
	}
	return nil
}
