package main

import (
	"encoding/gob"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

// member is one validator's mesh in the system under test. It runs until its process is killed.
type member interface {
	// setPeers replaces the expected peers and their addresses, without waiting for connections.
	setPeers(peers committee) error
	// isComplete reports whether exactly the expected peers are connected.
	isComplete() bool
	getCounts() (dialCount uint64, connectionCount int)
}

type memberConfig struct {
	options
	index    int
	address  netip.AddrPort
	registry []chain.ValidatorID // by validator number
	// notifyChange must be called after a peer connects or disconnects.
	notifyChange func()
}

var memberFactories = map[string]func(memberConfig) (member, error){
	"tuvara":      startTuvaraMember,
	"libp2p-all":  func(config memberConfig) (member, error) { return startLibp2pMember(config, true) },
	"libp2p-pair": func(config memberConfig) (member, error) { return startLibp2pMember(config, false) },
}

// startRequest is a worker's first input. The worker sends an empty report once it listens.
type startRequest struct {
	Index   int
	Address netip.AddrPort
	Members committee
}

// request with Members is answered by an empty report once the mesh is complete, and without by a full report.
type request struct{ Members committee }

// report gives CPUTime and DialCount since the previous full report, or since the worker began to listen.
type report struct {
	CPUTime         time.Duration
	DialCount       uint64
	ConnectionCount int
	// LiveBytes is the heap after a collection, plus the stacks.
	LiveBytes      uint64
	GoroutineCount int
}

type worker struct {
	member
	index   int
	changes chan struct{}

	baseCPUTime   time.Duration
	baseDialCount uint64
}

func runWorker(o options) error {
	requests, reports := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	var start startRequest
	err := requests.Decode(&start)
	if err != nil {
		return err
	}
	w := &worker{index: start.Index, changes: make(chan struct{}, 1)}
	config := memberConfig{options: o, index: start.Index, address: start.Address, notifyChange: w.notifyChange}
	for index := range o.memberCount * 4 / 3 {
		config.registry = append(config.registry, transporttest.DeriveID(index))
	}
	w.member, err = memberFactories[o.workerSystem](config)
	if err != nil {
		return err
	}
	w.baseCPUTime = getCPUTime()
	if err := w.setMembers(start.Members); err != nil {
		return err
	}
	for reply := (report{}); err == nil; {
		if err := reports.Encode(reply); err != nil {
			return err
		}
		var next request
		if err := requests.Decode(&next); err != nil {
			return err
		}
		reply, err = w.handleRequest(next)
	}
	return err
}

func (w *worker) notifyChange() {
	select {
	case w.changes <- struct{}{}:
	default:
	}
}

func (w *worker) setMembers(members committee) error {
	if _, isMember := members[w.index]; !isMember {
		return w.setPeers(nil)
	}
	peers := maps.Clone(members)
	delete(peers, w.index)
	return w.setPeers(peers)
}

func (w *worker) handleRequest(r request) (report, error) {
	if r.Members != nil {
		err := w.setMembers(r.Members)
		for err == nil && !w.isComplete() {
			<-w.changes
		}
		return report{}, err
	}
	cpuTime := getCPUTime() - w.baseCPUTime
	if !w.isComplete() {
		return report{}, fmt.Errorf("the mesh of member %d did not stay complete", w.index)
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	dialCount, connectionCount := w.getCounts()
	result := report{cpuTime, dialCount - w.baseDialCount, connectionCount, memory.HeapAlloc + memory.StackInuse, runtime.NumGoroutine()}
	w.baseCPUTime, w.baseDialCount = getCPUTime(), dialCount
	return result, nil
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
