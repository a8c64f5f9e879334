// Package plan describes a measured series of handovers.
//
// Every announcement, release and fault is a function of the Plan and the time. So hosts that share nothing but their
// clocks release the same rounds, and a host that restarts continues where the others are. The price is that the chain
// adopts an epoch at a fixed time, however early its key exists.
package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// MaxHandoverCount lets a soak test outlast --retain-epochs.
const MaxHandoverCount = 100

// Fault is what happens to a ceremony, by default while its dealings arrive.
type Fault string

// The faults.
const (
	FaultNone Fault = "none"
	// FaultStop pauses members of weight f until the adoption.
	FaultStop Fault = "stop"
	// FaultHeaviestDown pauses the heaviest members, up to the weight f, from the announcement until the adoption.
	FaultHeaviestDown Fault = "heaviest-down"
	// FaultKillAll and FaultKillRegion kill all nodes, or those of the region with the fewest members, for Plan.Outage.
	FaultKillAll    Fault = "kill-all"
	FaultKillRegion Fault = "kill-region"
)

var faults = []Fault{FaultNone, FaultStop, FaultHeaviestDown, FaultKillAll, FaultKillRegion}

// IsPause reports whether the fault pauses its victims until the adoption.
func (f Fault) IsPause() bool { return f == FaultStop || f == FaultHeaviestDown }

// Handover is one epoch after the first.
type Handover struct {
	Fault Fault `json:"fault"`
	// AdoptionDelay, unless it is 0, replaces Plan.AdoptionDelay.
	AdoptionDelay time.Duration `json:"adoption_delay,omitzero"`
}

// ParseHandovers parses values of the form FAULT[:ADOPTION_DELAY].
func ParseHandovers(values []string) ([]Handover, error) {
	handovers := make([]Handover, len(values))
	for index, value := range values {
		name, delayText, hasDelay := strings.Cut(strings.ToLower(strings.TrimSpace(value)), ":")
		handover := &handovers[index]
		handover.Fault = Fault(name)
		if !slices.Contains(faults, handover.Fault) {
			return nil, fmt.Errorf("--handovers has fault %q, expected one of %q", name, faults)
		}
		if !hasDelay {
			continue
		}
		var err error
		if handover.AdoptionDelay, err = time.ParseDuration(delayText); err != nil || handover.AdoptionDelay <= 0 {
			return nil, fmt.Errorf("--handovers has adoption delay %q, expected a positive duration", delayText)
		}
	}
	return handovers, nil
}

// Plan is equal on all hosts of one run.
type Plan struct {
	// Start is the time of the first announcement. All other times are relative to it.
	Start         time.Time  `json:"start"`
	Handovers     []Handover `json:"handovers"`
	CommitteeSize int        `json:"committee_size"`
	// With a TotalWeight, CommitteeSize counts the candidates of the draw.
	manifest.Protocol
	// ChurnRate is in address changes per second, over all hosts.
	ChurnRate float64 `json:"churn_rate"`
	Seed      uint64  `json:"seed"`

	Burn          time.Duration `json:"burn"`
	BlockInterval time.Duration `json:"block_interval"`
	// LeadTime runs from an announcement to ceremony_start, AdoptionDelay from there to the release of the epoch's first
	// round, and IdleTime from there to the next announcement.
	LeadTime      time.Duration `json:"lead_time"`
	AdoptionDelay time.Duration `json:"adoption_delay"`
	IdleTime      time.Duration `json:"idle_time"`
	// FaultDelay runs from ceremony_start to a fault, and Outage from a kill to the restart.
	FaultDelay time.Duration `json:"fault_delay"`
	Outage     time.Duration `json:"outage"`

	Shortage Shortage `json:"shortage,omitzero"`
}

// Validate returns an error that names the command's flags.
func (p *Plan) Validate() error {
	problems := []error{manifest.ValidateCommitteeSize(p.CommitteeSize, p.CommitteeSize), p.Shortage.Validate()}
	requireAtLeast := func(flag string, value, limit time.Duration) {
		if value < limit {
			problems = append(problems, fmt.Errorf("%s is %s, expected at least %s", flag, value, limit))
		}
	}
	requireAtLeast("--burn", p.Burn, 0)
	requireAtLeast("--block-interval", p.BlockInterval, time.Millisecond)
	requireAtLeast("--lead-time", p.LeadTime, time.Millisecond)
	requireAtLeast("--adoption-delay", p.AdoptionDelay, time.Millisecond)
	requireAtLeast("--idle-time", p.IdleTime, p.BlockInterval)
	requireAtLeast("--fault-delay", p.FaultDelay, 0)
	requireAtLeast("--outage", p.Outage, 0)
	for _, handover := range p.Handovers {
		if handover.Fault != FaultNone {
			requireAtLeast("the adoption delay of "+string(handover.Fault), cmp.Or(handover.AdoptionDelay, p.AdoptionDelay), p.FaultDelay+p.Outage)
		}
	}
	if len(p.Handovers) > MaxHandoverCount {
		problems = append(problems, fmt.Errorf("--handovers or --epochs asks for more than %d handovers", MaxHandoverCount))
	}
	if p.ChurnRate != 0 {
		problems = append(problems, observer.ValidateChurnRate("--churn", p.ChurnRate))
	}
	_, err := p.SelectBeaconPeriod(chain.ChainPaced)
	return errors.Join(append(problems, err)...)
}

// Epoch holds the times of one epoch.
type Epoch struct {
	Number uint64
	Fault  Fault
	// EndAt is the next epoch's AdoptAt, or the end of the run.
	AnnounceAt, StartAt, AdoptAt, EndAt time.Duration

	blockInterval time.Duration
}

// ListEpochs returns the first epoch, which has no fault, and one for each handover.
func (p *Plan) ListEpochs() []Epoch {
	var epochs []Epoch
	var announceAt time.Duration
	for index, handover := range slices.Concat([]Handover{{Fault: FaultNone}}, p.Handovers) {
		epoch := Epoch{Number: uint64(index + 1), Fault: handover.Fault, AnnounceAt: announceAt, blockInterval: p.BlockInterval}
		epoch.StartAt = announceAt + p.LeadTime
		epoch.AdoptAt = epoch.StartAt + cmp.Or(handover.AdoptionDelay, p.AdoptionDelay)
		announceAt = epoch.AdoptAt + p.IdleTime
		if handover.Fault.IsPause() && p.Burn > 0 {
			// Paused members burn only after the adoption, and get as much time for it as the others had.
			announceAt += epoch.AdoptAt - epoch.StartAt
		}
		epoch.EndAt = announceAt
		if index > 0 {
			epochs[index-1].EndAt = epoch.AdoptAt
		}
		epochs = append(epochs, epoch)
	}
	return epochs
}

// GetFaultTime returns when the fault of epoch begins.
func (p *Plan) GetFaultTime(epoch Epoch) time.Duration {
	if epoch.Fault == FaultHeaviestDown {
		return epoch.AnnounceAt
	}
	return epoch.StartAt + p.FaultDelay
}

// GetReleaseTime returns the time of round's block.
func (e Epoch) GetReleaseTime(round uint64) time.Duration {
	return e.AdoptAt + time.Duration(round-1)*e.blockInterval
}

// CountReleasedRounds returns the number of the epoch's blocks up to and including now.
func (e Epoch) CountReleasedRounds(now time.Duration) uint64 {
	if now < e.AdoptAt {
		return 0
	}
	return uint64((min(now, e.EndAt-1)-e.AdoptAt)/e.blockInterval) + 1
}

// CountRounds returns the number of all of the epoch's blocks.
func (e Epoch) CountRounds() uint64 { return e.CountReleasedRounds(e.EndAt) }

// BuildAnnouncement returns the announcement of epoch. Its deadline is the default one, because the pacer reacts to a near one.
func (p *Plan) BuildAnnouncement(epoch Epoch, placements []Placement, network *manifest.Manifest) (*chain.Announcement, error) {
	start := p.Start.Add(epoch.StartAt)
	deadline := start.Add(max(chain.DefaultCeremonyTimeout, epoch.AdoptAt-epoch.StartAt) + time.Second).Truncate(time.Second)
	draft := chain.Announcement{
		Epoch: epoch.Number, CeremonyStart: start, CeremonyDeadline: deadline, EpochStart: deadline,
		BeaconPeriod: chain.ChainPaced,
	}
	var members []manifest.Node
	weights := manifest.Weights{}
	for _, placement := range placements {
		if node := network.Nodes[placement.Index]; placement.IsMember(epoch.Number) {
			members = append(members, node)
			weights[node.ID()] = placement.Weight
		}
	}
	return p.CompleteAnnouncement(draft, members, weights, p.Start.Add(epoch.AnnounceAt))
}
