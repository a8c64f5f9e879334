package chainstate

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
)

// ErrStorage wraps a failure of the [Store] or the [Staking], or a damaged record. Other nodes do not have that failure,
// so the node must stop instead of rejecting the transaction.
var ErrStorage = errors.New("chain state is unavailable")

// Store is the part of the chain's replicated state that belongs to a [Machine]. Keys are UTF-8 text and values are JSON.
// Reads see earlier writes of the same block.
type Store interface {
	// Get returns nil for a key without a value.
	Get(key string) ([]byte, error)
	Set(key string, value []byte) error
	Delete(key string) error
	// ListKeys returns the keys that start with prefix, in any order.
	ListKeys(prefix string) ([]string, error)
}

// Staking reports the stakes that vote in consensus. A jailed or unbonded validator has none.
type Staking interface {
	// ListStakes returns each operator at most once, in any order. Only a block that freezes the stakes calls it.
	ListStakes() ([]Stake, error)
	// GetStake returns 0 for an operator without stake.
	GetStake(operator string) (*big.Int, error)
	GetTotalStake() (*big.Int, error)
}

// Stake is one validator's stake, in any unit, of at most chain.MaxStakeBitLength bits.
type Stake struct {
	// Operator is the chain's one canonical text for an account, as given to "tuvara register --operator".
	Operator string   `json:"operator"`
	Amount   *big.Int `json:"amount"`
}

// MemoryStore is a [Store] that encodes as one JSON object. maps.Clone gives an independent copy.
type MemoryStore map[string]json.RawMessage

// Get implements [Store].
func (s MemoryStore) Get(key string) ([]byte, error) { return s[key], nil }

// Set implements [Store].
func (s MemoryStore) Set(key string, value []byte) error {
	s[key] = value
	return nil
}

// Delete implements [Store].
func (s MemoryStore) Delete(key string) error {
	delete(s, key)
	return nil
}

// ListKeys implements [Store].
func (s MemoryStore) ListKeys(prefix string) ([]string, error) {
	return slices.DeleteFunc(slices.Collect(maps.Keys(s)), func(key string) bool { return !strings.HasPrefix(key, prefix) }), nil
}

// The keys of the records, and their types.
const (
	statusKey          = "status"           // Status
	selectionStakesKey = "stakes/selection" // FrozenStakes that wait for their seed
	drawStakesKey      = "stakes/draw"      // FrozenStakes of Status.Draw
	accountPrefix      = "account/"         // + operator: Account
	ownerPrefix        = "owner/"           // + registered validator ID: operator
	leavingPrefix      = "leaving/"         // + operator: true
	committeePrefix    = "committee/"       // + epoch: Committee
	votePrefix         = "vote/"            // + TimeoutKind + "/" + operator: the counted stake
)

func formatCommitteeKey(epoch uint64) string { return fmt.Sprint(committeePrefix, epoch) }

func wrapStorageError(subject string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s: %w", ErrStorage, subject, err)
}

// findRecord returns nil if key has no value.
func findRecord[Record any](store Store, key string) (*Record, error) {
	data, err := store.Get(key)
	if err != nil || data == nil {
		return nil, wrapStorageError(key, err)
	}
	record := new(Record)
	if err := json.Unmarshal(data, record); err != nil {
		return nil, wrapStorageError(key, err)
	}
	return record, nil
}

func loadRecord[Record any](store Store, key string) (*Record, error) {
	record, err := findRecord[Record](store, key)
	if err == nil && record == nil {
		return nil, wrapStorageError(key, errors.New("the record is missing"))
	}
	return record, err
}

func saveRecord(store Store, key string, record any) error {
	data, err := json.Marshal(record)
	if err == nil {
		err = store.Set(key, data)
	}
	return wrapStorageError(key, err)
}

func deleteRecord(store Store, key string) error { return wrapStorageError(key, store.Delete(key)) }

// listOperators returns what follows prefix in the keys, in ascending order.
func listOperators(store Store, prefix string) ([]string, error) {
	keys, err := store.ListKeys(prefix)
	operators := make([]string, len(keys))
	for index, key := range keys {
		operators[index] = strings.TrimPrefix(key, prefix)
	}
	slices.Sort(operators)
	return operators, wrapStorageError(prefix, err)
}
