//go:build e2e

package tail

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	// earlyFaultTime is how long before the announcement the faults of a ceremony begin, with earlyFaultProbability.
	earlyFaultTime        = 200 * time.Millisecond
	earlyFaultProbability = 0.2
)

// faultKind says what happens to a member. A killed one restarts, with isMoved on another address.
type faultKind struct{ isKilled, isPaused, isCutOff, isMoved bool }

var faultKinds = map[string]faultKind{
	"kill":    {isKilled: true},
	"pause":   {isPaused: true},
	"cut_off": {isCutOff: true},
	"move":    {isKilled: true, isMoved: true},
	// The old address drops all packets, so that peers get no RST.
	"move_silently": {isKilled: true, isMoved: true, isCutOff: true},
}

var faultKindNames = slices.Sorted(maps.Keys(faultKinds))

type fault struct {
	faultKind
	name string
	node manifest.Node
	// offset counts from ceremony_start.
	offset, duration time.Duration
}

func (f fault) String() string {
	return fmt.Sprintf("%s of %s at %.2f s for %.2f s", f.name, f.node.Name, f.offset.Seconds(), f.duration.Seconds())
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// drawFaults selects 1 to f members. kindName is a key of faultKinds, "mixed" or "none".
func drawFaults(random *rand.Rand, kindName string, members []manifest.Node, leadTime time.Duration) (faults []fault) {
	if kindName == "none" {
		return nil
	}
	isEarly := random.Float64() < earlyFaultProbability
	longest := float64(*minDurationFlag) * math.Pow(float64(*maxDurationFlag)/float64(*minDurationFlag), random.Float64())
	for _, index := range random.Perm(len(members))[:1+random.IntN((len(members)-1)/3)] {
		drawn := fault{
			name: kindName, node: members[index], duration: time.Duration(longest * (0.6 + 0.4*random.Float64())),
			offset: time.Duration(float64(*faultWindowFlag) * (1.3*random.Float64() - 0.3)),
		}
		if kindName == "mixed" {
			drawn.name = drawElement(random, faultKindNames)
		}
		if isEarly {
			drawn.offset = -leadTime - earlyFaultTime
		}
		drawn.faultKind = faultKinds[drawn.name]
		faults = append(faults, drawn)
	}
	return faults
}

// packetFilter drops the packets of a set of addresses, except the observer's. All networks share it.
type packetFilter struct {
	mutex     sync.Mutex
	isDropped map[netip.Addr]bool
}

func newPacketFilter() *packetFilter { return &packetFilter{isDropped: map[netip.Addr]bool{}} }

func (f *packetFilter) setDropped(ctx context.Context, address string, isDropped bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isDropped[netip.MustParseAddrPort(address).Addr()] = isDropped
	rules := []string{"ip saddr 127.0.0.1 accept", "ip daddr 127.0.0.1 accept"}
	for ip, isDropped := range f.isDropped {
		if isDropped {
			rules = append(rules, fmt.Sprintf("ip saddr %s drop", ip), fmt.Sprintf("ip daddr %s drop", ip))
		}
	}
	return namespace.Root.SetInputRules(ctx, rules...)
}

// injector, unlike the network's own, runs the faults of different nodes concurrently.
type injector struct {
	network *localnet.Network
	filter  *packetFilter
}

// runFault ends the fault early when measured is closed, because the rest of it cannot change the result.
func (i injector) runFault(ctx context.Context, f fault, ceremonyStart time.Time, measured <-chan struct{}) error {
	if err := observer.Sleep(ctx, time.Until(ceremonyStart.Add(f.offset))); err != nil {
		return err
	}
	for kind, isInjected := range map[history.FaultKind]bool{history.FaultDown: f.isKilled, history.FaultPaused: f.isPaused, history.FaultCutOff: f.isCutOff} {
		if isInjected {
			i.network.Recorder.BeginFault(kind, []chain.ValidatorID{f.node.ID()})
			defer i.network.Recorder.EndFault(kind, []chain.ValidatorID{f.node.ID()})
		}
	}
	f.node = i.network.LocateNode(f.node)
	if err := i.beginFault(ctx, f); err != nil {
		return err
	}
	select {
	case <-time.After(f.duration):
	case <-measured:
	}
	return i.endFault(ctx, f)
}

func (i injector) beginFault(ctx context.Context, f fault) (err error) {
	if f.isCutOff {
		err = i.filter.setDropped(ctx, f.node.PeerAddress, true)
	}
	if f.isPaused {
		i.network.Launcher.Pause(f.node)
	}
	if f.isKilled {
		i.network.Launcher.Kill(f.node)
	}
	return err
}

func (i injector) endFault(ctx context.Context, f fault) error {
	i.network.Launcher.Resume(f.node)
	if f.isMoved {
		i.network.MoveNode(f.node)
	}
	// An address that a node left silently stays dropped until the node returns to it.
	current := i.network.LocateNode(f.node)
	if f.isCutOff || f.isMoved {
		if err := i.filter.setDropped(ctx, current.PeerAddress, false); err != nil {
			return err
		}
	}
	if err := i.network.Launcher.Start(current); err != nil {
		return err
	}
	return i.network.WaitUntil(ctx, time.Now().Add(localnet.Timeout), func() error {
		_, err := i.network.Connect(current).GetAddresses(ctx)
		return err
	})
}
