package reference

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"
)

// ChainPaced is the beacon_period of a chain-paced epoch.
const ChainPaced = "chain"

// Validator is a registry entry. ID is lowercase hex.
type Validator struct {
	ID            string   `json:"id"`
	EncryptionKey HexBytes `json:"encryption_key"`
}

// Announcement is the body of PUT /v1/epochs/{epoch}.
type Announcement struct {
	Epoch           int         `json:"epoch"`
	Members         []Validator `json:"members"`
	CeremonyStart   time.Time   `json:"ceremony_start"`
	Deadline        time.Time   `json:"ceremony_deadline"`
	EpochStart      time.Time   `json:"epoch_start"`
	Threshold       int         `json:"threshold,omitempty"`
	ProtocolVersion int         `json:"protocol_version,omitempty"`
	BeaconPeriod    string      `json:"beacon_period,omitempty"`
}

// Validate checks the preconditions of the other methods.
func (a Announcement) Validate() error {
	if threshold := a.GetThreshold(); threshold < 1 || threshold > len(a.Members) {
		return fmt.Errorf("threshold is %d, expected 1 to %d", threshold, len(a.Members))
	}
	for _, member := range a.Members {
		if len(DecodeID(member.ID)) != ed25519.PublicKeySize {
			return fmt.Errorf("member ID is %.80q, expected %d bytes in hex", member.ID, ed25519.PublicKeySize)
		}
	}
	return nil
}

// GetFaultLimit returns f.
func (a Announcement) GetFaultLimit() int { return (len(a.Members) - 1) / 3 }

// GetQuorum returns q.
func (a Announcement) GetQuorum() int { return len(a.Members) - a.GetFaultLimit() }

// GetThreshold returns t.
func (a Announcement) GetThreshold() int {
	return cmp.Or(a.Threshold, len(a.Members)-2*a.GetFaultLimit())
}

// IsChainPaced reports whether the chain releases the epoch's rounds.
func (a Announcement) IsChainPaced() bool { return a.BeaconPeriod == ChainPaced }

// GetShareIndex returns 0 for a non-member.
func (a Announcement) GetShareIndex(id string) int {
	return 1 + slices.IndexFunc(a.Members, func(member Validator) bool { return member.ID == id })
}

// ComputeCeremonyID returns the hash that every signature of the ceremony covers.
func (a Announcement) ComputeCeremonyID(chainID string) []byte {
	parts := [][]byte{encodeTag("ceremony"), EncodeUint32(len(chainID)), []byte(chainID), EncodeUint32(max(1, a.ProtocolVersion)),
		EncodeUint64(int64(a.Epoch)), EncodeUint64(a.CeremonyStart.UnixNano()), EncodeUint64(a.Deadline.UnixNano()),
		EncodeUint64(a.EpochStart.UnixNano()), EncodeUint32(a.GetThreshold()), EncodeUint32(len(a.Members))}
	for _, member := range a.Members {
		parts = append(parts, DecodeID(member.ID), member.EncryptionKey)
	}
	if a.IsChainPaced() {
		parts = append(parts, EncodeUint64(-1))
	} else if a.ProtocolVersion == 2 {
		period, _ := time.ParseDuration(a.BeaconPeriod) // An invalid period gives an ID that no node reports.
		parts = append(parts, EncodeUint64(int64(period)))
	}
	return HashParts(parts...)
}
