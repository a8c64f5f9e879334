package chain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Network is the content of the network file, which all nodes of a chain share.
type Network struct {
	ChainID string
	// AllowPrivateAddresses lets nodes publish and dial private and loopback addresses.
	AllowPrivateAddresses bool
	// Validators is the registry at height 0.
	Validators []Validator
	Seeds      []Seed
	// DealingWindow is the longest time that a member with a quorum of dealings waits for the rest.
	DealingWindow time.Duration
	// ComplaintWindow is the longest time that a member with a quorum of reports waits for connected members.
	ComplaintWindow time.Duration
	// BeaconPeriod is the time between beacon rounds, in whole seconds, for version 1
	// announcements and for the schedule.
	BeaconPeriod time.Duration
	// Schedule, if not nil, replaces the chain as the source of announcements.
	Schedule *Schedule
}

// Normalize returns a validated deep copy in which zero values have their
// defaults and seed addresses are canonical.
func (n *Network) Normalize() (*Network, error) {
	network := &Network{
		ChainID:               n.ChainID,
		AllowPrivateAddresses: n.AllowPrivateAddresses,
		Validators:            slices.Clone(n.Validators),
		DealingWindow:         cmp.Or(n.DealingWindow, DefaultDealingWindow),
		ComplaintWindow:       cmp.Or(n.ComplaintWindow, DefaultComplaintWindow),
		BeaconPeriod:          cmp.Or(n.BeaconPeriod, DefaultBeaconPeriod),
	}
	err := cmp.Or(
		validateIdentifier("chain_id", network.ChainID, MaxChainIDLength),
		validateValidators("validators", network.Validators, 1, MaxValidatorCount),
		validateDuration("dealing_window", network.DealingWindow),
		validateDuration("complaint_window", network.ComplaintWindow),
		validateClockPeriod(network.BeaconPeriod),
	)
	if err != nil {
		return nil, err
	}
	network.Seeds, err = normalizeSeeds(n.Seeds)
	if err != nil {
		return nil, err
	}
	if n.Schedule != nil {
		network.Schedule, err = n.Schedule.normalize(len(n.Validators))
		if err != nil {
			return nil, err
		}
	}
	return network, nil
}

// validateIdentifier allows only visible ASCII, so that two identifiers that look
// the same are the same.
func validateIdentifier(field, text string, maxLength int) error {
	if text == "" {
		return fmt.Errorf("%s is missing or empty", field)
	}
	if len(text) > maxLength || strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("%s is %s, expected 1 to %d printable ASCII characters without spaces", field, quoteValue(text), maxLength)
	}
	return nil
}

func normalizeSeeds(seeds []Seed) ([]Seed, error) {
	if len(seeds) > MaxSeedCount {
		return nil, fmt.Errorf("seeds has %d entries, limit %d", len(seeds), MaxSeedCount)
	}
	normalized := make([]Seed, len(seeds))
	for index, seed := range seeds {
		address, err := NormalizeAddress(seed.Address)
		if err != nil {
			return nil, fmt.Errorf("seeds[%d]: %w", index, err)
		}
		normalized[index] = Seed{ID: seed.ID, Address: address}
	}
	return normalized, nil
}
