package app

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	database "github.com/cometbft/cometbft-db"
)

// The database's keys. A prefix is followed by a big-endian height.
const (
	stateKey         = "state"
	randomnessPrefix = "randomness/"
	snapshotPrefix   = "snapshot/"
)

func encodeKey(prefix string, height int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), uint64(height))
}

// encodedState is a State with its JSON encoding, whose SHA-256 is the app hash.
type encodedState struct {
	*State
	data []byte
}

func encodeState(state *State) (encodedState, error) {
	data, err := json.Marshal(state)
	return encodedState{state, data}, err
}

func decodeState(data []byte) (encodedState, error) {
	var state State
	if err := json.Unmarshal(data, &state); err != nil {
		return encodedState{}, fmt.Errorf("decode state: %w", err)
	}
	return encodedState{&state, data}, nil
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
func saveState(db database.DB, state encodedState, settled []BlockRandomness) error {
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
