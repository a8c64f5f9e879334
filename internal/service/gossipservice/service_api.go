package gossipservice

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// reachabilityCheck is shared by concurrent calls of CheckReachability. result is set before done closes.
type reachabilityCheck struct {
	done   chan struct{}
	result gossip.Reachability
}

// SetValidators replaces the validators whose records are accepted: the registry and the members of the active and
// announced epochs. It does not block.
func (s *Service) SetValidators(validators []chain.ValidatorID) {
	s.pendingRegistry.Store(new(addresstable.NewRegistry(validators)))
	s.requestRefresh()
}

// NotifyEpochChange makes the service read Certificates.Outcomes again. It does not block.
func (s *Service) NotifyEpochChange() { s.requestRefresh() }

// Publish advertises addresses until the next start, and returns the node's record once it or a later one is synced.
// The error wraps [ErrInvalidAddress] or [ErrStandby] if nothing was changed for one of those reasons.
func (s *Service) Publish(ctx context.Context, addresses []string) (addresstable.Record, error) {
	var own *addresstable.Entry
	var err error
	s.handleEvent(func(now time.Time) (output gossip.Output) {
		own, output, err = s.machine.Publish(now, addresses)
		return output
	})
	for err == nil {
		s.mutex.Lock()
		isPending, committed := own.Supersedes(s.machine.Durable().Get(own.Validator)), s.committed
		s.mutex.Unlock()
		if !isPending {
			return own.Record, nil
		}
		err = s.waitFor(ctx, committed)
	}
	return addresstable.Record{}, err
}

// CheckReachability asks up to three peers to dial the advertised addresses, and counts those that reach this process.
func (s *Service) CheckReachability(ctx context.Context) (askedCount, reachedCount int, err error) {
	var check *reachabilityCheck
	s.handleEvent(func(now time.Time) gossip.Output {
		if s.reachability == nil {
			s.reachability = &reachabilityCheck{done: make(chan struct{})}
		}
		check = s.reachability
		return s.machine.CheckReachability(now)
	})
	if err := s.waitFor(ctx, check.done); err != nil {
		return 0, 0, err
	}
	return check.result.AskedCount, check.result.ReachedCount, nil
}

func (s *Service) waitFor(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-s.stopped:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Record returns the durable record of id.
func (s *Service) Record(id chain.ValidatorID) (addresstable.Record, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.machine.Durable().Get(id); entry != nil {
		return entry.Record, true
	}
	return addresstable.Record{}, false
}

// Records returns all durable records, also those of former validators, in ascending order of validator.
func (s *Service) Records() []addresstable.Record {
	entries := s.listDurableEntries()
	records := make([]addresstable.Record, len(entries))
	for index, entry := range entries {
		records[index] = entry.Record
	}
	return records
}

func (s *Service) listDurableEntries() []*addresstable.Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.Durable().Entries()
}

// RecordCount returns the length of [Service.Records].
func (s *Service) RecordCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.Durable().Len()
}

// DialAddresses returns where to dial id. It uses the newest verified record, which may not be synced yet.
func (s *Service) DialAddresses(id chain.ValidatorID) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.DialAddresses(id)
}

// Peers describes the open gossip connections, in ascending order of peer.
func (s *Service) Peers() []transport.ConnInfo {
	s.mutex.Lock()
	connections := slices.Collect(maps.Values(s.connections))
	s.mutex.Unlock()
	peers := make([]transport.ConnInfo, len(connections))
	for index, conn := range connections {
		peers[index] = conn.Info()
	}
	slices.SortFunc(peers, func(a, b transport.ConnInfo) int { return a.Peer.Compare(b.Peer) })
	return peers
}

// Standby reports whether another process with this node's identity holds a higher record.
func (s *Service) Standby() bool { return s.isStandby.Load() }
