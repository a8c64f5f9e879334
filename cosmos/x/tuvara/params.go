package tuvara

import (
	"errors"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
)

// DefaultParams give a new committee every day, at 6 s per block.
func DefaultParams() Params {
	return Params{
		CommitteeSize: 512, ProtocolVersion: chain.ProtocolVersion3, RotationBlockCount: 14_400,
		LeadTime: 10 * time.Second, CeremonyTimeout: 30 * time.Minute, HaltThreshold: 2 * time.Minute, ValueTimeout: 30 * time.Minute,
		ProofBlockCount: 4800, RetainedValueCount: 100_000, MaxDeliveryCount: 1000,
	}
}

// Validate names the first parameter that is out of range.
func (p Params) Validate() error {
	switch {
	case p.RetainedValueCount < 0:
		return fmt.Errorf("retained_value_count is %d, expected at least 0", p.RetainedValueCount)
	case p.MaxDeliveryCount == 0:
		return errors.New("max_delivery_count is 0, expected at least 1")
	}
	return p.convertToMachine().Validate()
}

func (p Params) convertToMachine() chainstate.Parameters {
	return chainstate.Parameters{
		CommitteeSize: int(p.CommitteeSize), ProtocolVersion: p.ProtocolVersion, Dealers: chain.Dealers(p.Dealers),
		RotationBlockCount: p.RotationBlockCount, LeadTime: p.LeadTime, CeremonyTimeout: p.CeremonyTimeout,
		HaltThreshold: p.HaltThreshold, ValueTimeout: p.ValueTimeout, ProofBlockCount: p.ProofBlockCount,
	}
}
