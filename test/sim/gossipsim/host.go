package gossipsim

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// Traffic counts what one host did. ByteCount covers sent frames with their TLS, TCP and IP headers and their
// acknowledgements, but no handshakes. HeartbeatCount is the part of both frame counts that carried no payload.
type Traffic struct {
	ByteCount, SentFrameCount, ReceivedFrameCount, HeartbeatCount int
	ReceivedRecordCount, ReceivedStampCount, ReceivedRequestCount int
	DialCount, CommitCount                                        int
}

// Host is a machine with one IP and one disk that runs at most one process of one validator.
type Host struct {
	Index, Validator int
	Disk             *sim.Disk[store.Record]
	// Advertise and ClockSkew apply from the next start.
	Advertise gossip.Advertisement
	ClockSkew time.Duration
	// Activity is what the process tells another one with its key.
	Activity standby.Activity
	// Outcomes stands in for the durable store of announcements and certificates.
	Outcomes map[uint64]chain.Outcome
	// IsMember makes the host a member of a committee.
	IsMember bool
	// HasSchedule makes the host derive any epoch whose success certificate it receives.
	HasSchedule bool
	// RedirectProbe, if not nil, modifies each probe that the host runs for a peer.
	RedirectProbe func(*gossip.Probe)
	// IsFirewalled makes the host drop all inbound dials.
	IsFirewalled bool
	// LacksHairpinNAT makes the host's dials of its own IP fail.
	LacksHairpinNAT bool
	// Tamper, if not nil, modifies each message that the host sends, which makes it malicious.
	Tamper  func(*gossip.Message)
	Traffic Traffic

	world          *World
	ip, previousIP netip.Addr
	registry       addresstable.Registry
	process        *process
	publishCount   int
	lastActiveAt   time.Time
	// stoppedRole is that of the last process on this disk, if it had synced all its writes.
	stoppedRole role
	// shownVersions holds, per validator, the highest version that a process on this disk has shown.
	shownVersions map[chain.ValidatorID]uint64
}

func (h *Host) formatAddress(port int) string { return netip.AddrPortFrom(h.ip, uint16(port)).String() }

// ID returns the host's validator.
func (h *Host) ID() chain.ValidatorID { return h.world.IDs[h.Validator] }

// IsRunning reports whether the host has a process, paused or not.
func (h *Host) IsRunning() bool { return h.process != nil }

// IsStandby reports whether the running process is in standby.
func (h *Host) IsStandby() bool { return h.process.Standby() }

// GetRecord returns the record of id that the running process shows, or the zero value.
func (h *Host) GetRecord(id chain.ValidatorID) addresstable.Record {
	record, _ := h.process.Record(id)
	return record
}

// Start starts a process from the disk, unless one is running.
func (h *Host) Start() {
	if !h.IsRunning() {
		h.world.reportViolation(h, startProcess(h))
	}
}

// SetIP changes the IP without telling the process, like a NAT router. The packets of its connections are dropped.
func (h *Host) SetIP(ip netip.Addr) {
	delete(h.world.hostsByIP, h.ip)
	h.ip, h.world.hostsByIP[ip] = ip, h
}

// MoveNewConnections is SetIP for a router that keeps the established connections on the previous IP.
func (h *Host) MoveNewConnections(ip netip.Addr) {
	h.previousIP = h.ip
	h.SetIP(ip)
}

func (h *Host) hasConnectionsOn(ip netip.Addr) bool { return ip == h.ip || ip == h.previousIP }

// Stop ends the process and loses unsynced writes. After a power loss, peers are not told that connections closed.
func (h *Host) Stop(isPowerLoss bool) {
	p := h.process
	if p == nil {
		return
	}
	if !p.Standby() {
		h.lastActiveAt = h.world.Now()
	}
	h.process, h.stoppedRole = nil, roleUndecided
	if !p.queue.HasWork() {
		h.stoppedRole = p.getRole()
	}
	_ = p.queue.Flush(false) // a commit in flight reaches the disk, and fails before its sync
	h.world.Counters["unsynced commit lost"] += h.Disk.Crash()
	for _, e := range slices.Clone(p.endpoints) {
		e.close(!isPowerLoss)
	}
}

// RestoreDisk replaces the disk of a stopped host. A nil snapshot gives an empty disk.
func (h *Host) RestoreDisk(snapshot []store.Record) {
	h.Disk.Restore(snapshot)
	h.shownVersions, h.stoppedRole = nil, roleUndecided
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
	h.callProcess(func(p *process) {
		p.Apply(func(m *gossip.Machine) {
			if err := m.Publish(addresses); !errors.Is(err, standby.ErrStandby) && !errors.Is(err, standby.ErrContested) {
				h.world.reportViolation(h, err)
			}
		})
	})
}

// SetValidators durably replaces the host's registry.
func (h *Host) SetValidators(ids []chain.ValidatorID) {
	h.registry = addresstable.NewRegistry(ids)
	h.callProcess(func(p *process) { p.SetValidators(ids) })
}

// SetBusy tells the process whether it is verifying dealings.
func (h *Host) SetBusy(isBusy bool) {
	h.callProcess(func(p *process) {
		p.isBusy = isBusy
		p.NotifyEpochChange()
	})
}

// StoreOutcome stores the announcement of epoch and, unless outcome is empty or success is held, its certificate.
func (h *Host) StoreOutcome(epoch uint64, outcome chain.Outcome) {
	if held := h.Outcomes[epoch]; held == "" || outcome == chain.OutcomeSuccess {
		h.Outcomes[epoch] = outcome
	}
	h.callProcess((*process).NotifyEpochChange)
}

// Broadcast sends message on all links of the running process, bypassing its state machine.
func (h *Host) Broadcast(message *gossip.Message) {
	for _, e := range h.process.endpoints {
		e.sendUntampered(message)
	}
}

func (h *Host) callProcess(call func(*process)) {
	if p := h.process; p != nil {
		p.handleEvent(func() { call(p) })
	}
}
