package attestationsim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// chainEpoch is the truth about one epoch.
type chainEpoch struct {
	announcement *chain.Announcement
	ceremonyID   chain.Hash
	groupKey     chain.Point
	members      []*node
	positions    map[*node]int

	hasKey, isIncluded, isReleased, isCancelled bool
	messages                                    []attestation.Claim
}

func (e *chainEpoch) getNumber() uint64 { return e.announcement.Epoch }

// world is the chain, the validators and their connections.
type world struct {
	*sim.Scheduler
	network  *sim.Network
	counters sim.Counters
	nodes    []*node
	byID     map[chain.ValidatorID]*node
	epochs   []*chainEpoch
	// maxChainLag bounds the time until a running node has learned a change of the chain.
	maxChainLag time.Duration
	lastLinkID  gossip.LinkID
	violation   error
}

// newWorld links each node to its successor and to two random nodes, and to its parent in a tree with four children each.
func newWorld(seed uint64, counters sim.Counters, nodeCount int) *world {
	w := &world{Scheduler: sim.NewScheduler(seed), counters: counters, byID: map[chain.ValidatorID]*node{}, maxChainLag: 20 * time.Millisecond}
	w.network = sim.NewNetwork(w.Scheduler, sim.Conditions{MinDelay: time.Millisecond, MaxDelay: 5 * time.Millisecond, ExtraDelay: sim.GetRegionDelay})
	for index := range nodeCount {
		n := newNode(w, index, nodeCount)
		w.nodes = append(w.nodes, n)
		w.byID[n.id] = n
	}
	for index, n := range w.nodes {
		n.addNeighbour(w.nodes[(index-1)/4], true)
		for _, other := range []int{(index + 1) % nodeCount, w.Rand.IntN(nodeCount), w.Rand.IntN(nodeCount)} {
			n.addNeighbour(w.nodes[other], false)
		}
	}
	for _, n := range w.nodes {
		n.start()
	}
	return w
}

func (w *world) reportViolation(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %s: %s", w.Elapsed(), fmt.Sprintf(format, arguments...))
	}
}

// runUntil returns the first violation, or the last error of check if timeout passes. It calls check 1,000 times at most.
func (w *world) runUntil(timeout time.Duration, check func() error) error {
	for end := w.Elapsed() + timeout; w.violation == nil; w.RunFor(timeout / 1000) {
		if err := check(); err == nil || w.Elapsed() >= end {
			return err
		}
	}
	return w.violation
}

func (w *world) findEpoch(number uint64) *chainEpoch {
	if number < 1 || number > uint64(len(w.epochs)) {
		return nil
	}
	return w.epochs[number-1]
}

// changeChain lets each node learn the change after its own lag.
func (w *world) changeChain(change func()) {
	change()
	for _, n := range w.nodes {
		w.After(w.DrawDuration(0, w.maxChainLag), n.readChain)
	}
}

// announceEpoch draws weights of up to maxWeight. A clock-paced epoch starts after startDelay.
func (w *world) announceEpoch(members []*node, maxWeight int, period chain.BeaconPeriod, startDelay time.Duration) *chainEpoch {
	number := uint64(len(w.epochs) + 1)
	e := &chainEpoch{members: members, positions: map[*node]int{}, ceremonyID: sha256.Sum256(binary.BigEndian.AppendUint64(nil, number))}
	copy(e.groupKey[:], e.ceremonyID[1:])
	e.announcement = &chain.Announcement{Epoch: number, ProtocolVersion: chain.ProtocolVersion3, BeaconPeriod: period, EpochStart: w.Now().Add(startDelay)}
	totalWeight, maliciousWeight := 0, 0
	for index, n := range members {
		weight := 1 + w.Rand.IntN(1+w.Rand.IntN(maxWeight))
		if n.strategy != nil {
			weight = 1
			maliciousWeight++
		}
		e.positions[n] = index + 1
		e.announcement.Members = append(e.announcement.Members, chain.Validator{ID: n.id})
		e.announcement.Weights = append(e.announcement.Weights, weight)
		totalWeight += weight
	}
	// The first malicious member takes all the weight that may be faulty.
	if index := slices.IndexFunc(members, func(n *node) bool { return n.strategy != nil }); index >= 0 {
		added := (totalWeight-maliciousWeight-1)/2 - maliciousWeight
		if added < 0 {
			panic("the committee has more than f malicious members")
		}
		e.announcement.Weights[index] += added
		totalWeight += added
	}
	e.announcement.Threshold = totalWeight - 2*((totalWeight-1)/3)
	w.changeChain(func() { w.epochs = append(w.epochs, e) })
	return e
}

// prepareEpoch returns a chain-paced epoch that every running node has the key of.
func (w *world) prepareEpoch(members []*node, maxWeight int) *chainEpoch {
	return w.adoptEpoch(w.announceEpoch(members, maxWeight, chain.ChainPaced, 0))
}

func (w *world) adoptEpoch(e *chainEpoch) *chainEpoch {
	w.changeChain(func() { e.hasKey, e.isIncluded = true, true })
	w.RunFor(w.maxChainLag + time.Second)
	return e
}

func (w *world) startEpoch(e *chainEpoch) *chainEpoch {
	w.changeChain(func() { e.isReleased = true })
	return e
}

func (w *world) releaseMessages(e *chainEpoch, indexes ...uint64) {
	w.changeChain(func() {
		for _, index := range indexes {
			e.messages = append(e.messages, attestation.NewMessageClaim(e.getNumber(), index, sha256.Sum256(fmt.Append(nil, e.getNumber(), index))))
		}
	})
}

// hasStarted reports whether the chain has adopted the epoch, and its first round is due.
func (w *world) hasStarted(e *chainEpoch) bool {
	if e.announcement.IsChainPaced() {
		return e.isReleased
	}
	return e.isIncluded && !w.Now().Before(e.announcement.EpochStart)
}

// partition closes the connections between the sides. Without sides it heals.
func (w *world) partition(sides ...[]int) {
	w.network.Partition(sides...)
	for _, n := range w.nodes {
		n.updateConnections()
	}
}

// updateLink opens or closes the gossip link between two neighbours.
func (w *world) updateLink(a, b *node, isTree bool) {
	index := slices.IndexFunc(a.links, func(link beacon.Link) bool { return link.Peer == b.id })
	if w.canConnect(a, b) == (index >= 0) {
		return
	}
	w.lastLinkID++
	for _, ends := range [][2]*node{{a, b}, {b, a}} {
		own, link := ends[0], beacon.Link{ID: w.lastLinkID, Peer: ends[1].id, IsTree: isTree}
		if index >= 0 {
			own.links = slices.DeleteFunc(own.links, func(other beacon.Link) bool { return other.Peer == link.Peer })
		} else {
			own.links = append(own.links, link)
		}
	}
	if index < 0 {
		a.process.handleConnected(attestation.Route{Peer: b.id, LinkID: w.lastLinkID})
		b.process.handleConnected(attestation.Route{Peer: a.id, LinkID: w.lastLinkID})
	}
}

func (w *world) canConnect(a, b *node) bool {
	return a != b && a.process != nil && b.process != nil && w.network.CanReach(a.index, b.index)
}

// needsMesh holds while both ends expect each other, or one has a lease.
func (w *world) needsMesh(a, b *node) bool {
	if !w.canConnect(a, b) {
		return false
	}
	isLeased := max(a.process.leases[b.index], b.process.leases[a.index]) > w.Elapsed()
	return isLeased || (a.process.isExpected[b.index] && b.process.isExpected[a.index])
}

// updateMesh closes a connection at once, and opens one after the two round trips of a handshake.
func (w *world) updateMesh(a, b *node) {
	switch isNeeded := w.needsMesh(a, b); {
	case isNeeded && !a.isConnected[b.index]:
		w.After(4*w.network.DrawDelay(a.index, b.index), func() {
			if w.needsMesh(a, b) && !a.isConnected[b.index] {
				a.isConnected[b.index], b.isConnected[a.index] = true, true
				a.process.handleConnected(attestation.Route{Peer: b.id, IsMesh: true})
				b.process.handleConnected(attestation.Route{Peer: a.id, IsMesh: true})
			}
		})
	case !isNeeded && a.isConnected[b.index]:
		a.isConnected[b.index], b.isConnected[a.index] = false, false
		for _, ends := range [][2]*node{{a, b}, {b, a}} {
			if ends[0].process != nil {
				ends[0].process.machine.HandleMeshDisconnected(ends[1].id)
			}
		}
	}
}
