package chain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/strictjson"
)

// RegistryChange turns the registry at PreviousHeight into the one at Height. Remove applies before Add, so a validator
// that is in both gets a new encryption key.
type RegistryChange struct {
	Height         uint64        `json:"height"`
	PreviousHeight uint64        `json:"previous_height"`
	Add            []Validator   `json:"add,omitempty"`
	Remove         []ValidatorID `json:"remove,omitempty"`
}

type registryChangeJSON struct {
	Height         *uint64         `json:"height"`
	PreviousHeight *uint64         `json:"previous_height"`
	Add            []validatorJSON `json:"add"`
	Remove         []string        `json:"remove"`
}

// ParseRegistryChange decodes and validates the body of PATCH /v1/validators.
func ParseRegistryChange(data []byte) (*RegistryChange, error) {
	document, err := strictjson.Decode[registryChangeJSON](data, MaxRegistryBytes)
	switch {
	case err != nil:
		return nil, err
	case document.Height == nil:
		return nil, errors.New("height is missing")
	case document.PreviousHeight == nil:
		return nil, errors.New("previous_height is missing")
	}
	change := &RegistryChange{Height: *document.Height, PreviousHeight: *document.PreviousHeight}
	if err := decodeValidators("add", document.Add, &change.Add); err != nil {
		return nil, err
	}
	for index, text := range document.Remove {
		var id ValidatorID
		if err := decodeHex(fmt.Sprintf("remove[%d]", index), text, id[:]); err != nil {
			return nil, err
		}
		change.Remove = append(change.Remove, id)
	}
	if err := change.Validate(); err != nil {
		return nil, err
	}
	return change, nil
}

// UnmarshalJSON is [ParseRegistryChange] for encoding/json.
func (c *RegistryChange) UnmarshalJSON(data []byte) error {
	return parseInto(c, data, ParseRegistryChange)
}

// Validate checks that the height rises, and that neither list has an ID twice.
func (c *RegistryChange) Validate() error {
	if c.Height <= c.PreviousHeight {
		return fmt.Errorf("height is %d, expected more than previous_height %d", c.Height, c.PreviousHeight)
	}
	indexByID := make(map[ValidatorID]int, len(c.Remove))
	for index, id := range c.Remove {
		if firstIndex, found := indexByID[id]; found {
			return fmt.Errorf("remove[%d] %s is a duplicate of remove[%d]", index, id, firstIndex)
		}
		indexByID[id] = index
	}
	return validateValidators("add", c.Add, 0, MaxValidatorCount)
}

// Sort returns a copy of the registry with its validators in ascending order of ID.
func (r *Registry) Sort() Registry {
	// A Validator has 80 bytes, so moving and comparing these keys in its place is several times faster.
	type sortKey struct {
		prefix uint64
		index  int
	}
	keys := make([]sortKey, len(r.Validators))
	for index := range keys {
		keys[index] = sortKey{binary.BigEndian.Uint64(r.Validators[index].ID[:]), index}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return compareValidators(r.Validators[a.index], r.Validators[b.index])
	})
	sorted := Registry{Height: r.Height, Validators: make([]Validator, len(keys))}
	for position, key := range keys {
		sorted.Validators[position] = r.Validators[key.index]
	}
	return sorted
}

func compareValidators(a, b Validator) int { return a.ID.Compare(b.ID) }

// addDifference extends c by the change between two lists that ascend by ID.
func (c *RegistryChange) addDifference(before, after []Validator) {
	for len(before) > 0 || len(after) > 0 {
		switch {
		case len(before) > 0 && len(after) > 0 && before[0] == after[0]:
			before, after = before[1:], after[1:]
		case len(after) == 0 || (len(before) > 0 && compareValidators(before[0], after[0]) <= 0):
			c.Remove = append(c.Remove, before[0].ID)
			before = before[1:]
		default:
			c.Add = append(c.Add, after[0])
			after = after[1:]
		}
	}
}
