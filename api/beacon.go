package api

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
)

// BeaconInfo describes one epoch's beacon in the format of drand's chain info.
type BeaconInfo struct {
	PublicKey chain.Point `json:"public_key"`
	// Period is the time between rounds in seconds.
	Period int64 `json:"period"`
	// GenesisTime is the time of round 1, the epoch's start, in whole Unix seconds.
	GenesisTime int64 `json:"genesis_time"`
	// Hash is drand's chain hash of the other fields.
	Hash chain.Hash `json:"hash"`
	// GroupHash is the ceremony ID.
	GroupHash chain.Hash     `json:"groupHash"`
	SchemeID  string         `json:"schemeID"`
	Metadata  BeaconMetadata `json:"metadata"`
}

// NewBeaconInfo describes a clock-paced epoch, and computes the hash by which drand clients pin a chain.
func NewBeaconInfo(chainID string, epoch uint64, ceremonyID chain.Hash, groupKey chain.Point, schedule beacon.Schedule) BeaconInfo {
	info := BeaconInfo{
		PublicKey:   groupKey,
		Period:      int64(schedule.Period / time.Second),
		GenesisTime: schedule.Start.Unix(),
		GroupHash:   ceremonyID,
		SchemeID:    beacon.SchemeID,
		Metadata:    BeaconMetadata{BeaconID: fmt.Sprintf("%s-%d", chainID, epoch)},
	}
	times := binary.BigEndian.AppendUint32(nil, uint32(info.Period))
	times = binary.BigEndian.AppendUint64(times, uint64(info.GenesisTime))
	info.Hash = sha256.Sum256(slices.Concat(times, groupKey[:], ceremonyID[:], []byte(info.Metadata.BeaconID)))
	return info
}

// BeaconMetadata names a beacon.
type BeaconMetadata struct {
	// BeaconID is the chain ID, a hyphen and the epoch number.
	BeaconID string `json:"beaconID"`
}

// BeaconRound is one random value in drand's format.
type BeaconRound struct {
	Round uint64 `json:"round"`
	// Randomness is the SHA-256 of Signature.
	Randomness chain.Hash       `json:"randomness"`
	Signature  beacon.Signature `json:"signature"`
}

// Round is a beacon round with its epoch and its due time.
type Round struct {
	Epoch uint64 `json:"epoch"`
	Round uint64 `json:"round"`
	// Time is zero in a chain-paced epoch.
	Time time.Time `json:"time,omitzero"`
	// Randomness is the SHA-256 of Signature.
	Randomness chain.Hash       `json:"randomness"`
	Signature  beacon.Signature `json:"signature"`
}

// RoundSummary is a round's number and due time.
type RoundSummary struct {
	Round uint64 `json:"round"`
	// Time is zero in a chain-paced epoch.
	Time time.Time `json:"time,omitzero"`
}

// BeaconHealth compares an epoch's newest round with the one that is due, in drand's format.
type BeaconHealth struct {
	Current  uint64 `json:"current"`
	Expected uint64 `json:"expected"`
}

// Verify checks the signature and the randomness against the group key of the round's epoch. It does not check Time.
func (r Round) Verify(groupKey chain.Point) error {
	return BeaconRound{Round: r.Round, Randomness: r.Randomness, Signature: r.Signature}.Verify(groupKey)
}

// Verify checks the signature and the randomness against the group key of a verified certificate.
func (r BeaconRound) Verify(groupKey chain.Point) error {
	if expected := chain.Hash(r.Signature.Randomness()); r.Randomness != expected {
		return fmt.Errorf("round %d: randomness is %s, expected %s", r.Round, r.Randomness, expected)
	}
	if err := beacon.Verify(groupKey, beacon.RoundMessage(r.Round), r.Signature); err != nil {
		return fmt.Errorf("round %d: %w", r.Round, err)
	}
	return nil
}

// GetBeaconInfo returns the parameters of an epoch's beacon. It is ErrNotFound without a success certificate,
// and ErrConflict for a chain-paced epoch.
func (c *Client) GetBeaconInfo(ctx context.Context, epoch uint64) (BeaconInfo, error) {
	return getJSON[BeaconInfo](ctx, c, formatEpochPath(epoch, "/beacon/info"))
}

// GetLatestBeaconRound returns the newest round of an epoch. It does not verify the round.
func (c *Client) GetLatestBeaconRound(ctx context.Context, epoch uint64) (BeaconRound, error) {
	return getJSON[BeaconRound](ctx, c, formatEpochPath(epoch, "/beacon/public/latest"))
}

// GetBeaconRound returns one round, and waits for it if it is due. Round 0 is the newest. It does not verify the round.
func (c *Client) GetBeaconRound(ctx context.Context, epoch, round uint64) (BeaconRound, error) {
	return getJSON[BeaconRound](ctx, c, formatEpochPath(epoch, fmt.Sprintf("/beacon/public/%d", round)))
}

// GetLatestRound returns the active epoch's newest round. It does not verify the round.
// It is ErrUnavailable if there is none, or if it is clock-paced and more than two periods old.
func (c *Client) GetLatestRound(ctx context.Context) (Round, error) {
	return getJSON[Round](ctx, c, "/v1/beacon/latest")
}

// ListBeaconChains returns the chain hashes below an epoch's drand base URL, of which there is one.
func (c *Client) ListBeaconChains(ctx context.Context, epoch uint64) ([]chain.Hash, error) {
	return getJSON[[]chain.Hash](ctx, c, formatEpochPath(epoch, "/beacon/chains"))
}

// GetBeaconHealth returns an epoch's newest and due rounds. It is ErrUnavailable if they differ by more than one.
func (c *Client) GetBeaconHealth(ctx context.Context, epoch uint64) (BeaconHealth, error) {
	return getJSON[BeaconHealth](ctx, c, formatEpochPath(epoch, "/beacon/health"))
}
