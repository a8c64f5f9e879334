// Package lightclient verifies a Tuvara beacon from one trusted key: it follows the handovers to later epochs, and checks
// their rounds and messages. docs/integrate/clients.md states what that proves.
//
// Invariants: an epoch is trusted only if it is the first, or a trusted earlier epoch signed it; a trusted epoch never
// changes; a call that fails adds no epoch without a valid handover. The package imports none of the node's dependencies.
package lightclient

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

// SuccessionWindow is how many of the most recently added epochs can add a successor. It exceeds 1 because an epoch can
// have two successors. It is finite so that an old committee, whose stake is gone, cannot deceive a current client.
const SuccessionWindow = 16

// Error kinds, for errors.Is. Any other error of a [Verifier] reports an invalid field or signature.
var (
	// ErrUntrustedEpoch reports an epoch to which no applied handover leads.
	ErrUntrustedEpoch = errors.New("epoch is not trusted")
	// ErrExpiredEpoch reports a handover from an epoch that has left the [SuccessionWindow], unless it repeats a trusted epoch.
	ErrExpiredEpoch = errors.New("epoch is too old to add a successor")
	// ErrConflict reports a correctly signed handover that contradicts a trusted epoch. A committee is compromised.
	ErrConflict = errors.New("epoch is already trusted with other values")
)

// Epoch is a trusted epoch. Start and BeaconPeriod are zero in the first one.
type Epoch struct {
	TrustedKey
	Start        time.Time
	BeaconPeriod chain.BeaconPeriod
	// sequence is the number of epochs that were added before this one.
	sequence int
}

// Verifier is a set of trusted epochs. It does no I/O, and is safe for concurrent use.
type Verifier struct {
	mutex       sync.RWMutex
	epochs      map[uint64]Epoch
	latestEpoch uint64
}

// NewVerifier returns a Verifier that trusts only first.
func NewVerifier(first TrustedKey) *Verifier {
	return &Verifier{epochs: map[uint64]Epoch{first.Epoch: {TrustedKey: first}}, latestEpoch: first.Epoch}
}

// GetEpoch returns a trusted epoch, or [ErrUntrustedEpoch].
func (v *Verifier) GetEpoch(epoch uint64) (Epoch, error) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	trusted, isTrusted := v.epochs[epoch]
	if !isTrusted {
		return Epoch{}, fmt.Errorf("%w: %d", ErrUntrustedEpoch, epoch)
	}
	return trusted, nil
}

// GetLatestEpoch returns the trusted epoch with the highest number. Store its TrustedKey to start from it next time.
func (v *Verifier) GetLatestEpoch() Epoch {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.epochs[v.latestEpoch]
}

// ApplyHandover verifies handover under its previous epoch's key, and then trusts its epoch. A valid handover to an epoch
// that is already trusted changes nothing, and returns nil.
func (v *Verifier) ApplyHandover(handover verifier.Handover) error {
	previous, err := v.GetEpoch(handover.PreviousEpoch)
	if err != nil {
		return fmt.Errorf("handover to epoch %d: %w", handover.Epoch, err)
	}
	v.mutex.RLock()
	_, err = v.checkSuccessor(handover)
	v.mutex.RUnlock()
	if errors.Is(err, ErrExpiredEpoch) {
		return err // Without the pairing check, a caller need not remember which handovers were expired.
	}
	if err := handover.Verify(previous.GroupKey); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	next, err := v.checkSuccessor(handover)
	if err == nil {
		v.epochs[next.Epoch] = next
		v.latestEpoch = max(v.latestEpoch, next.Epoch)
	}
	return err
}

// checkSuccessor returns the epoch to trust if the signature of handover is valid. An expired committee causes no conflict,
// because a caller may stop for one.
func (v *Verifier) checkSuccessor(handover verifier.Handover) (Epoch, error) {
	key := TrustedKey{Epoch: handover.Epoch, GroupKey: handover.GroupKey, CeremonyID: handover.CeremonyID}
	switch trusted, isTrusted := v.epochs[handover.Epoch]; {
	case isTrusted && trusted.TrustedKey == key && trusted.Start.Equal(handover.EpochStart) && trusted.BeaconPeriod == handover.BeaconPeriod:
		return trusted, nil
	case len(v.epochs)-v.epochs[handover.PreviousEpoch].sequence > SuccessionWindow:
		return Epoch{}, fmt.Errorf("handover to epoch %d: %w: %d", handover.Epoch, ErrExpiredEpoch, handover.PreviousEpoch)
	case isTrusted:
		return Epoch{}, fmt.Errorf("%w: %d", ErrConflict, handover.Epoch)
	}
	return Epoch{TrustedKey: key, Start: handover.EpochStart, BeaconPeriod: handover.BeaconPeriod, sequence: len(v.epochs)}, nil
}

// VerifyRound checks a round of a trusted epoch, and returns its randomness.
func (v *Verifier) VerifyRound(epoch, round uint64, signature beacon.Signature) (chain.Hash, error) {
	trusted, err := v.GetEpoch(epoch)
	if err != nil {
		return chain.Hash{}, err
	}
	return verifier.VerifyRound(trusted.GroupKey, round, signature)
}

// VerifyMessage checks a message of a trusted epoch. The caller compares MessageHash with the SHA-256 of its message.
//
// If the trusted key has no ceremony ID, the signature authenticates message.CeremonyID: a group key belongs to one
// ceremony, and its honest members sign no other ID.
func (v *Verifier) VerifyMessage(message verifier.SignedMessage) error {
	trusted, err := v.GetEpoch(message.Epoch)
	if err != nil {
		return err
	}
	if trusted.CeremonyID != (chain.Hash{}) && message.CeremonyID != trusted.CeremonyID {
		return fmt.Errorf("message %d of epoch %d: ceremony_id is %s, expected %s", message.Index, message.Epoch, message.CeremonyID, trusted.CeremonyID)
	}
	return message.Verify(trusted.GroupKey)
}
