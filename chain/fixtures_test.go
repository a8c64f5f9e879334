package chain_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const testChainID = "tuvara-test"

var testStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func checkErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) || len(err.Error()) > 1000 {
		t.Errorf("error is %.1000v, expected a short error containing %q", err, expected)
	}
}

func readSample(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("testdata", name+".json"))
	require.NoError(t, err)
	return data
}

func parseSample[Value chain.Network | chain.Announcement | chain.Certificate](t testing.TB, name string, parse func([]byte) (*Value, error)) *Value {
	t.Helper()
	value, err := parse(readSample(t, name))
	require.NoError(t, err)
	return value
}

func deriveKey(index int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(index)))
}

// buildValidators gives validator i the identity deriveKey(i+1).
func buildValidators(count int) []chain.Validator {
	validators := make([]chain.Validator, count)
	for index := range validators {
		validators[index].ID = chain.ValidatorID(deriveKey(index + 1)[ed25519.SeedSize:])
	}
	return validators
}

func buildAnnouncement(memberCount int) *chain.Announcement {
	deadline := testStart.Add(time.Minute)
	return &chain.Announcement{Epoch: 1, Members: buildValidators(memberCount), CeremonyStart: testStart, CeremonyDeadline: deadline, EpochStart: deadline}
}
