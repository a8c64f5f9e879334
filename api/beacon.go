package api

import (
	"context"
	"fmt"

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

// GetBeaconInfo returns the parameters of an epoch's beacon. It is ErrNotFound without a success certificate.
func (c *Client) GetBeaconInfo(ctx context.Context, epoch uint64) (BeaconInfo, error) {
	return getJSON[BeaconInfo](ctx, c, formatEpochPath(epoch, "/beacon/info"))
}

// GetLatestBeaconRound returns the newest round of an epoch. It does not verify the round.
func (c *Client) GetLatestBeaconRound(ctx context.Context, epoch uint64) (BeaconRound, error) {
	return getJSON[BeaconRound](ctx, c, formatEpochPath(epoch, "/beacon/public/latest"))
}

// GetBeaconRound returns one round, and waits for it if it is due. It does not verify the round.
func (c *Client) GetBeaconRound(ctx context.Context, epoch, round uint64) (BeaconRound, error) {
	return getJSON[BeaconRound](ctx, c, formatEpochPath(epoch, fmt.Sprintf("/beacon/public/%d", round)))
}
