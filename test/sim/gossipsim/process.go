package gossipsim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/test/sim"
)

var errPowerLoss = errors.New("power loss")

// process runs the production Runtime, and does for it what gossipservice.Service and the transport do.
type process struct {
	*gossipservice.Runtime
	host                           *Host
	wallClock                      *sim.Clock
	queue                          *commitqueue.Queue
	budgets                        *budget.Table
	nonce                          standby.Nonce
	checker                        *checker // nil unless Config.IsChecked
	endpoints                      []*endpoint
	startedAt                      time.Time
	isBusy, isCommitting, isPaused bool
	// isNewDirectory holds until the result of the lookup.
	isNewDirectory bool
	// computeTime is the duration of the running event. backlog holds the events that wait for it or for a pause.
	computeTime time.Duration
	backlog     []func()
	lag         timing.LagMeter
}

func startProcess(h *Host) error {
	w := h.world
	p := &process{host: h, startedAt: w.Now(), wallClock: sim.NewClock(w.Scheduler, h.ClockSkew)}
	binary.BigEndian.PutUint64(p.nonce[:], uint64(w.Now().Add(h.ClockSkew).UnixMilli()))
	binary.BigEndian.PutUint64(p.nonce[8:], w.Rand.Uint64())
	clock := sim.NewProcessClock(p.wallClock, p.handleEvent)
	p.queue, p.budgets = commitqueue.New(clock, p.writeRecords), budget.NewTable(func() time.Duration { return clock.Now().Monotonic })
	var log gossipservice.RecordLog
	stored, storedOwn, err := log.Load(diskScanner(h.Disk.Snapshot()))
	if err != nil {
		return err
	}
	history, isHistoryStored, err := gossipservice.LoadHistory(diskScanner(h.Disk.Snapshot()), p.wallClock.Now(), len(stored) > 0)
	if err != nil {
		return err
	}
	p.isNewDirectory = history.Origin == standby.OriginUnknown
	for index, entry := range stored {
		stored[index] = w.internEntry(entry)
	}
	if w.config.IsChecked {
		p.checker = newChecker(p, stored)
	}
	p.Runtime, err = gossipservice.NewRuntime(gossipservice.RuntimeConfig{
		Log: log, Clock: clock, Queue: p.queue, Network: p, Logger: slog.New(slog.DiscardHandler),
		Hooks: gossipservice.Hooks{
			Certificates: certificateStore{p}, OnAddressChange: p.observeReceived, OnRecord: p.observeVisible,
			IsBusy: func() bool { return p.isBusy }, IsMember: func() bool { return h.IsMember },
		},
		Machine: gossip.MachineConfig{
			Key: w.keys[h.Validator], Nonce: p.nonce, Rules: rules, Seeds: w.seeds, Advertise: h.Advertise, Registry: h.registry,
			Stored: stored, StoredOwn: storedOwn, Random: rand.New(rand.NewPCG(w.Rand.Uint64(), 0)), Verify: p.verifyRecord,
			History: history, IsHistoryUnsynced: !isHistoryStored, GetActivity: func() standby.Activity { return h.Activity },
			ListInterfaceIPs: h.listInterfaceIPs,
		},
	})
	if err != nil {
		return err
	}
	h.process = p
	if p.checker != nil {
		w.reportViolation(h, p.checker.checkInitialRole())
	}
	p.handleEvent(p.Start)
	return nil
}

// listInterfaceIPs puts a host that finds its addresses itself behind NAT.
func (h *Host) listInterfaceIPs() []addressvote.InterfaceIP {
	if h.Advertise.AutoPort != 0 {
		return nil
	}
	return []addressvote.InterfaceIP{{IP: h.ip}}
}

func (p *process) isAlive() bool { return p.host.process == p }

func (p *process) handleEvent(event func()) {
	switch w := p.host.world; {
	case !p.isAlive():
	case p.isPaused || p.computeTime > 0:
		p.backlog = append(p.backlog, event)
	default:
		event()
		if p.computeTime > 0 {
			w.After(p.computeTime, p.finishComputation)
		}
		if p.checker != nil {
			w.reportViolation(p.host, p.checker.checkState())
		}
		if !p.isCommitting && p.queue.HasWork() {
			p.isCommitting = true
			w.After(w.DrawDuration(0, w.config.MaxCommitTime), func() { p.handleEvent(p.finishCommit) })
		}
	}
}

func (p *process) callMachine(event func(*gossip.Machine)) { p.handleEvent(func() { p.Apply(event) }) }

func (p *process) resume() {
	p.isPaused = false
	p.handleBacklog()
}

// finishComputation samples the lag of a timer that waits for one frame of a window of eight.
func (p *process) finishComputation() {
	p.lag.AddSample(p.host.world.Elapsed(), p.computeTime/8)
	p.computeTime = 0
	p.handleBacklog()
}

func (p *process) handleBacklog() {
	backlog := p.backlog
	p.backlog = nil
	for _, event := range backlog {
		p.handleEvent(event)
	}
}

func (p *process) finishCommit() {
	p.isCommitting = false
	p.host.world.reportViolation(p.host, p.queue.Flush(false))
}

// writeRecords leaves the records unsynced if the process is being stopped.
func (p *process) writeRecords(records ...store.Record) error {
	p.host.Disk.Write(records...)
	if !p.isAlive() {
		return errPowerLoss
	}
	p.host.Disk.Sync()
	p.host.Traffic.CommitCount++
	if p.checker != nil {
		return p.checker.recordSyncedValues(records)
	}
	return nil
}

func (p *process) observeReceived(entry *addresstable.Entry) {
	w := p.host.world
	if p.checker != nil {
		w.reportViolation(p.host, p.checker.checkReceivedRecord(entry))
	}
	if w.OnReceived != nil {
		w.OnReceived(p.host, entry)
	}
}

func (p *process) observeVisible(entry *addresstable.Entry) {
	if w := p.host.world; w.OnVisible != nil {
		w.OnVisible(p.host, entry)
	}
}

// verifyRecord is the real verification, computed once per world.
func (p *process) verifyRecord(entry *addresstable.Entry) error {
	w := p.host.world
	p.computeTime += w.config.VerifyTime
	err, isKnown := w.verified[entry]
	if !isKnown {
		err = rules.Verify(entry)
		w.verified[entry] = err
	}
	if p.checker != nil && err == nil {
		w.reportViolation(p.host, p.checker.checkVerification(entry))
	}
	return err
}

// diskScanner reads the synced writes of a disk.
type diskScanner []store.Record

func (writes diskScanner) Scan(bucket store.Bucket, _ []byte, visit func(key, value []byte) error) error {
	values := map[string][]byte{}
	for _, write := range writes {
		if write.Bucket != bucket {
			continue
		}
		if values[string(write.Key)] = write.Value; write.Value == nil {
			delete(values, string(write.Key))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := visit([]byte(key), values[key]); err != nil {
			return err
		}
	}
	return nil
}

// certificateStore reduces a certificate to its epoch and outcome; package chain tests the verification. One
// with signatures stands for a forgery.
type certificateStore struct{ *process }

func (s certificateStore) GetOutcomes() map[uint64]chain.Outcome { return s.host.Outcomes }

func (s certificateStore) GetOutcome(epoch uint64) chain.Outcome { return s.host.Outcomes[epoch] }

func (s certificateStore) GetCertificate(epoch uint64) (*chain.Certificate, error) {
	if s.host.Outcomes[epoch] == "" {
		return nil, api.ErrNotFound
	}
	return &chain.Certificate{Epoch: epoch, Outcome: s.host.Outcomes[epoch]}, nil
}

func (s certificateStore) LacksSuccessCertificate(epoch uint64) bool {
	held, isAnnounced := s.host.Outcomes[epoch]
	return held != chain.OutcomeSuccess && (isAnnounced || s.host.HasSchedule)
}

func (s certificateStore) AcceptCertificate(certificate *chain.Certificate) error {
	h, w := s.host, s.host.world
	if len(certificate.Signatures) > 0 {
		return errors.New("certificate is forged")
	}
	if _, isAnnounced := h.Outcomes[certificate.Epoch]; !isAnnounced && (!h.HasSchedule || certificate.Outcome != chain.OutcomeSuccess) {
		w.reportViolation(h, fmt.Errorf("announced certificates: epoch %d is not announced", certificate.Epoch))
	}
	w.Counters["certificate received"]++
	w.After(w.DrawDuration(0, w.config.MaxCommitTime), func() {
		if s.isAlive() {
			h.StoreOutcome(certificate.Epoch, certificate.Outcome)
		}
	})
	return nil
}
