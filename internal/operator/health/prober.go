package health

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvara-chain/tuvara/internal/system/clock"
)

// A probe costs three handshakes, as many bytes as minutes of idle gossip. So it runs on a trigger, and rarely without.
// A firewall that blocks only new connections causes no trigger, so a single peer connects in between: the spot check.
const (
	probePeerCount = 3
	// confirmingPeerCount peers probe after a failed spot check. Three would too often all be malicious, or lack the address family.
	confirmingPeerCount = 8
	// spotCheckInterval leaves time for a failed spot check and a failed probe within a minute, at ticks of TickInterval.
	spotCheckInterval = 25 * time.Second
	// firstProbeDelay lets the links of a start or an address change settle.
	firstProbeDelay = 10 * time.Second
	// minProbeInterval also limits how often an API call without the token can make peers probe this node.
	minProbeInterval       = 5 * time.Second
	triggeredProbeInterval = 20 * time.Second
	idleProbeInterval      = time.Hour

	minProbeFailures = 2
	// NewLinkAge exceeds the lifetime of a link whose data is not acknowledged.
	NewLinkAge = 20 * time.Second
)

// Reachability is the result of the probes of Addresses.
type Reachability struct {
	Addresses []string
	// ReachedCount of the AskedCount peers that answered the last probe reached this process.
	AskedCount, ReachedCount int
	// FailureCount counts the failed probes since the last one that reached this process.
	FailureCount int
	// FailedAddresses are those at which no peer reaches this process, although they do at another.
	FailedAddresses []string
}

// ProbeTriggers are the values whose change suggests that reachability has changed, or is about to matter.
type ProbeTriggers struct {
	// TimeoutCount counts the connections that have timed out.
	TimeoutCount uint64
	// NextCeremonyStart is that of the last announced epoch of which this node is a member, or zero.
	NextCeremonyStart time.Time
	HasInboundLink    bool
	// NewPeerCount counts the peers with a gossip link younger than NewLinkAge. It qualifies a probe without answers.
	NewPeerCount int
}

// ProbeFunc asks peers to connect to any published address, or to the one with a positive addressNumber.
type ProbeFunc func(ctx context.Context, peerCount int, addressNumber uint32) (askedCount, reachedCount int, err error)

// Prober decides when peers probe this node's addresses, and keeps the result. It is safe for concurrent use.
type Prober struct {
	clock    clock.Clock
	askPeers ProbeFunc
	// slot is held during a probe.
	slot      *semaphore.Weighted
	isProbing atomic.Bool

	mutex  sync.Mutex
	result Reachability
	// probedTriggers are the triggers at the start of the last probe.
	triggers, probedTriggers ProbeTriggers
	// changedAt is when the addresses changed. probedAt is the end of their last probe, or 0.
	changedAt, probedAt time.Duration
	// checkedAt is the end of the last spot check.
	checkedAt time.Duration
	// spotCheckCount selects the address that the next spot check also probes alone. slot guards it.
	spotCheckCount int
}

// NewProber returns a Prober that probes with askPeers.
func NewProber(clock clock.Clock, askPeers ProbeFunc) *Prober {
	return &Prober{clock: clock, askPeers: askPeers, slot: semaphore.NewWeighted(1)}
}

// UpdateInputs records the node's published addresses and triggers, and returns what is known about those addresses.
func (p *Prober) UpdateInputs(addresses []string, triggers ProbeTriggers) Reachability {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Equal(addresses, p.result.Addresses) {
		p.result = Reachability{Addresses: addresses}
		p.changedAt = p.clock.Now().Monotonic
		p.probedAt = 0
	}
	p.triggers = triggers
	return p.result
}

// IsProbeDue reports whether the node should call RunDueProbe now.
func (p *Prober) IsProbeDue() bool {
	return !p.isProbing.Load() && (p.needsProbe() || p.needsSpotCheck())
}

func (p *Prober) needsSpotCheck() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.probedAt != 0 && p.clock.Now().Monotonic-max(p.probedAt, p.checkedAt) >= spotCheckInterval
}

func (p *Prober) needsProbe() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, interval := p.clock.Now().Monotonic, idleProbeInterval
	switch {
	case p.probedAt == 0:
		return now-p.changedAt >= firstProbeDelay
	case p.result.FailureCount > 0 && p.result.FailureCount < minProbeFailures:
		interval = minProbeInterval
	case p.result.ReachedCount == 0, p.triggers.TimeoutCount > p.probedTriggers.TimeoutCount,
		p.triggers.NextCeremonyStart.After(p.probedTriggers.NextCeremonyStart), p.probedTriggers.HasInboundLink && !p.triggers.HasInboundLink:
		interval = triggeredProbeInterval
	}
	return now-p.probedAt >= interval
}

// RunDueProbe runs a probe if one is due, and otherwise a spot check. A probe follows unless that reaches this process.
func (p *Prober) RunDueProbe(ctx context.Context) error {
	return p.runExclusively(ctx, func() error {
		if p.needsProbe() {
			return p.runProbe(ctx, false)
		}
		askedCount, reachedCount, err := p.askPeers(ctx, 1, 0)
		p.mutex.Lock()
		p.checkedAt = p.clock.Now().Monotonic
		addresses, hasNewAddresses := p.result.Addresses, p.probedAt == 0
		p.mutex.Unlock()
		if err != nil || hasNewAddresses {
			return err
		}
		if reachedCount > 0 {
			p.spotCheckCount++
			return p.probeAddress(ctx, addresses, p.spotCheckCount%max(1, len(addresses)))
		}
		return p.runProbe(ctx, askedCount > 0)
	})
}

// ProbeAddresses asks peers to connect to this node, unless they have just done so.
func (p *Prober) ProbeAddresses(ctx context.Context) error {
	return p.runExclusively(ctx, func() error { return p.runProbe(ctx, false) })
}

func (p *Prober) runExclusively(ctx context.Context, run func() error) error {
	if err := p.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.slot.Release(1)
	p.isProbing.Store(true)
	defer p.isProbing.Store(false)
	return run()
}

func (p *Prober) runProbe(ctx context.Context, hasSpotCheckFailed bool) error {
	p.mutex.Lock()
	isFresh := p.result.AskedCount > 0 && p.clock.Now().Monotonic-p.probedAt < minProbeInterval
	addresses, triggers := p.result.Addresses, p.triggers
	p.mutex.Unlock()
	if isFresh {
		return nil
	}
	peerCount := probePeerCount
	if hasSpotCheckFailed {
		peerCount = confirmingPeerCount
	}
	askedCount, reachedCount, err := p.askPeers(ctx, peerCount, 0)
	if err != nil {
		return err
	}
	p.recordProbe(addresses, triggers, askedCount, reachedCount, hasSpotCheckFailed)
	for index := 0; index < len(addresses) && reachedCount > 0 && err == nil; index++ {
		err = p.probeAddress(ctx, addresses, index)
	}
	return err
}

// probeAddress tells whether one of several addresses works. Only many peers can fail it, because one may lack its address family or lie.
func (p *Prober) probeAddress(ctx context.Context, addresses []string, index int) error {
	if len(addresses) < 2 {
		return nil
	}
	p.mutex.Lock()
	hasFailed := slices.Contains(p.result.FailedAddresses, addresses[index])
	p.mutex.Unlock()
	askedCount, reachedCount, err := p.askPeers(ctx, 1, uint32(index+1))
	if err == nil && reachedCount == 0 && !hasFailed {
		askedCount, reachedCount, err = p.askPeers(ctx, confirmingPeerCount, uint32(index+1))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case err != nil || !slices.Equal(addresses, p.result.Addresses):
	case reachedCount > 0:
		p.result.FailedAddresses = slices.DeleteFunc(slices.Clone(p.result.FailedAddresses), func(failed string) bool { return failed == addresses[index] })
	case askedCount >= minWitnessCount:
		p.result.FailedAddresses = append(slices.Clone(p.result.FailedAddresses), addresses[index])
	}
	return err
}

func (p *Prober) recordProbe(addresses []string, triggers ProbeTriggers, askedCount, reachedCount int, hasSpotCheckFailed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Equal(addresses, p.result.Addresses) {
		return
	}
	// A path that drops large packets also stalls the links that would carry the answers. Their handshakes succeed, so
	// they are replaced again and again.
	if reachedCount > 0 {
		p.result.FailureCount = 0
	} else if askedCount >= minWitnessCount || p.triggers.NewPeerCount >= minWitnessCount {
		p.result.FailureCount++
		// A spot check or a timeout counts as a failure of its own: it takes up to 45 s, which leaves time for only one probe.
		if askedCount >= minWitnessCount && (hasSpotCheckFailed || triggers.TimeoutCount > p.probedTriggers.TimeoutCount) {
			p.result.FailureCount++
		}
	}
	p.result.AskedCount = askedCount
	p.result.ReachedCount = reachedCount
	p.probedAt = p.clock.Now().Monotonic
	p.probedTriggers = triggers
}
