package main

import (
	"fmt"
	"io"
	"net/rpc"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// pipePair joins two pipes into an RPC connection, which the loopback counters do not include.
type pipePair struct {
	io.Reader
	io.WriteCloser
}

// nodeSlot holds the state of one node across its restarts.
type nodeSlot struct {
	mutex             sync.Mutex
	node              node
	startedAt         time.Time
	received, durable *tracker
}

// Worker is the RPC service of a process that hosts nodes.
type Worker struct {
	system        system
	registry      *registry
	dataDirectory string
	mutex         sync.Mutex
	slots         map[int32]*nodeSlot
}

// NodeRequest addresses the node Record.Owner.
type NodeRequest struct {
	Record record
	// Preload fills the table with all initial records before the start.
	Preload bool
	// Graceful lets a stopping node announce that it leaves.
	Graceful bool
}

// ReportRequest lists the changes of a workload and the newest record of every owner.
type ReportRequest struct {
	Changes  []change
	Expected []record
}

// Report summarizes the deliveries to a set of nodes.
type Report struct {
	Received, Durable histogram
	// StaleCount is the number of table entries that differ from the expected record.
	StaleCount int
}

// serveWorker answers the coordinator until standard input closes.
func serveWorker(opts options, systemName string) error {
	worker := &Worker{
		system: systems[systemName], registry: newRegistry(opts.nodeCount),
		dataDirectory: opts.dataDirectory, slots: map[int32]*nodeSlot{},
	}
	if err := rpc.Register(worker); err != nil {
		return err
	}
	rpc.ServeConn(pipePair{os.Stdin, os.Stdout})
	return nil
}

// lockSlot returns the locked slot of owner, and creates it on first use.
func (w *Worker) lockSlot(owner int32) *nodeSlot {
	w.mutex.Lock()
	slot := w.slots[owner]
	if slot == nil {
		slot = &nodeSlot{received: newTracker(len(w.registry.keys)), durable: newTracker(len(w.registry.keys))}
		w.slots[owner] = slot
	}
	w.mutex.Unlock()
	slot.mutex.Lock()
	return slot
}

// StartNode starts a node on the addresses of request.Record.
func (w *Worker) StartNode(request NodeRequest, _ *struct{}) (err error) {
	slot := w.lockSlot(request.Record.Owner)
	defer slot.mutex.Unlock()
	if request.Preload {
		for owner := range slot.received.table {
			slot.received.table[owner] = getInitialRecord(owner)
		}
	}
	slot.startedAt = time.Now()
	slot.node, err = w.system.startNode(nodeConfig{
		record: request.Record, registry: w.registry, received: slot.received, durable: slot.durable,
		dataDirectory: filepath.Join(w.dataDirectory, fmt.Sprint(request.Record.Owner)),
	})
	return err
}

// StopNode stops a running node.
func (w *Worker) StopNode(request NodeRequest, _ *struct{}) error {
	slot := w.lockSlot(request.Record.Owner)
	defer slot.mutex.Unlock()
	return slot.node.stop(request.Graceful)
}

// PublishRecord makes a running node publish request.Record.
func (w *Worker) PublishRecord(request NodeRequest, _ *struct{}) error {
	slot := w.lockSlot(request.Record.Owner)
	defer slot.mutex.Unlock()
	return slot.node.publishRecord(request.Record)
}

// CountMissing counts the pairs of a change and a node that does not serve it yet.
func (w *Worker) CountMissing(request ReportRequest, missingCount *int) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, slot := range w.slots {
		served := slot.received
		if w.system.isDurable {
			served = slot.durable
		}
		*missingCount += served.countMissing(request.Changes)
	}
	return nil
}

// CollectReport drains the delivery logs and compares every table with request.Expected.
func (w *Worker) CollectReport(request ReportRequest, report *Report) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	*report = Report{Received: histogram{}, Durable: histogram{}}
	times := indexChanges(request.Changes)
	for _, slot := range w.slots {
		slot.mutex.Lock()
		slot.received.drainLatencies(times, slot.startedAt, report.Received)
		slot.durable.drainLatencies(times, slot.startedAt, report.Durable)
		for owner, actual := range slot.node.readTable() {
			if actual != request.Expected[owner] {
				report.StaleCount++
			}
		}
		slot.mutex.Unlock()
	}
	return nil
}

// GetCPUTime returns the user and system time of this process.
func (w *Worker) GetCPUTime(_ ReportRequest, cpuTime *time.Duration) error {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	*cpuTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return err
}
