package beaconservice

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
)

// Info returns the parameters of an epoch's beacon. Every node that holds the success certificate can answer.
func (s *Service) Info(epoch uint64) (api.BeaconInfo, error) {
	certificate, schedule, err := s.findBeacon(epoch)
	if err != nil {
		return api.BeaconInfo{}, err
	}
	info := api.BeaconInfo{
		PublicKey:   certificate.GroupKey,
		Period:      int64(schedule.period / time.Second),
		GenesisTime: schedule.start.Unix(),
		GroupHash:   certificate.CeremonyID,
		SchemeID:    beacon.SchemeID,
		Metadata:    api.BeaconMetadata{BeaconID: fmt.Sprintf("%s-%d", s.config.Network.ChainID, epoch)},
	}
	info.Hash = computeChainHash(info)
	return info, nil
}

// Latest returns the current round, or the newest archived one if the current round is not ready within a second.
func (s *Service) Latest(ctx context.Context, epoch uint64) (api.BeaconRound, error) {
	_, schedule, err := s.findBeacon(epoch)
	if err != nil {
		return api.BeaconRound{}, err
	}
	round := max(schedule.currentRound(time.Now()), 1)
	shortContext, cancel := context.WithTimeout(ctx, latestWaitTimeout)
	defer cancel()
	if reply, err := s.serveRound(shortContext, schedule, roundKey{epoch, round}); err == nil {
		return reply, nil
	}
	newest, err := s.archive.findNewestRound(epoch, round)
	if err != nil {
		return api.BeaconRound{}, err
	}
	if newest != 0 {
		round = newest
	}
	return s.serveRound(ctx, schedule, roundKey{epoch, round})
}

// Round returns one round. If the round is due, or will be within a second, it waits up to 10 s for it, fetching it
// from peers if necessary, and then fails with api.ErrUnavailable. A later round is api.ErrNotFound.
func (s *Service) Round(ctx context.Context, epoch, round uint64) (api.BeaconRound, error) {
	_, schedule, err := s.findBeacon(epoch)
	if err != nil {
		return api.BeaconRound{}, err
	}
	return s.serveRound(ctx, schedule, roundKey{epoch, round})
}

func (s *Service) findBeacon(epoch uint64) (*chain.Certificate, roundSchedule, error) {
	announcement, err := s.config.Epochs.Announcement(epoch)
	if err != nil {
		return nil, roundSchedule{}, err
	}
	certificate, err := s.config.Epochs.Certificate(epoch)
	if err != nil {
		return nil, roundSchedule{}, fmt.Errorf("no beacon: %w", err)
	}
	if certificate.Outcome != chain.OutcomeSuccess {
		return nil, roundSchedule{}, api.Errorf(api.ErrNotFound, "no beacon: the ceremony of epoch %d failed", epoch)
	}
	return certificate, s.newSchedule(announcement), nil
}

func (s *Service) serveRound(ctx context.Context, schedule roundSchedule, key roundKey) (api.BeaconRound, error) {
	switch {
	case key.round == 0:
		return api.BeaconRound{}, api.Errorf(api.ErrNotFound, "round is 0, expected at least 1")
	case !schedule.hasRound(key.round):
		return api.BeaconRound{}, api.Errorf(api.ErrNotFound,
			"round %d is after the end of epoch %d, whose last round is %d", key.round, key.epoch, schedule.lastRound)
	case time.Until(schedule.roundTime(key.round)) > earlyRequestTolerance:
		return api.BeaconRound{}, api.Errorf(api.ErrNotFound, "round %d of epoch %d is not due until %s",
			key.round, key.epoch, schedule.roundTime(key.round).Format(time.RFC3339))
	}
	signature, err := s.waitForSignature(ctx, key)
	if err != nil {
		return api.BeaconRound{}, err
	}
	return api.BeaconRound{Round: key.round, Randomness: signature.Randomness(), Signature: signature}, nil
}

func (s *Service) waitForSignature(ctx context.Context, key roundKey) (beacon.Signature, error) {
	ctx, cancel := context.WithTimeout(ctx, roundWaitTimeout)
	defer cancel()
	for {
		if signature, found, err := s.archive.getSignature(key); found || err != nil {
			return signature, err
		}
		c, err := s.findRunningCommittee(key)
		if err != nil {
			return beacon.Signature{}, err
		}
		if err := s.waitUntilRoundCloses(ctx, c, key.round); err != nil {
			return beacon.Signature{}, err
		}
	}
}

// findRunningCommittee returns the committee that can produce a round that is not archived, or why there is none.
func (s *Service) findRunningCommittee(key roundKey) (*committee, error) {
	running, expired := s.classifyEpochs()
	if slices.Contains(expired, key.epoch) {
		return nil, api.Errorf(api.ErrPruned, "the beacon rounds of epoch %d are pruned", key.epoch)
	}
	if !slices.Contains(running, key.epoch) {
		return nil, api.Errorf(api.ErrNotFound,
			"this node did not store round %d of the past epoch %d; ask another of its members", key.round, key.epoch)
	}
	c, err := s.loadCommittee(key.epoch)
	if err != nil {
		return nil, fmt.Errorf("only a member with a share serves beacon rounds: %w", err)
	}
	return c, nil
}

// waitUntilRoundCloses keeps a round pending until it completes, is dropped or ctx ends.
func (s *Service) waitUntilRoundCloses(ctx context.Context, c *committee, round uint64) error {
	s.mutex.Lock()
	isFetch := c.pending[round] == nil && round < c.schedule.currentRound(time.Now())
	s.mutex.Unlock()
	if isFetch && s.clientFetchLimiter.Wait(ctx) != nil {
		return api.Errorf(api.ErrUnavailable, "round %d of epoch %d must be fetched, and the limit of %d fetches per second is reached",
			round, c.epoch, clientFetchRate)
	}
	pending, err := s.openAwaitedRound(c, round)
	if pending == nil {
		return err
	}
	select {
	case <-pending.closed:
		return nil
	case <-ctx.Done():
		return api.Errorf(api.ErrUnavailable, "round %d of epoch %d is not ready: this node holds %d of %d partial signatures",
			round, c.epoch, len(s.copySignatures(pending.partials)), c.key.Announcement.Threshold)
	}
}

// openAwaitedRound returns nil if the round has completed, or the committee was dropped, in the meantime.
func (s *Service) openAwaitedRound(c *committee, round uint64) (*pendingRound, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.committees[c.epoch] != c {
		return nil, nil
	}
	if !c.schedule.hasRound(round) {
		return nil, api.Errorf(api.ErrNotFound, "epoch %d ended before round %d", c.epoch, round)
	}
	pending, err := s.openRound(c, round)
	if pending != nil {
		pending.awaitedUntil = time.Now().Add(roundWaitTimeout)
		s.wakeLoop()
	}
	return pending, err
}

// computeChainHash returns the hash by which drand clients pin a chain.
func computeChainHash(info api.BeaconInfo) chain.Hash {
	times := binary.BigEndian.AppendUint32(nil, uint32(info.Period))
	times = binary.BigEndian.AppendUint64(times, uint64(info.GenesisTime))
	return sha256.Sum256(slices.Concat(
		times, info.PublicKey[:], info.GroupHash[:], []byte(info.Metadata.BeaconID)))
}
