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
	// Weight occurs only in an announcement of version 3.
	Weight int `json:"weight,omitempty"`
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
	AnnouncedAt     time.Time   `json:"announced_at,omitzero"`
	Dealers         string      `json:"dealers,omitempty"`
}

// Validate checks the preconditions of the other methods.
func (a Announcement) Validate() error {
	if threshold := a.GetThreshold(); threshold < 1 || threshold > a.GetTotalWeight() {
		return fmt.Errorf("threshold is %d, expected 1 to %d", threshold, a.GetTotalWeight())
	}
	for _, member := range a.Members {
		if len(DecodeID(member.ID)) != ed25519.PublicKeySize {
			return fmt.Errorf("member ID is %.80q, expected %d bytes in hex", member.ID, ed25519.PublicKeySize)
		}
	}
	return nil
}

// GetWeight returns the number of the member's shares.
func (v Validator) GetWeight() int { return max(1, v.Weight) }

// SumWeights returns the weight of the members that match.
func (a Announcement) SumWeights(matches func(id string) bool) (sum int) {
	for _, member := range a.Members {
		if matches(member.ID) {
			sum += member.GetWeight()
		}
	}
	return sum
}

// GetTotalWeight returns W.
func (a Announcement) GetTotalWeight() int { return a.SumWeights(func(string) bool { return true }) }

// ListShareHolders returns the member that holds each share, in order.
func (a Announcement) ListShareHolders() (holders []Validator) {
	for _, member := range a.Members {
		holders = append(holders, slices.Repeat([]Validator{member}, member.GetWeight())...)
	}
	return holders
}

// GetFaultLimit returns f.
func (a Announcement) GetFaultLimit() int { return (a.GetTotalWeight() - 1) / 3 }

// GetQuorum returns q.
func (a Announcement) GetQuorum() int { return a.GetTotalWeight() - a.GetFaultLimit() }

// GetThreshold returns t.
func (a Announcement) GetThreshold() int {
	return cmp.Or(a.Threshold, a.GetTotalWeight()-2*a.GetFaultLimit())
}

// IsChainPaced reports whether the chain releases the epoch's rounds.
func (a Announcement) IsChainPaced() bool { return a.BeaconPeriod == ChainPaced }

// GetShareIndex returns the index of a member's first share, and 0 for a non-member.
func (a Announcement) GetShareIndex(id string) int {
	index := 1
	for _, member := range a.Members {
		if member.ID == id {
			return index
		}
		index += member.GetWeight()
	}
	return 0
}

// mapFirstShares returns each member by the index of its first share.
func (a Announcement) mapFirstShares() map[int]Validator {
	members, index := map[int]Validator{}, 1
	for _, member := range a.Members {
		members[index] = member
		index += member.GetWeight()
	}
	return members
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
	} else if a.ProtocolVersion >= 2 {
		period, _ := time.ParseDuration(a.BeaconPeriod) // An invalid period gives an ID that no node reports.
		parts = append(parts, EncodeUint64(int64(period)))
	}
	if a.ProtocolVersion >= 3 {
		announcedAt, dealers := a.AnnouncedAt, cmp.Or(a.Dealers, "all")
		if announcedAt.IsZero() {
			announcedAt = a.CeremonyStart
		}
		parts = append(parts, EncodeUint64(announcedAt.UnixNano()), EncodeUint32(len(dealers)), []byte(dealers))
		for _, member := range a.Members {
			parts = append(parts, EncodeUint32(member.GetWeight()))
		}
	}
	return HashParts(parts...)
}
