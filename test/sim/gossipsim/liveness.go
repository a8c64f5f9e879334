package gossipsim

import (
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// G7Timeout is the time within which every connected node must have the newest records.
	G7Timeout    = 60 * time.Second
	pollInterval = 100 * time.Millisecond
)

// WaitUntil runs until check returns nil, and returns the time that this took. The error is a violated invariant, or
// check's last error after timeout.
func (w *World) WaitUntil(timeout time.Duration, check func() error) (time.Duration, error) {
	for start := w.Elapsed(); ; w.RunFor(pollInterval) {
		elapsed := w.Elapsed() - start
		if err := check(); err == nil || w.err != nil {
			return elapsed, w.err
		} else if elapsed >= timeout {
			return elapsed, fmt.Errorf("after %v: %w", timeout, err)
		}
	}
}

// WaitForRecords runs until every running host shows, for each validator, at least the highest version that an honest
// host shows now. Malicious hosts need not receive anything.
func (w *World) WaitForRecords(timeout time.Duration) (time.Duration, error) {
	var pending []*Host
	expected := make([]uint64, len(w.registry))
	for _, host := range w.ListRunningHosts() {
		if host.Tamper == nil {
			pending = append(pending, host)
			for rank := range expected {
				expected[rank] = max(expected[rank], host.getShownVersion(rank))
			}
		}
	}
	return w.WaitUntil(timeout, func() error {
		for ; len(pending) > 0; pending = pending[1:] {
			for rank, version := range expected {
				if shown := pending[0].getShownVersion(rank); shown < version {
					return fmt.Errorf("G7 delivery: host %d shows version %d of %s, expected %d", pending[0].Index, shown, w.registry[rank].Short(), version)
				}
			}
		}
		return nil
	})
}

func (h *Host) getShownVersion(rank int) uint64 {
	return h.GetRecord(h.world.registry[rank]).Version
}

// CheckActiveInstances returns an error unless each running honest validator has exactly one process that is not in
// standby, and all honest hosts show that one's IP.
func (w *World) CheckActiveInstances() error {
	hosts := w.ListRunningHosts()
	for _, owner := range hosts {
		for _, observer := range hosts {
			if owner.Tamper != nil || observer.Tamper != nil {
				continue
			}
			entry := observer.GetRecord(owner.ID())
			if entry.Version == 0 {
				return fmt.Errorf("host %d has no record of validator %d", observer.Index, owner.Validator)
			}
			listed := w.resolveAddress(entry.Addresses[0])
			if listed == nil {
				return fmt.Errorf("host %d lists the unused address %s for validator %d", observer.Index, entry.Addresses[0], owner.Validator)
			}
			if isStandby := owner.IsStandby(); !listed.IsRunning() || isStandby == (listed == owner) {
				return fmt.Errorf("host %d lists host %d (running: %t) for validator %d, whose host %d has standby %t",
					observer.Index, listed.Index, listed.IsRunning(), owner.Validator, owner.Index, isStandby)
			}
		}
	}
	return nil
}

// CheckOutcome returns an error unless every running honest host holds the expected certificate of epoch.
func (w *World) CheckOutcome(epoch uint64, expected chain.Outcome) error {
	for _, host := range w.ListRunningHosts() {
		if held := host.Outcomes[epoch]; host.Tamper == nil && held != expected {
			return fmt.Errorf("host %d holds outcome %q of epoch %d, expected %q", host.Index, held, epoch, expected)
		}
	}
	return nil
}
