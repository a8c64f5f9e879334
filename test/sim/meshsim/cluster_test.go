package meshsim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const pollInterval = 100 * time.Millisecond

// validator is an identity. Its record always names the host of its current process.
type validator struct {
	id      chain.ValidatorID
	process *process
	// version counts the changes of its address.
	version       int
	isDialOutOnly bool
}

// addressRecord is one process's knowledge of a validator's address.
type addressRecord struct{ host, version int }

type cluster struct {
	*sim.Scheduler
	network  *sim.Network
	counters sim.Counters

	validators    []*validator
	committees    [][]*validator // active and announced
	processByHost []*process     // the last process started on each host
	processCount  uint64

	maxGossipDelay time.Duration
	// maxAnnouncementDelay models late announcements, and clock skew and steps at the epoch change. The Machine's own
	// timers use a monotonic clock.
	maxAnnouncementDelay time.Duration
	// lossRate is the probability that a segment needs a retransmission.
	lossRate float64
	// handshakeStepCost is the CPU time of each of a handshake's three steps, on the fastest host. Others need up to four times as much.
	handshakeStepCost time.Duration

	violation error
}

func newCluster(seed uint64, validatorCount int, counters sim.Counters) *cluster {
	c := &cluster{Scheduler: sim.NewScheduler(seed), counters: counters}
	c.network = sim.NewNetwork(c.Scheduler, sim.Conditions{})
	for range validatorCount {
		v := &validator{}
		binary.BigEndian.PutUint64(v.id[:], c.Rand.Uint64())
		v.process = c.startProcess(v, c.addHost())
		c.validators = append(c.validators, v)
	}
	for _, v := range c.validators {
		for _, other := range c.validators {
			v.process.records[other.id] = addressRecord{host: other.process.host}
		}
	}
	return c
}

func (c *cluster) reportViolation(format string, subject *process, peer chain.ValidatorID) {
	if c.violation == nil {
		c.violation = fmt.Errorf("at %s: host %d "+format, c.Elapsed(), subject.host, peer.Short())
	}
}

func (c *cluster) addHost() int {
	c.processByHost = append(c.processByHost, nil)
	return len(c.processByHost) - 1
}

// restartValidator starts a new current process with the given address records. The previous one may still run.
func (c *cluster) restartValidator(v *validator, host int, records map[chain.ValidatorID]addressRecord) {
	if host != v.process.host {
		v.version++
	}
	v.process = c.startProcess(v, host)
	v.process.records = records
	c.deliverAnnouncement(v.process)
	for _, other := range c.validators {
		c.deliverRecord(v.process, other)
		c.deliverRecord(other.process, v)
	}
}

func (c *cluster) deliverRecord(receiver *process, owner *validator) {
	record := addressRecord{host: owner.process.host, version: owner.version}
	receiver.scheduleTask(c.DrawDuration(0, c.maxGossipDelay), func() {
		if known, ok := receiver.records[owner.id]; !ok || known.version < record.version {
			receiver.records[owner.id] = record
			receiver.applyOutput(receiver.machine.HandleAddressChange(c.Elapsed(), owner.id))
		}
	})
}

func (c *cluster) setCommittees(committees ...[]*validator) {
	c.committees = committees
	for _, v := range c.validators {
		c.deliverAnnouncement(v.process)
	}
}

func (c *cluster) deliverAnnouncement(receiver *process) {
	receiver.scheduleTask(c.DrawDuration(0, c.maxAnnouncementDelay), func() {
		if receiver == receiver.validator.process {
			receiver.setPeers(c.listExpectedPeers(receiver.validator))
		}
	})
}

func (c *cluster) listExpectedPeers(v *validator) (peers []*validator) {
	for _, committee := range c.committees {
		if slices.Contains(committee, v) {
			peers = append(peers, committee...)
		}
	}
	return peers
}

func (c *cluster) canExchange(a, b int) bool {
	return c.network.CanReach(a, b) && c.network.CanReach(b, a)
}

func (c *cluster) areMutuallyReachable(a, b *validator) bool {
	return a != b && a.process.isRunning && b.process.isRunning && (!a.isDialOutOnly || !b.isDialOutOnly) &&
		c.canExchange(a.process.host, b.process.host)
}

// checkMesh returns nil if every mutually reachable pair of members shares a connection that has been active at both
// ends since stableSince, and no other socket is open.
func (c *cluster) checkMesh(stableSince time.Time) error {
	for _, p := range c.processByHost {
		if !p.isRunning {
			continue
		}
		expectedSockets := map[*socket]bool{}
		for _, peer := range c.listExpectedPeers(p.validator) {
			if p != p.validator.process || !c.areMutuallyReachable(p.validator, peer) {
				continue
			}
			local := p.activeSockets[peer.id]
			if local == nil || local.remote != peer.process.activeSockets[p.validator.id] {
				return fmt.Errorf("hosts %d and %d share no connection", p.host, peer.process.host)
			}
			if local.reportedAt.After(stableSince) {
				return fmt.Errorf("hosts %d and %d reconnected without a fault", p.host, peer.process.host)
			}
			expectedSockets[local] = true
		}
		if len(p.sockets) != len(expectedSockets) {
			return fmt.Errorf("host %d has %d connections, expected %d", p.host, len(p.sockets), len(expectedSockets))
		}
	}
	return nil
}

// waitForMesh returns the time until checkMesh first succeeds.
func (c *cluster) waitForMesh(timeout time.Duration) (time.Duration, error) {
	for elapsed := pollInterval; ; elapsed += pollInterval {
		c.RunFor(pollInterval)
		if c.violation != nil {
			return 0, c.violation
		}
		err := c.checkMesh(c.Now())
		if err == nil {
			return elapsed, nil
		}
		if elapsed >= timeout {
			return 0, fmt.Errorf("after %s: %w", timeout, err)
		}
	}
}
