package beaconservice

import (
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// ReleaseRound releases the rounds of a chain-paced epoch up to round, and returns the release mark. The release stays in
// memory, also if the epoch has no key yet.
func (s *Service) ReleaseRound(epoch, round uint64) (mark uint64, err error) {
	if round == 0 {
		return 0, api.Errorf(api.ErrInvalid, "round is 0, expected at least 1")
	}
	record, err := s.config.Epochs.GetRecord(epoch)
	switch {
	case err != nil:
		return 0, err
	case record.IsCancelled:
		return 0, api.Errorf(api.ErrConflict, "epoch %d is cancelled, so its rounds cannot be released", epoch)
	case !record.IsChainPaced():
		return 0, api.Errorf(api.ErrConflict, "epoch %d is clock-paced with beacon_period %s, so its rounds need no release", epoch, record.BeaconPeriod)
	}
	s.handleEvent(func(now timing.Instant) beacon.Output {
		key := beacon.Key{Epoch: epoch, Round: round}
		if key.Compare(s.GetLastRelease()) > 0 {
			s.lastRelease.Store(&key)
		}
		output := s.machine.ReleaseRound(now, key)
		mark = s.machine.GetReleaseMark(epoch)
		return output
	})
	return mark, nil
}

// GetLastRelease returns the highest release that this process has accepted, or the zero Key. It takes no lock.
func (s *Service) GetLastRelease() beacon.Key {
	if key := s.lastRelease.Load(); key != nil {
		return *key
	}
	return beacon.Key{}
}

// GetReleaseMark returns the higher of an epoch's release and its highest verified round, or 0 if it is not chain-paced.
func (s *Service) GetReleaseMark(epoch uint64) uint64 {
	s.refreshEpochs()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.GetReleaseMark(epoch)
}
