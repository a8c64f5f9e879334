// Package attestation is the state machine that signs handovers and released messages, and spreads them to all validators. An
// attestation is a committee's group signature of either.
//
// A claim becomes due on a node when its plan says that an epoch has replaced another, or when its chain node releases a message.
// As for a round, each member then sends its partial signature to a few collectors, which aggregate it and push the result.
// Unlike rounds, claims have content and sparse numbers, so nodes compare lists of keys and not marks.
//
// Invariants:
//   - This node signs only a claim that is due here. No frame makes one due. It signs a message only once the release is on its
//     disk, and one message per index.
//   - An attestation is output once, after its verification under a key from a certificate or from an earlier handover.
//   - The jobs take a bounded part of one core, and the retries a bounded number of frames per second.
//   - Each peer occupies bounded memory, and causes at most one failed verification per epoch.
package attestation

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/verifier"
)

// Route identifies the mesh connection or one gossip link to a peer.
type Route = beacon.Route

// Config holds the inputs of a Machine.
type Config struct {
	Self chain.ValidatorID
	Rand *rand.Rand
	// ListLinks must not block.
	ListLinks func() []beacon.Link
	// LookUpEpoch returns zero values for an unknown epoch. Only jobs call it, so it may read the disk.
	LookUpEpoch func(number uint64) (Identity, handover.Epoch)
	// VerifyHandover is [verifier.Handover.Verify] outside the simulator.
	VerifyHandover func(verifier.Handover, chain.Point) error
}

// Envelope is a frame and its recipients.
type Envelope struct {
	Routes []Route
	Frame  Frame
}

// StoredReply is a frame whose attestations the caller reads from its storage.
type StoredReply struct {
	Route        Route
	Keys         []Key
	IsSweepReply bool
}

// Violation names the sender of an invalid signature.
type Violation struct {
	Key
	Peer chain.ValidatorID
}

// Output lists the effects of one event. No frame waits for a sync.
type Output struct {
	// Records are releases and new attestations. The caller stores them in order, serves them once they are synced, and then calls
	// HandleSynced.
	Records       []Attestation
	Envelopes     []Envelope
	StoredReplies []StoredReply
	// Dials are collectors to which connections are needed for [beacon.LeaseDuration].
	Dials []chain.ValidatorID
	// HasHoldChanged means that the result of ListHeldPeers has changed.
	HasHoldChanged bool
	// ShareRequests are the epochs whose share this member lacks, and needs.
	ShareRequests []uint64
	Charges       []beacon.Charge
	Violations    []Violation
	// WakeAt is when to call HandleTimer. It replaces the previous value.
	WakeAt timing.Deadline
}

// environment is what the parts of a Machine share: the time of the current event, the connections and the effects.
type environment struct {
	Config
	now       timing.Instant
	meshPeers map[chain.ValidatorID]bool
	output    Output
}

func (e *environment) takeOutput() Output {
	output := e.output
	e.output = Output{WakeAt: output.WakeAt}
	return output
}

func (e *environment) sendFrame(routes []Route, frame Frame) {
	if len(routes) > 0 {
		e.output.Envelopes = append(e.output.Envelopes, Envelope{routes, frame})
	}
}

func (e *environment) chargePeer(peer chain.ValidatorID, cost time.Duration) {
	e.output.Charges = append(e.output.Charges, beacon.Charge{Peer: peer, Cost: cost})
}

func (e *environment) drawLinks(count int) (routes []Route) {
	links := e.ListLinks()
	for _, index := range e.Rand.Perm(len(links))[:min(count, len(links))] {
		routes = append(routes, links[index].GetRoute())
	}
	return routes
}

func (e *environment) listConnectedMembers(epoch *epochState) (routes []Route) {
	// Each collector begins at another member.
	members := epoch.Announcement.Members
	for offset := range members {
		if id := members[(epoch.position+offset)%len(members)].ID; e.meshPeers[id] {
			routes = append(routes, Route{Peer: id, IsMesh: true})
		}
	}
	return routes
}

// spreadAttestation sends a message on the push tree, and a handover, which is rare, on all links.
func (e *environment) spreadAttestation(added Attestation, members []Route, source chain.ValidatorID) {
	var routes []Route
	for _, link := range e.ListLinks() {
		hasCopy := link.Peer == source || slices.Contains(members, Route{Peer: link.Peer, IsMesh: true})
		if (link.IsTree || added.Kind == KindHandover) && !hasCopy {
			routes = append(routes, link.GetRoute())
		}
	}
	e.sendFrame(append(routes, members...), Frame{Attestations: []Attestation{added}})
}

// exclusion names a peer whose signatures under an epoch's key are ignored.
type exclusion struct {
	peer  chain.ValidatorID
	epoch uint64
}

// The indexes of Machine.candidates.
const (
	queueCurrent = iota
	// queueHistory holds the handovers whose previous epoch is not in the plan. Their key may be unknown, which costs the sender little.
	queueHistory
)

// Machine is the attestation state of one node. It is not safe for concurrent use.
type Machine struct {
	environment
	// epochs ascend by start. heldEpochs are those whose committees stay connected.
	epochs, heldEpochs []*epochState
	excluded           map[exclusion]bool
	archive            archive
	pending            pendingTable
	candidates         [2]candidateQueue
	sender             sender
	synchronizer       synchronizer
	cpu                rateLimiter
	jobTurn            int
	nextStartAt        timing.Deadline
}

// NewMachine returns a Machine without epochs and records.
func NewMachine(config Config) *Machine {
	m := &Machine{
		environment: environment{Config: config, meshPeers: map[chain.ValidatorID]bool{}},
		excluded:    map[exclusion]bool{},
		archive:     archive{provenKeys: map[uint64]chain.Point{}},
		pending:     pendingTable{early: map[chain.ValidatorID][]earlyPartial{}},
	}
	m.sender = sender{environment: &m.environment}
	m.synchronizer = synchronizer{environment: &m.environment, archive: &m.archive}
	return m
}

// RestoreRecord takes one stored record, before the first event.
func (m *Machine) RestoreRecord(now timing.Instant, record Attestation) {
	if record.IsSigned() {
		m.archive.addAttestation(record)
	} else {
		m.pending.openClaim(record.Claim, nil, now.Monotonic)
	}
}

func (m *Machine) findEpoch(number uint64) *epochState {
	if index := slices.IndexFunc(m.epochs, func(e *epochState) bool { return e.Number == number }); index >= 0 {
		return m.epochs[index]
	}
	return nil
}

// SetEpochs replaces the epochs, which ascend by start.
func (m *Machine) SetEpochs(now timing.Instant, epochs []Epoch) Output {
	m.now = now
	states, hasNewKey := make([]*epochState, len(epochs)), false
	for index, epoch := range epochs {
		if states[index] = m.findEpoch(epoch.Number); states[index] == nil {
			states[index] = &epochState{committee: committee.FromAnnouncement(epoch.Announcement), position: epoch.Announcement.Position(m.Self)}
			hasNewKey = true
		}
		states[index].Epoch = epoch
	}
	m.epochs = states
	maps.DeleteFunc(m.excluded, func(key exclusion, _ bool) bool { return m.findEpoch(key.epoch) == nil })
	for index, p := range m.pending.entries {
		if e := m.findEpoch(p.GetSigningEpoch()); e != p.epoch {
			m.pending.entries[index] = &pending{Claim: p.Claim, epoch: e, openedAt: p.openedAt, isUnsynced: p.isUnsynced, partials: map[int][]byte{}}
		}
	}
	m.synchronizer.setEpochs(states, hasNewKey)
	m.updateHandovers()
	return m.HandleTimer(now)
}

func (m *Machine) getSuccession() succession { return succession{m.epochs, m.now.Wall, &m.archive} }

// updateHandovers makes the pending handovers equal to the due ones that this node lacks.
func (m *Machine) updateHandovers() {
	due := m.getSuccession().listDueHandovers()
	m.pending.entries = slices.DeleteFunc(m.pending.entries, func(p *pending) bool { return p.Kind == KindHandover && !slices.Contains(due, p.Claim) })
	// The plan does not change at the start of an epoch that a chain-paced one has already superseded.
	m.nextStartAt.Stop()
	for _, e := range m.epochs {
		if delay := e.Start.Sub(m.now.Wall); delay > 0 && !e.IsChainPaced() {
			m.nextStartAt.ArmBy(m.now.Monotonic + min(delay, time.Hour))
		}
	}
	for _, claim := range due {
		if !m.archive.containsKey(claim.Key) && m.pending.findPending(claim.Key) == nil {
			m.pending.openClaim(claim, m.findEpoch(claim.Index), m.now.Monotonic)
		}
	}
}

// Admission is the result of a release.
type Admission uint8

const (
	// AdmissionRecorded means that the index has a record, perhaps an earlier one with another message. The caller reads it after
	// the next sync.
	AdmissionRecorded Admission = iota
	// AdmissionBacklogged means that MaxUnsignedMessages are pending.
	AdmissionBacklogged
	// AdmissionFull means that the epoch has MaxEpochMessages.
	AdmissionFull
)

// ReleaseMessage makes claim due, unless its index has a message already. The Machine need not have the epoch yet.
func (m *Machine) ReleaseMessage(now timing.Instant, claim Claim) (Output, Admission) {
	m.now = now
	keys := newRange(KindMessage, claim.Epoch, claim.Epoch)
	switch unsignedCount := len(m.pending.listEntries(keys)); {
	case m.archive.containsKey(claim.Key) || m.pending.findPending(claim.Key) != nil:
	case unsignedCount+len(m.archive.listKeys(keys)) >= MaxEpochMessages:
		return m.takeOutput(), AdmissionFull
	case unsignedCount >= MaxUnsignedMessages:
		return m.takeOutput(), AdmissionBacklogged
	default:
		m.pending.openClaim(claim, m.findEpoch(claim.Epoch), now.Monotonic).isUnsynced = true
		m.output.Records = append(m.output.Records, Attestation{Claim: claim})
	}
	return m.takeOutput(), AdmissionRecorded
}

// HandleSynced reports that the records of an earlier Output are on the disk.
func (m *Machine) HandleSynced(now timing.Instant, records []Attestation) Output {
	for _, record := range records {
		if p := m.pending.findPending(record.Key); p != nil && p.Claim == record.Claim {
			p.isUnsynced = false
			// That timer starts the retries of a node that does not sign, for all releases until then.
			m.output.WakeAt.ArmBy(now.Monotonic + retryDelay/8)
		}
	}
	return m.takeOutput()
}

// ListMessageEpochs returns the epochs that have a release or a signed message, with duplicates.
func (m *Machine) ListMessageEpochs() (numbers []uint64) {
	all := newRange(KindMessage, 0, math.MaxUint64)
	for keys := m.archive.listKeys(all); len(keys) > 0; {
		number := keys[0].Epoch
		numbers = append(numbers, number)
		keys = keys[len(m.archive.listKeys(newRange(KindMessage, number, number))):]
	}
	for _, p := range m.pending.listEntries(all) {
		numbers = append(numbers, p.Epoch)
	}
	return slices.Compact(numbers)
}

// DiscardMessages forgets an epoch's releases and signed messages. The caller deletes their records.
func (m *Machine) DiscardMessages(epoch uint64) {
	m.archive.deleteKeys(newRange(KindMessage, epoch, epoch))
	m.pending.entries = slices.DeleteFunc(m.pending.entries, func(p *pending) bool { return p.Kind == KindMessage && p.Epoch == epoch })
}

// HandleFrame processes a frame from an authenticated peer. It verifies nothing: see TakeJob.
func (m *Machine) HandleFrame(now timing.Instant, from Route, frame Frame) Output {
	m.now = now
	if frame.Partial != nil {
		m.handlePartial(from, *frame.Partial)
	}
	if len(frame.Inventories) > 0 {
		m.synchronizer.answerInventories(from, frame)
	}
	isSwept := m.synchronizer.acceptPage(from, frame)
	for _, received := range frame.Attestations {
		queue := queueCurrent
		if m.findEpoch(received.GetSigningEpoch()) == nil {
			queue = queueHistory
		}
		if c := (candidate{received, from.Peer, isSwept}); m.isNeeded(c) {
			m.candidates[queue].pushCandidate(c)
		}
	}
	if isSwept {
		return m.HandleTimer(now)
	}
	m.wakeForJobs()
	return m.takeOutput()
}

func (m *Machine) handlePartial(from Route, partial Partial) {
	e := m.findEpoch(partial.GetSigningEpoch())
	signer := 0
	if from.IsMesh && e != nil && e.canCollect() && !m.excluded[exclusion{from.Peer, e.Number}] {
		signer = e.findSigner(from.Peer, partial.Encoded)
	}
	if signer == 0 {
		m.chargePeer(from.Peer, unusedSignatureCost)
	} else if !m.archive.containsKey(partial.Key) {
		m.pending.addPartial(from.Peer, signer, partial)
	}
}

func (m *Machine) isNeeded(c candidate) bool {
	e := m.findEpoch(c.Epoch)
	isAcceptable := e != nil && e.KeepsMessages
	if c.Kind == KindHandover {
		isAcceptable = !m.getSuccession().isOutdated(c.Key)
	}
	return isAcceptable && !m.archive.containsKey(c.Key) && !m.excluded[exclusion{c.sender, c.GetSigningEpoch()}]
}

// addAttestation also replaces a release of another message, because the chain has evidently released this one.
func (m *Machine) addAttestation(added Attestation) {
	m.archive.addAttestation(added)
	m.pending.closeKey(added.Key)
	m.output.Records = append(m.output.Records, added)
	if added.Kind == KindHandover {
		m.updateHandovers()
	}
}

// excludePeer discards the queued signatures of a peer that sent an invalid one for key, and ignores its later ones in that epoch.
func (m *Machine) excludePeer(peer chain.ValidatorID, key Key) {
	m.excluded[exclusion{peer, key.GetSigningEpoch()}] = true
	m.chargePeer(peer, invalidSignatureCost)
	m.output.Violations = append(m.output.Violations, Violation{key, peer})
	for index := range m.candidates {
		m.candidates[index].deleteSender(peer)
	}
	if e := m.findEpoch(key.GetSigningEpoch()); e != nil {
		m.pending.deleteSigner(e, peer)
	}
}

// HandleConnected reports a new route.
func (m *Machine) HandleConnected(now timing.Instant, route Route) Output {
	m.now = now
	if route.IsMesh {
		m.meshPeers[route.Peer] = true
		m.sender.repeatPartials(m.pending.entries, route.Peer)
	} else {
		m.synchronizer.handleLinkOpened(route)
	}
	return m.HandleTimer(now)
}

// HandleMeshDisconnected reports the end of the mesh connection to peer.
func (m *Machine) HandleMeshDisconnected(peer chain.ValidatorID) { delete(m.meshPeers, peer) }

// HandleTimer does the work that is due. An early call is harmless.
func (m *Machine) HandleTimer(now timing.Instant) Output {
	m.now = now
	if m.nextStartAt.IsDue(now.Monotonic) {
		m.updateHandovers()
	}
	m.output.WakeAt = m.nextStartAt
	m.sender.advanceRetries(m.pending.entries)
	m.synchronizer.advance(func(route Route) bool {
		return len(m.candidates[queueCurrent].bySender[route.Peer])+len(m.candidates[queueHistory].bySender[route.Peer]) > 0
	})
	m.advanceHolds()
	m.wakeForJobs()
	return m.takeOutput()
}

// wakeForJobs makes the caller take a job again when the jobs' part of the CPU time allows it.
func (m *Machine) wakeForJobs() { m.output.WakeAt.ArmByNext(m.now.Monotonic, m.cpu.getReadyTime()) }

func (m *Machine) advanceHolds() {
	var held []*epochState
	for _, e := range m.epochs {
		hasPending := e.hold != holdNone && slices.ContainsFunc(m.pending.entries, func(p *pending) bool { return p.epoch == e })
		if e.advanceHold(m.now.Monotonic, hasPending) {
			held = append(held, e)
		}
		if e.hold == holdRetired {
			m.output.WakeAt.Merge(e.holdUntil)
		}
	}
	if !slices.Equal(held, m.heldEpochs) {
		m.heldEpochs = held
		m.output.HasHoldChanged = true
	}
}

// ListHeldPeers returns the members that must stay connected even if the plan has ended their mesh, with duplicates and this node.
func (m *Machine) ListHeldPeers() (peers []chain.ValidatorID) {
	for _, e := range m.heldEpochs {
		for _, member := range e.Announcement.Members {
			peers = append(peers, member.ID)
		}
	}
	return peers
}

// ExpectsHandover reports whether this node has verified a handover to epoch, or one is due.
func (m *Machine) ExpectsHandover(epoch uint64) bool {
	keys := newRange(KindHandover, epoch, epoch)
	return len(m.archive.listKeys(keys))+len(m.pending.listEntries(keys)) > 0
}

// MissingHandover is a handover that is due on this node.
type MissingHandover struct {
	PreviousEpoch, Epoch uint64
	// Duration is the time since it became due in this process.
	Duration time.Duration
}

// ListMissingHandovers omits the epochs that have another handover.
func (m *Machine) ListMissingHandovers(now timing.Instant) (missing []MissingHandover) {
	for _, p := range m.pending.listEntries(newRange(KindHandover, 0, math.MaxUint64)) {
		if !m.archive.isProven(p.Epoch) {
			missing = append(missing, MissingHandover{p.Index, p.Epoch, now.Monotonic - p.openedAt})
		}
	}
	return missing
}
