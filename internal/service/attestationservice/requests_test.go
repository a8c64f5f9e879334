package attestationservice

import (
	"log/slog"
	"math"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// newStoredService returns a Service that can only read. Its store has one message, and the handovers between the given epochs.
func newStoredService(t *testing.T, pairs ...[2]uint64) *Service {
	database, err := store.Open(t.Context(), slog.New(slog.DiscardHandler), t.TempDir(), chain.ValidatorID{1}, "test")
	require.NoError(t, err)
	t.Cleanup(func() { _ = database.Close() })
	claims := []attestation.Claim{attestation.NewMessageClaim(1, 1, chain.Hash{})}
	for _, pair := range pairs {
		key := attestation.Key{Kind: attestation.KindHandover, Index: pair[0], Epoch: pair[1]}
		claims = append(claims, attestation.Claim{Key: key, Content: strings.Repeat("x", 96)})
	}
	var records []store.Record
	for _, claim := range claims {
		records = append(records, store.Record{Bucket: bucket, Key: claim.Encode(), Value: attestation.Attestation{Claim: claim}.EncodeValue()})
	}
	require.NoError(t, database.Write(records...))
	return &Service{config: Config{Store: database, Clock: clock.NewSystem()}}
}

func TestPageHoldsAllHandoversOfItsLastEpoch(t *testing.T) {
	const lastEpoch = api.MaxListedHandovers + 1
	pairs := [][2]uint64{{1, lastEpoch}, {2, lastEpoch}}
	for epoch := range uint64(300) {
		pairs = append(pairs, [2]uint64{epoch + 1, epoch + 2})
	}
	s := newStoredService(t, pairs...)
	for afterEpoch, expectedCount := range map[uint64]int{0: api.MaxListedHandovers + 2, lastEpoch: 44, 301: 0, math.MaxUint64: 0} {
		if page, err := s.ListHandovers(afterEpoch); err != nil || len(page) != expectedCount {
			t.Errorf("the page after epoch %d has %d handovers (error %v), expected %d", afterEpoch, len(page), err, expectedCount)
		}
	}
}

func TestEpochWithSeveralHandoversGivesOneThatAClientReaches(t *testing.T) {
	s := newStoredService(t, [2]uint64{1, 3}, [2]uint64{2, 3}, [2]uint64{1, 4}, [2]uint64{3, 4})
	for epoch, expected := range map[uint64]uint64{3: 1, 4: 3} {
		if handover, err := s.GetHandover(t.Context(), epoch); err != nil || handover.PreviousEpoch != expected {
			t.Errorf("the handover to epoch %d is from epoch %d (error %v), expected %d", epoch, handover.PreviousEpoch, err, expected)
		}
	}
}
