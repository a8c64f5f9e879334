package app

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	database "github.com/cometbft/cometbft-db"

	"github.com/tuvara-chain/tuvara/chainstate"
)

// The database's keys. A prefix is followed by a big-endian height.
const (
	stateKey         = "state"
	randomnessPrefix = "randomness/"
	snapshotPrefix   = "snapshot/"
)

// ledgerPrefix starts the encoding of a ledger, and not that of a legacyState.
const ledgerPrefix = `{"stakes":`

func encodeKey(prefix string, height int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), uint64(height))
}

// encodedState is a ledger with its status and its encoding, whose SHA-256 is the app hash.
type encodedState struct {
	*ledger
	*chainstate.Status
	data []byte
}

// encodeState gives the bytes of json.Marshal, which would parse every record again and so take twice the time. No key
// needs an escape, because operators are hexadecimal.
func encodeState(state *ledger) (encodedState, error) {
	stakes, err := json.Marshal(state.Stakes)
	if err != nil {
		return encodedState{}, err
	}
	parts := [][]byte{[]byte(ledgerPrefix), stakes}
	separator := `,"records":{"`
	for _, key := range slices.Sorted(maps.Keys(state.Records)) {
		parts = append(parts, []byte(separator+key+`":`), state.Records[key])
		separator = `,"`
	}
	return newEncodedState(state, slices.Concat(append(parts, []byte("}}"))...))
}

// decodeState keeps the bytes of a state that it migrates, so the app hash changes only with the next block.
func decodeState(data []byte) (encodedState, error) {
	state := new(ledger)
	err := json.Unmarshal(data, state)
	if err == nil && state.Records == nil {
		state, err = migrateLedger(data)
	}
	if err != nil {
		return encodedState{}, fmt.Errorf("decode state: %w", err)
	}
	return newEncodedState(state, data)
}

func newEncodedState(state *ledger, data []byte) (encodedState, error) {
	status, err := state.newMachine().GetStatus()
	return encodedState{state, status, data}, err
}

// loadState returns the zero value for an empty database.
func loadState(db database.DB) (encodedState, error) {
	data, err := db.Get([]byte(stateKey))
	if err != nil || data == nil {
		return encodedState{}, err
	}
	return decodeState(data)
}

// saveState writes the state and the values that its block has settled, atomically and durably.
func saveState(db database.DB, state encodedState, settled []chainstate.BlockRandomness) error {
	batch := db.NewBatch()
	defer batch.Close()
	errs := []error{batch.Set([]byte(stateKey), state.data)}
	for _, randomness := range settled {
		data, err := json.Marshal(randomness)
		errs = append(errs, err, batch.Set(encodeKey(randomnessPrefix, randomness.Height), data))
	}
	if state.Height%snapshotInterval == 0 {
		errs = append(errs, batch.Set(encodeKey(snapshotPrefix, state.Height), state.data))
		errs = append(errs, batch.Delete(encodeKey(snapshotPrefix, state.Height-snapshotCount*snapshotInterval)))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return batch.WriteSync()
}
