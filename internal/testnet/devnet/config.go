package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/faults"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	defaultValidatorCount = 16
	defaultCommitteeSize  = 10
	// faultChurnRate is the default number of address changes per second in a fault scenario.
	faultChurnRate = 10

	// The default times scale with these estimates of CPU cost, so that they suit any size and machine.
	costPerDealing      = 10 * time.Millisecond
	costPerConnection   = 2 * time.Millisecond
	costPerAnnouncement = 15 * time.Millisecond
	baseLeadTime        = time.Second
	baseCeremonyTimeout = 20 * time.Second
	// finalBeaconTime limits how long the beacon is followed after the last epoch's start.
	finalBeaconTime = 5 * time.Second
	// faultRecoveryTime is added to the default ceremony timeout of a fault scenario.
	faultRecoveryTime = 70 * time.Second

	minPollInterval = 100 * time.Millisecond
	maxPollInterval = 5 * time.Second
)

// Config describes one devnet run. Normalize derives each optional field that is zero from the others.
type Config struct {
	// Binary is the path of the tuvara executable.
	Binary     string
	Protocol   manifest.Protocol
	EpochCount int
	Burn       time.Duration
	// Members of up to OfflineWeight are down during the ceremony of each committee.
	OfflineWeight int
	// Scenario, if set, runs during the first epoch.
	Scenario *faults.Scenario
	// Seed determines the stakes and their draws, the nodes and the schedule of faults, and the owners of address changes.
	Seed uint64
	// BeaconWait is the longest wait for the last epoch's start. If that is later, the beacon is not followed.
	BeaconWait time.Duration
	// Directory receives keys, data, logs and the history. If empty, a temporary one is used.
	Directory string

	// Optional fields.
	ValidatorCount, CommitteeSize  int
	LeadTime, CeremonyTimeout      time.Duration
	DealingWindow, ComplaintWindow time.Duration
	BeaconPeriod                   chain.BeaconPeriod
	// BlockInterval is the time between two rounds of a chain-paced epoch.
	BlockInterval time.Duration
	// ChurnRate is in address changes per second.
	ChurnRate float64

	// announcedPeriod is BeaconPeriod, or 0 in protocol version 1.
	announcedPeriod chain.BeaconPeriod
}

// Normalize validates c and fills in the defaults. Errors name the command's flags.
func (c *Config) Normalize() error {
	c.selectSizes()
	if err := c.validate(); err != nil {
		return err
	}
	members, cores := time.Duration(c.CommitteeSize), time.Duration(runtime.GOMAXPROCS(0))
	setupTime := c.sumOverPairs(costPerConnection) + costPerAnnouncement*time.Duration(c.ValidatorCount)
	c.LeadTime = cmp.Or(c.LeadTime, (baseLeadTime + setupTime/cores).Round(minPollInterval))
	timeout := baseCeremonyTimeout + 3*c.sumOverPairs(c.Burn+costPerDealing)/min(members, cores)
	if c.Scenario != nil {
		timeout += faultRecoveryTime
		c.ChurnRate = cmp.Or(c.ChurnRate, faultChurnRate)
	}
	c.CeremonyTimeout = cmp.Or(c.CeremonyTimeout, timeout.Round(time.Second))
	c.DealingWindow = cmp.Or(c.DealingWindow, min(chain.DefaultDealingWindow, c.CeremonyTimeout/6).Round(time.Millisecond))
	c.ComplaintWindow = cmp.Or(c.ComplaintWindow, min(chain.DefaultComplaintWindow, c.CeremonyTimeout/12).Round(time.Millisecond))
	roundInterval := min(chain.DefaultBeaconPeriod, time.Second+(setupTime/cores).Truncate(time.Second))
	c.BlockInterval = cmp.Or(c.BlockInterval, roundInterval)
	if c.hasChainScenario() {
		c.BeaconPeriod = chain.ChainPaced
	}
	c.BeaconPeriod = cmp.Or(c.BeaconPeriod, chain.BeaconPeriod(roundInterval))
	var err error
	c.announcedPeriod, err = c.Protocol.SelectBeaconPeriod(c.BeaconPeriod)
	return err
}

func (c *Config) selectSizes() {
	c.ValidatorCount = cmp.Or(c.ValidatorCount, min(manifest.MaxNodeCount, max(defaultValidatorCount, c.CommitteeSize+c.CommitteeSize/3)))
	if c.Protocol.TotalWeight > 0 {
		c.CommitteeSize = cmp.Or(c.CommitteeSize, min(c.ValidatorCount, chain.MaxCommitteeSize))
	}
	c.CommitteeSize = cmp.Or(c.CommitteeSize, min(defaultCommitteeSize, c.ValidatorCount))
}

// checkLimits counts the members of two committees, which are connected at once in a handover.
func (c *Config) checkLimits() error {
	return launcher.CheckLimits(c.ValidatorCount, min(c.ValidatorCount, c.CommitteeSize+c.CommitteeSize/3))
}

func (c *Config) getTotalWeight() int { return cmp.Or(c.Protocol.TotalWeight, c.CommitteeSize) }

func (c *Config) hasChainScenario() bool { return c.Scenario != nil && c.Scenario.IsChainPaced() }

// sumOverPairs returns the total of a cost that each member pays once per member.
func (c *Config) sumOverPairs(cost time.Duration) time.Duration {
	return cost * time.Duration(c.CommitteeSize*c.CommitteeSize)
}

// getPollInterval keeps the cost of polling, which is quadratic in the committee size, at a small part of the machine.
func (c *Config) getPollInterval() time.Duration {
	interval := c.sumOverPairs(time.Millisecond) + 10*time.Millisecond*time.Duration(c.ValidatorCount)
	return min(maxPollInterval, max(minPollInterval, interval/time.Duration(runtime.GOMAXPROCS(0))))
}

func (c *Config) validate() error {
	if c.ValidatorCount < chain.MinCommitteeSize || c.ValidatorCount > manifest.MaxNodeCount {
		return fmt.Errorf("--validators is %d, expected %d to %d", c.ValidatorCount, chain.MinCommitteeSize, manifest.MaxNodeCount)
	}
	if err := manifest.ValidateCommitteeSize(c.CommitteeSize, c.ValidatorCount); err != nil {
		return err
	}
	switch {
	case c.EpochCount < 1:
		return fmt.Errorf("--epochs is %d, expected at least 1", c.EpochCount)
	case c.OfflineWeight < 0 || c.OfflineWeight >= c.getTotalWeight():
		return fmt.Errorf("--offline is %d, expected 0 to %d", c.OfflineWeight, c.getTotalWeight()-1)
	case c.OfflineWeight > 0 && c.Scenario != nil:
		return fmt.Errorf("--offline is %d, expected 0 with --faults", c.OfflineWeight)
	case c.hasChainScenario() && c.BeaconPeriod > 0:
		return fmt.Errorf("--beacon-period is %s, but scenario %q needs chain", c.BeaconPeriod, c.Scenario.Name)
	}
	problems := []error{
		rejectNegative("--burn", c.Burn), rejectNegative("--lead-time", c.LeadTime), rejectNegative("--ceremony-timeout", c.CeremonyTimeout),
		rejectNegative("--dealing-window", c.DealingWindow), rejectNegative("--complaint-window", c.ComplaintWindow),
		rejectNegative("--block-interval", c.BlockInterval),
	}
	if c.ChurnRate != 0 {
		problems = append(problems, observer.ValidateChurnRate("--churn", c.ChurnRate))
	}
	if c.Scenario != nil {
		problems = append(problems, c.Scenario.ValidateSize(c.ValidatorCount, c.CommitteeSize, c.EpochCount, c.Protocol.TotalWeight))
	}
	return errors.Join(problems...)
}

func rejectNegative(flag string, value time.Duration) error {
	if value < 0 {
		return fmt.Errorf("%s is %s, expected at least 0s", flag, value)
	}
	return nil
}
