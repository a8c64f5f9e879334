package app

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// A transaction is one of these bytes, then its payload.
const (
	kindRegistration byte = 1
	kindCertificate  byte = 2
	kindRound        byte = 3
)

// Parameters are fixed in the genesis file.
type Parameters struct {
	// AllowedOperators may register. It stands in for a staking module.
	AllowedOperators []Operator
	CommitteeSize    int
	// BeaconPeriod equals the beacon_period of the sidecars' network file.
	BeaconPeriod time.Duration
	// ClockMargin bounds how far a member's clock is ahead of a validator's.
	ClockMargin time.Duration
	// An epoch's steps follow each other after these durations: the previous epoch's start, RotationDelay, the
	// committee's selection and announcement, LeadTime, ceremony_start, CeremonyTimeout, ceremony_deadline,
	// InclusionTimeout, and the cancellation unless a block has included the certificate.
	RotationDelay, LeadTime, CeremonyTimeout, InclusionTimeout time.Duration
}

// Genesis is the genesis file's app_state.
type Genesis struct {
	Parameters
	// Registrations are results of NewRegistrationTransaction.
	Registrations [][]byte
}

func (g Genesis) validate() error {
	if maxSize := min(len(g.Registrations), chain.MaxCommitteeSize); g.CommitteeSize < chain.MinCommitteeSize || g.CommitteeSize > maxSize {
		return fmt.Errorf("CommitteeSize is %d, expected %d to %d", g.CommitteeSize, chain.MinCommitteeSize, maxSize)
	}
	if shortest := min(g.BeaconPeriod, g.ClockMargin, g.RotationDelay, g.LeadTime, g.CeremonyTimeout, g.InclusionTimeout); shortest <= 0 {
		return fmt.Errorf("the shortest duration is %s, expected every duration to be positive", shortest)
	}
	return nil
}

// State is the replicated state. Later blocks do not modify a copy of it.
type State struct {
	ChainID    string
	Parameters Parameters
	Height     int64
	Time       time.Time

	// ChainState holds the registry and the epochs. Only the last epoch can be undecided.
	api.ChainState
	// Operators[i] registered Registry.Validators[i].
	Operators []Operator
	// Selection is the committee selection that waits for its randomness, or nil.
	Selection *Selection

	// Requests lists the rounds that blocks wait for, oldest first.
	Requests []RoundRequest
	// Randomness[i] belongs to block i+1. RandomnessHash is a hash chain over it, which represents it in the app hash.
	Randomness     []BlockRandomness `json:"-"`
	RandomnessHash chain.Hash
}

func (s *State) beginBlock(height int64, blockTime time.Time) {
	s.Height, s.Time = height, blockTime.UTC()
	s.Epochs, s.Requests = slices.Clone(s.Epochs), slices.Clone(s.Requests) // The other slices are append-only.
}

// applyTransaction changes nothing if it returns an error.
func (s *State) applyTransaction(transaction []byte) error {
	switch kind, payload := splitTransaction(transaction); kind {
	case kindRegistration:
		return s.applyRegistration(payload)
	case kindCertificate:
		return s.applyCertificate(payload)
	case kindRound:
		return s.applyRound(payload)
	default:
		return fmt.Errorf("transaction kind %d is unknown", kind)
	}
}

func (s *State) endBlock() {
	s.cancelOverdueEpoch()
	s.assignRound()
	s.advanceSelection()
	s.pruneEpochs()
}

func splitTransaction(transaction []byte) (kind byte, payload []byte) {
	if len(transaction) == 0 {
		return 0, nil
	}
	return transaction[0], transaction[1:]
}
