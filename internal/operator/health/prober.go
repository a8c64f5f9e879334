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
const (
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

// Prober decides when peers probe this node's addresses, and keeps the result. It is safe for concurrent use.
type Prober struct {
	clock    clock.Clock
	askPeers func(context.Context) (askedCount, reachedCount int, err error)
	// slot is held during a probe.
	slot      *semaphore.Weighted
	isProbing atomic.Bool

	mutex  sync.Mutex
	result Reachability
	// probedTriggers are the triggers at the start of the last probe.
	triggers, probedTriggers ProbeTriggers
	// changedAt is when the addresses changed. probedAt is the end of their last probe, or 0.
	changedAt, probedAt time.Duration
}

// NewProber returns a Prober that probes with askPeers.
func NewProber(clock clock.Clock, askPeers func(context.Context) (askedCount, reachedCount int, err error)) *Prober {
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

// IsProbeDue reports whether the node should call ProbeAddresses now.
func (p *Prober) IsProbeDue() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, interval := p.clock.Now().Monotonic, idleProbeInterval
	switch {
	case p.isProbing.Load():
		return false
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

// ProbeAddresses asks peers to connect to this node, unless they have just done so.
func (p *Prober) ProbeAddresses(ctx context.Context) error {
	if err := p.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.slot.Release(1)
	p.isProbing.Store(true)
	defer p.isProbing.Store(false)
	p.mutex.Lock()
	isFresh := p.result.AskedCount > 0 && p.clock.Now().Monotonic-p.probedAt < minProbeInterval
	addresses, triggers := p.result.Addresses, p.triggers
	p.mutex.Unlock()
	if isFresh {
		return nil
	}
	askedCount, reachedCount, err := p.askPeers(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil || !slices.Equal(addresses, p.result.Addresses) {
		return err
	}
	// A path that drops large packets also stalls the links that would carry the answers. Their handshakes succeed, so
	// they are replaced again and again.
	if reachedCount > 0 {
		p.result.FailureCount = 0
	} else if askedCount >= minWitnessCount || p.triggers.NewPeerCount >= minWitnessCount {
		p.result.FailureCount++
		// Timeouts count as a failure of their own: an idle connection needs 45 s for one, which leaves time for only one probe.
		if askedCount >= minWitnessCount && triggers.TimeoutCount > p.probedTriggers.TimeoutCount {
			p.result.FailureCount++
		}
	}
	p.result.AskedCount = askedCount
	p.result.ReachedCount = reachedCount
	p.probedAt = p.clock.Now().Monotonic
	p.probedTriggers = triggers
	return nil
}
