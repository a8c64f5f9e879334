// Package gossipservice runs the gossip state machine. [Runtime] orders its writes, syncs, sends and reports, and has no
// goroutine or socket, so the simulator runs it too. [Service] puts a Runtime on the transport and the store.
package gossipservice

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Estimated CPU times, which are charged to the peer in addition to [gossip.Output.Cost].
const (
	certificateReadCost = 200 * time.Microsecond
	// certificateSignatureCost is per signature of a received certificate.
	certificateSignatureCost = 80 * time.Microsecond
	// certificateDerivationCost covers reading or deriving its announcement.
	certificateDerivationCost = 2 * time.Millisecond
	epochLookupCost           = 10 * time.Microsecond
)

// Certificates is the node's store of epoch outcomes.
type Certificates interface {
	// GetOutcomes returns the window of epochs that gossip repairs, with "" where no certificate is held.
	GetOutcomes() map[uint64]chain.Outcome
	// GetOutcome is GetOutcomes for one epoch, which may be outside the window.
	GetOutcome(epoch uint64) chain.Outcome
	GetCertificate(epoch uint64) (*chain.Certificate, error)
	// LacksSuccessCertificate reports whether AcceptCertificate would store a valid success certificate of epoch.
	LacksSuccessCertificate(epoch uint64) bool
	// AcceptCertificate verifies a certificate. [Runtime.NotifyEpochChange] must follow when it is stored.
	AcceptCertificate(*chain.Certificate) error
}

// Network starts what a [gossip.Output] asks for, and holds the budgets. Its methods are called with the Runtime's
// lock held, and must not block.
type Network interface {
	StartDial(gossip.Dial)
	StartProbe(probe gossip.Probe, requester Connection)
	StartSelfProbe(gossip.SelfProbe)
	StartAddressQuery(gossip.AddressQuery)
	Charge(peer chain.ValidatorID, cost time.Duration)
	IsBacklogged(peer chain.ValidatorID) bool
	// GetLag returns how late the timers of this process run.
	GetLag() time.Duration
}

// Connection is the sending side of a link. Its methods must not block.
type Connection interface {
	SendMessage(*gossip.Message)
	CloseAfterFlush()
}

// Hooks connect gossip to the rest of the node. All are optional, and are called without the Runtime's lock.
type Hooks struct {
	Certificates Certificates
	// OnAddressChange reports a verified new record before it is synced. Calls are concurrent and must not block.
	OnAddressChange func(*addresstable.Entry)
	// OnRecord reports, in order, each record that becomes durable. It must not block.
	OnRecord func(*addresstable.Entry)
	// OnStandby reports, in order, each change of [Runtime.Standby] from its initial value.
	OnStandby func(bool)
	// OnTenure follows each change of a result of [Runtime.GetTenure].
	OnTenure func()
	// IsBusy reports whether the node is verifying dealings. It then trades delay for fewer packets and commits.
	IsBusy func() bool
	// IsMember reports whether the node is a member of an announced or active committee.
	IsMember func() bool
}

// RuntimeConfig holds the dependencies of a Runtime.
type RuntimeConfig struct {
	Hooks
	// Machine has the entries that [RecordLog.Load] returned.
	Machine gossip.MachineConfig
	Log     RecordLog
	Clock   clock.Clock
	Queue   *commitqueue.Queue
	Network Network
	Logger  *slog.Logger
}

type openLink struct {
	gossip.LinkInfo
	Connection
}

// Runtime runs a [gossip.Machine]. It is safe for concurrent use.
type Runtime struct {
	hooks   Hooks
	clock   clock.Clock
	queue   *commitqueue.Queue
	network Network
	logger  *slog.Logger

	pendingRegistry atomic.Pointer[addresstable.Registry]
	isStandby       atomic.Bool
	isUndecided     atomic.Bool
	tenure          atomic.Pointer[standby.TenureSnapshot]
	isRunning       atomic.Bool

	refreshTimer clock.Timer
	// refreshMutex orders the runs of refreshState, and guards wasStandby and reportedTenure.
	refreshMutex   sync.Mutex
	wasStandby     bool
	reportedTenure *standby.TenureSnapshot

	// mutex guards the fields below. Each connection's reader calls the machine itself, so that a forwarded record
	// costs one wakeup.
	mutex       sync.Mutex
	machine     *gossip.Machine
	log         RecordLog
	wakeTimer   *clock.WakeTimer
	links       map[gossip.LinkID]openLink
	lastLinkID  gossip.LinkID
	propagation propagationAccount
	// changed is closed and replaced after each commit and each change of isUndecided.
	changed      chan struct{}
	reachability *reachabilityCheck
}

// NewRuntime runs the machine's first step, which may queue the node's own record. No timer runs before Start.
func NewRuntime(config RuntimeConfig) (*Runtime, error) {
	machine, err := gossip.NewMachine(config.Clock.Now(), config.Machine)
	if err != nil {
		return nil, err
	}
	r := &Runtime{
		hooks: config.Hooks, clock: config.Clock, queue: config.Queue, network: config.Network, logger: config.Logger,
		machine: machine, log: config.Log, wasStandby: machine.IsStandby(), links: map[gossip.LinkID]openLink{}, changed: make(chan struct{}),
	}
	r.propagation.creditsByLink = map[gossip.LinkID]time.Duration{}
	r.wakeTimer = clock.NewWakeTimer(r.clock, r.handleWakeup)
	r.refreshTimer = r.clock.AfterFunc(time.Hour, r.refreshState)
	r.Stop()
	r.runStep(func(*gossip.Machine) {})
	return r, nil
}

// Start runs the timers.
func (r *Runtime) Start() {
	r.isRunning.Store(true)
	r.wakeTimer.SetDeadline(timing.NewDeadline(0))
	r.NotifyEpochChange()
}

// Stop ends the timers. No call of Hooks.OnStandby, Hooks.OnTenure or Certificates.GetOutcomes follows it.
func (r *Runtime) Stop() {
	r.refreshMutex.Lock()
	defer r.refreshMutex.Unlock()
	r.isRunning.Store(false)
	r.wakeTimer.Stop()
	r.refreshTimer.Stop()
}

// Apply runs event as one step of the machine, starts its effects and reports its records.
func (r *Runtime) Apply(event func(*gossip.Machine)) gossip.Output {
	output := r.runStep(event)
	if r.isRunning.Load() { // before Start, the receivers of the hooks may not exist
		reportRecords(r.hooks.OnAddressChange, output.Received)
		reportRecords(r.hooks.OnRecord, output.Visible)
	}
	return output
}

func reportRecords(hook func(*addresstable.Entry), entries []*addresstable.Entry) {
	if hook != nil {
		for _, entry := range entries {
			hook(entry)
		}
	}
}

func (r *Runtime) runStep(event func(*gossip.Machine)) gossip.Output {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.Now()
	r.machine.BeginStep(now)
	r.machine.SetLag(r.network.GetLag())
	event(r.machine)
	output := r.machine.FinishStep()
	if isUndecided := r.machine.IsUndecided(); isUndecided != r.isUndecided.Load() {
		r.isUndecided.Store(isUndecided)
		r.signalChange()
	}
	r.startNetworkEffects(&output)
	if output.Commit != nil {
		records := r.log.EncodeCommit(output.Commit, r.machine.GetDurable())
		r.queue.Submit(append(records, encodeHistory(output.Commit.History)...), true, r.handleCommitted)
	}
	if check := r.reachability; check != nil && output.Reachability != nil {
		check.result = *output.Reachability
		r.reachability = nil
		close(check.done)
	}
	if isStandby := r.machine.IsStandby(); isStandby != r.isStandby.Load() {
		r.isStandby.Store(isStandby)
		r.NotifyEpochChange()
	}
	if view, previous := r.machine.GetTenureSnapshot(), r.tenure.Load(); previous == nil || view != *previous {
		changed := view // only this copy is allocated
		r.tenure.Store(&changed)
		r.NotifyEpochChange()
	}
	if r.isRunning.Load() {
		r.wakeTimer.SetDeadline(output.WakeAt)
	}
	return output
}

func (r *Runtime) startNetworkEffects(output *gossip.Output) {
	r.propagation.addChanges(r.links, output.Received)
	for _, envelope := range output.Messages {
		r.links[envelope.Link].SendMessage(envelope.Message)
		r.refundMessage(envelope.Link, envelope.Message, stampCost)
	}
	for _, probe := range output.Probes {
		r.network.StartProbe(probe, r.links[probe.Requester].Connection)
	}
	for _, id := range output.ClosedLinks {
		r.links[id].CloseAfterFlush()
		delete(r.links, id)
		delete(r.propagation.creditsByLink, id)
	}
	for _, dial := range output.Dials {
		r.network.StartDial(dial)
	}
	for _, probe := range output.SelfProbes {
		r.network.StartSelfProbe(probe)
	}
	for _, query := range output.AddressQueries {
		r.network.StartAddressQuery(query)
	}
}

func (r *Runtime) signalChange() {
	close(r.changed)
	r.changed = make(chan struct{})
}

func (r *Runtime) handleCommitted() {
	r.Apply(func(machine *gossip.Machine) {
		machine.HandleCommitted()
		r.signalChange()
	})
}

func (r *Runtime) isBusy() bool { return r.hooks.IsBusy != nil && r.hooks.IsBusy() }

func (r *Runtime) handleWakeup() {
	if r.isRunning.Load() {
		isBusy, isMember := r.isBusy(), r.hooks.IsMember != nil && r.hooks.IsMember()
		r.Apply(func(machine *gossip.Machine) {
			machine.SetMember(isMember)
			machine.SetBusy(isBusy)
		})
	}
}

// refreshState exchanges state with the other components, whose locks it may wait for.
func (r *Runtime) refreshState() {
	r.refreshMutex.Lock()
	defer r.refreshMutex.Unlock()
	if !r.isRunning.Load() {
		return
	}
	if isStandby := r.Standby(); isStandby != r.wasStandby {
		r.wasStandby = isStandby
		r.reportStandby(isStandby)
	}
	if view := r.tenure.Load(); view != r.reportedTenure && r.hooks.OnTenure != nil {
		r.reportedTenure = view
		r.hooks.OnTenure()
	}
	var outcomes map[uint64]chain.Outcome
	if r.hooks.Certificates != nil {
		outcomes = r.hooks.Certificates.GetOutcomes()
	}
	isBusy := r.isBusy()
	r.Apply(func(machine *gossip.Machine) {
		r.applyPendingRegistry()
		machine.SetOutcomes(outcomes)
		machine.SetBusy(isBusy)
	})
}

func (r *Runtime) applyPendingRegistry() {
	registry := r.pendingRegistry.Swap(nil)
	if registry != nil {
		r.machine.SetRegistry(*registry)
	}
}

func (r *Runtime) reportStandby(isStandby bool) {
	if r.hooks.OnStandby != nil {
		r.hooks.OnStandby(isStandby) // first, because the log may be on a stalled disk
	}
	if isStandby {
		r.logger.Info("entered standby: another process with this identity key may be active")
	} else {
		r.logger.Info("left standby: no other process with this identity key serves the validator")
	}
}

// OpenLink makes connection a link and returns info with its ID. firstMessage may be nil. After an error the link is
// closed.
func (r *Runtime) OpenLink(connection Connection, info gossip.LinkInfo, firstMessage *gossip.Message) (gossip.LinkInfo, error) {
	var err error
	output := r.Apply(func(machine *gossip.Machine) {
		r.applyPendingRegistry() // the transport may have admitted the peer by it
		r.lastLinkID++
		info.ID = r.lastLinkID
		r.links[info.ID] = openLink{LinkInfo: info, Connection: connection}
		err = machine.HandleLinkOpened(info, r.filterRequests(info.Peer, firstMessage))
	})
	r.finishMessage(info, &output)
	return info, err
}

// HandleMessage processes a message of link. The calls for one link must not overlap. After an error the link is closed.
func (r *Runtime) HandleMessage(link gossip.LinkInfo, message *gossip.Message) (err error) {
	output := r.Apply(func(machine *gossip.Machine) {
		err = machine.HandleMessage(link.ID, r.filterRequests(link.Peer, message))
	})
	r.mutex.Lock()
	r.refundMessage(link.ID, message, stampCost+gossip.LookupCost)
	r.mutex.Unlock()
	r.finishMessage(link, &output)
	return err
}

// filterRequests drops the requests of a peer that has not read the earlier replies. Anti-entropy repeats them.
func (r *Runtime) filterRequests(peer chain.ValidatorID, message *gossip.Message) *gossip.Message {
	if message == nil || !r.network.IsBacklogged(peer) {
		return message
	}
	filtered := &gossip.Message{
		Status: message.Status, Pushed: message.Pushed, Fetched: message.Fetched, Certificate: message.Certificate,
		Pong: message.Pong, IsClosing: message.IsClosing, Proof: message.Proof, OtherProof: message.OtherProof, ObservedIP: message.ObservedIP,
	}
	if message.IsClosing {
		filtered.Challenge = message.Challenge // a probe's connection closes after this one reply
	}
	return filtered
}

// finishMessage charges the peer, and does its certificate work outside the lock. That runs in the link's reader, so
// each peer waits only for its own checks.
func (r *Runtime) finishMessage(link gossip.LinkInfo, output *gossip.Output) {
	work, cost := output.Certificates, output.Cost
	if store := r.hooks.Certificates; store != nil {
		if received := work.Received; received != nil {
			cost += r.acceptCertificate(received)
		}
		for _, epoch := range work.RequestedEpochs {
			if certificate, err := store.GetCertificate(epoch); err == nil && !r.network.IsBacklogged(link.Peer) {
				r.sendMessage(link.ID, &gossip.Message{Certificate: certificate})
			}
		}
		cost += time.Duration(len(work.RequestedEpochs))*certificateReadCost + time.Duration(len(work.OfferedEpochs)+len(work.QueriedOutcomes))*epochLookupCost
		r.answerOutcomes(link.ID, work.QueriedOutcomes)
		if lacking := slices.DeleteFunc(work.OfferedEpochs, func(epoch uint64) bool { return !store.LacksSuccessCertificate(epoch) }); len(lacking) > 0 {
			r.sendMessage(link.ID, &gossip.Message{CertificateRequests: lacking})
		}
	}
	if cost > 0 {
		r.network.Charge(link.Peer, cost)
	}
}

// answerOutcomes offers certificates outside this node's window, which a peer with a longer retention may lack.
func (r *Runtime) answerOutcomes(id gossip.LinkID, queried []gossip.EpochOutcome) {
	var better []gossip.EpochOutcome
	for _, remote := range queried {
		if held := (gossip.EpochOutcome{Epoch: remote.Epoch, Outcome: r.hooks.Certificates.GetOutcome(remote.Epoch)}); held.Outranks(remote) {
			better = append(better, held)
		}
	}
	if len(better) > 0 {
		r.sendMessage(id, &gossip.Message{Outcomes: better})
	}
}

func (r *Runtime) acceptCertificate(certificate *chain.Certificate) (cost time.Duration) {
	if certificate.Outcome == chain.OutcomeSuccess && !r.hooks.Certificates.LacksSuccessCertificate(certificate.Epoch) {
		return epochLookupCost
	}
	if err := r.hooks.Certificates.AcceptCertificate(certificate); err != nil {
		r.logger.Debug("rejected a certificate from gossip", "epoch", certificate.Epoch, "error", err)
	}
	return certificateDerivationCost + time.Duration(len(certificate.Signatures))*certificateSignatureCost
}

func (r *Runtime) sendMessage(id gossip.LinkID, message *gossip.Message) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if link, isOpen := r.links[id]; isOpen {
		link.SendMessage(message)
	}
}
