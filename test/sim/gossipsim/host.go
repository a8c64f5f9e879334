package gossipsim

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// DiskRecord is one part of a gossip.Commit; exactly one field is set.
type DiskRecord struct {
	Entry *addresstable.Entry
	Own   *gossip.OwnState
}

// Traffic counts what one host did. ByteCount covers sent frames with their TLS, TCP and IP headers and their
// acknowledgements, but no handshakes.
type Traffic struct{ ByteCount, SentFrameCount, ReceivedFrameCount, ReceivedRecordCount, DialCount, CommitCount int }

// Host is a machine with one IP and one disk that runs at most one process of one validator.
type Host struct {
	Index, Validator int
	Disk             *sim.Disk[DiskRecord]
	// ClockSkew applies from the next start.
	ClockSkew time.Duration
	// Outcomes stands in for the durable store of announcements and certificates.
	Outcomes map[uint64]chain.Outcome
	// IsFirewalled makes the host drop all inbound dials.
	IsFirewalled bool
	// Tamper, if not nil, modifies each message that the host sends, which makes it malicious.
	Tamper  func(*gossip.Message)
	Traffic Traffic

	world        *World
	ip           netip.Addr
	registry     addresstable.Registry
	process      *process
	publishCount int
	stoppedAt    time.Time
	// shownVersions holds, per validator, the highest version that a process on this disk has shown.
	shownVersions map[chain.ValidatorID]uint64
}

func (h *Host) formatAddress(port int) string { return netip.AddrPortFrom(h.ip, uint16(port)).String() }

// ID returns the host's validator.
func (h *Host) ID() chain.ValidatorID { return h.world.IDs[h.Validator] }

// IsRunning reports whether the host has a process, paused or not.
func (h *Host) IsRunning() bool { return h.process != nil }

// Machine returns the state machine of the running process.
func (h *Host) Machine() *gossip.Machine { return h.process.machine }

// Start starts a process from the disk, unless one is running.
func (h *Host) Start() {
	if h.IsRunning() {
		return
	}
	w := h.world
	p := &process{host: h, startedAt: w.Now(), clock: sim.NewClock(w.Scheduler, h.ClockSkew)}
	binary.BigEndian.PutUint64(p.nonce[:], w.Rand.Uint64())
	config := gossip.MachineConfig{
		Key: w.keys[h.Validator], Nonce: p.nonce, Rules: rules, Seeds: w.seeds, Advertise: []string{h.formatAddress(listenPort)},
		Registry: h.registry, Random: rand.New(rand.NewPCG(w.Rand.Uint64(), 0)), Verify: p.verifyRecord,
	}
	for _, record := range h.Disk.Snapshot() {
		if record.Own != nil {
			config.StoredOwn = *record.Own
		} else {
			config.Stored = append(config.Stored, record.Entry)
		}
	}
	machine, err := gossip.NewMachine(p.clock.Now(), config)
	if err != nil {
		w.reportViolation(h, err)
		return
	}
	h.process, p.machine = p, machine
	if w.config.IsChecked {
		p.checker = newChecker(p, config.Stored)
	}
	p.handleEvent(machine.HandleTimer)
	h.notifyOutcomes()
}

// Stop ends the process and loses unsynced writes. After a power loss, peers are not told that connections closed.
func (h *Host) Stop(isPowerLoss bool) {
	p := h.process
	if p == nil {
		return
	}
	h.process, h.stoppedAt = nil, h.world.Now()
	h.world.Counters["unsynced commit lost"] += h.Disk.Crash()
	for _, e := range slices.Clone(p.endpoints) {
		e.close(!isPowerLoss)
	}
}

// RestoreDisk replaces the disk of a stopped host. A nil snapshot gives an empty disk.
func (h *Host) RestoreDisk(snapshot []DiskRecord) {
	h.Disk.Restore(snapshot)
	h.shownVersions = nil
}

// Pause freezes the process for duration. Its kernel still accepts data.
func (h *Host) Pause(duration time.Duration) {
	if p := h.process; p != nil && !p.isPaused {
		p.isPaused = true
		h.world.After(duration, p.resume)
	}
}

// ChangeAddress publishes a new port of the host's IP.
func (h *Host) ChangeAddress() {
	h.publishCount++
	addresses := []string{h.formatAddress(listenPort + 1 + h.publishCount%50000)}
	h.callMachine(func(m *gossip.Machine, now time.Time) gossip.Output {
		_, output, err := m.Publish(now, addresses)
		if !errors.Is(err, gossip.ErrStandby) {
			h.world.reportViolation(h, err)
		}
		return output
	})
}

// SetValidators durably replaces the host's registry.
func (h *Host) SetValidators(ids []chain.ValidatorID) {
	h.registry = addresstable.NewRegistry(ids)
	h.callMachine(func(m *gossip.Machine, now time.Time) gossip.Output { return m.SetRegistry(now, h.registry) })
}

// SetBusy tells the process whether it is verifying dealings.
func (h *Host) SetBusy(isBusy bool) {
	h.callMachine(func(m *gossip.Machine, now time.Time) gossip.Output { return m.SetBusy(now, isBusy) })
}

// StoreOutcome stores the announcement of epoch and, unless outcome is empty or success is held, its certificate.
func (h *Host) StoreOutcome(epoch uint64, outcome chain.Outcome) {
	if held := h.Outcomes[epoch]; held == "" || outcome == chain.OutcomeSuccess {
		h.Outcomes[epoch] = outcome
	}
	h.notifyOutcomes()
}

func (h *Host) notifyOutcomes() {
	h.callMachine(func(m *gossip.Machine, now time.Time) gossip.Output { return m.SetOutcomes(now, h.Outcomes) })
}

// Broadcast sends message on all links of the running process, bypassing its state machine.
func (h *Host) Broadcast(message *gossip.Message) {
	for _, e := range h.process.endpoints {
		e.sendMessage(message)
	}
}

func (h *Host) callMachine(call func(*gossip.Machine, time.Time) gossip.Output) {
	if p := h.process; p != nil {
		p.handleEvent(func(now time.Time) gossip.Output { return call(p.machine, now) })
	}
}
