package verifier

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
)

// The signed bytes have 123 and 90 bytes, so neither equals a round's 32 or the signing API's 47.
const (
	handoverPrefix = "tuvara/handover/v1\x00"
	messagePrefix  = "tuvara/message/v1\x00"
)

// Handover is a committee's signature on the epoch that replaced it.
type Handover struct {
	// PreviousEpoch is not signed. It selects the key that verifies Signature.
	PreviousEpoch uint64             `json:"previous_epoch"`
	Epoch         uint64             `json:"epoch"`
	CeremonyID    chain.Hash         `json:"ceremony_id"`
	GroupKey      chain.Point        `json:"group_key"`
	EpochStart    time.Time          `json:"epoch_start"`
	BeaconPeriod  chain.BeaconPeriod `json:"beacon_period"`
	Signature     beacon.Signature   `json:"signature"`
}

// SigningBytes returns what the previous epoch's committee signs.
func (h Handover) SigningBytes() []byte {
	data := binary.BigEndian.AppendUint64([]byte(handoverPrefix), h.Epoch)
	data = append(data, h.CeremonyID[:]...)
	data = append(data, h.GroupKey[:]...)
	data = binary.BigEndian.AppendUint64(data, uint64(h.EpochStart.UnixNano()))
	return binary.BigEndian.AppendUint64(data, uint64(h.BeaconPeriod))
}

// Verify checks the fields and the signature, under the group key of PreviousEpoch.
func (h Handover) Verify(previousGroupKey chain.Point) error {
	err := h.validate()
	if err == nil {
		err = beacon.Verify(previousGroupKey, h.SigningBytes(), h.Signature)
	}
	if err != nil {
		return fmt.Errorf("handover from epoch %d to %d: %w", h.PreviousEpoch, h.Epoch, err)
	}
	return nil
}

func (h Handover) validate() error {
	if h.Epoch <= h.PreviousEpoch {
		return fmt.Errorf("epoch is %d, expected more than previous_epoch", h.Epoch)
	}
	// UnixNano wraps outside this range, so two times would have the same signed bytes.
	if h.EpochStart.Before(time.Unix(0, 0)) || h.EpochStart.After(time.Unix(0, math.MaxInt64)) {
		return fmt.Errorf("epoch_start is %s, expected 0 to 2^63-1 nanoseconds since 1970", h.EpochStart)
	}
	if _, err := chain.ParseBeaconPeriod(h.BeaconPeriod.String()); err != nil {
		return err
	}
	_, err := beacon.ParsePublicKey(h.GroupKey)
	return err
}

// SignedMessage is a committee's signature on a message that the chain released.
type SignedMessage struct {
	// Epoch is signed through CeremonyID, which also covers the chain ID.
	Epoch      uint64     `json:"epoch"`
	CeremonyID chain.Hash `json:"ceremony_id"`
	Index      uint64     `json:"index"`
	// MessageHash is the SHA-256 of the message.
	MessageHash chain.Hash       `json:"message_hash"`
	Signature   beacon.Signature `json:"signature"`
}

// SigningBytes returns what the epoch's committee signs.
func (m SignedMessage) SigningBytes() []byte {
	data := append([]byte(messagePrefix), m.CeremonyID[:]...)
	data = binary.BigEndian.AppendUint64(data, m.Index)
	return append(data, m.MessageHash[:]...)
}

// Verify checks the signature under the group key of Epoch.
func (m SignedMessage) Verify(groupKey chain.Point) error {
	if err := beacon.Verify(groupKey, m.SigningBytes(), m.Signature); err != nil {
		return fmt.Errorf("message %d of epoch %d: %w", m.Index, m.Epoch, err)
	}
	return nil
}
