package attestationservice

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// waitTimeout is how long a read waits for a signature that is due. It covers the first four attempts.
const waitTimeout = 5 * time.Second

func decodeRecord(key, value []byte) (attestation.Attestation, error) {
	record, err := attestation.DecodeRecord(key, value)
	if err != nil {
		err = fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	return record, err
}

func (s *Service) readRecord(key attestation.Key) (record attestation.Attestation, isFound bool, err error) {
	value, err := s.config.Store.Get(bucket, key.Encode())
	if err != nil || value == nil {
		return record, false, err
	}
	record, err = decodeRecord(key.Encode(), value)
	return record, true, err
}

func (s *Service) readPage(after []byte, limit int) ([]attestation.Attestation, error) {
	stored, err := s.config.Store.ReadPage(bucket, after, limit, store.Ascending)
	records := make([]attestation.Attestation, len(stored))
	for index := 0; index < len(stored) && err == nil; index++ {
		records[index], err = decodeRecord(stored[index].Key, stored[index].Value)
	}
	return records, err
}

// readHandovers returns those to one epoch, in ascending order of their previous epoch.
func (s *Service) readHandovers(epoch uint64) (handovers []api.Handover, err error) {
	err = s.config.Store.Scan(bucket, attestation.EncodePrefix(attestation.KindHandover, epoch), func(key, value []byte) error {
		record, err := decodeRecord(key, value)
		if err == nil {
			handovers = append(handovers, record.ToHandover())
		}
		return err
	})
	return handovers, err
}

// waitForRecord calls read again after each commit while its error is [api.ErrUnavailable], for up to waitTimeout.
func waitForRecord[Result any](ctx context.Context, s *Service, read func(context.Context) (Result, error)) (Result, error) {
	waitContext, cancel := clock.WithTimeout(ctx, s.config.Clock, waitTimeout)
	defer cancel()
	for {
		s.mutex.Lock()
		synced := s.synced
		s.mutex.Unlock()
		result, err := read(waitContext)
		if !errors.Is(err, api.ErrUnavailable) {
			return result, err
		}
		select {
		case <-synced:
		case <-waitContext.Done():
			return result, err
		}
	}
}

// ListHandovers returns one page of the handovers to the epochs above afterEpoch.
func (s *Service) ListHandovers(afterEpoch uint64) ([]api.Handover, error) {
	after := attestation.Key{Kind: attestation.KindHandover, Epoch: afterEpoch, Index: math.MaxUint64}
	page, err := s.readPage(after.Encode(), api.MaxListedHandovers)
	if err != nil {
		return nil, err
	}
	handovers := []api.Handover{}
	for _, record := range page {
		if record.Kind == attestation.KindHandover {
			handovers = append(handovers, record.ToHandover())
		}
	}
	if len(handovers) < api.MaxListedHandovers {
		return handovers, nil
	}
	// The next page begins after the last epoch, so this one needs all of its handovers.
	lastEpoch := handovers[len(handovers)-1].Epoch
	last, err := s.readHandovers(lastEpoch)
	return append(slices.DeleteFunc(handovers, func(handover api.Handover) bool { return handover.Epoch == lastEpoch }), last...), err
}

// selectReachable returns the last of an epoch's handovers whose previous epoch has one too, or else the first.
func (s *Service) selectReachable(handovers []api.Handover) (api.Handover, error) {
	for _, handover := range slices.Backward(handovers[1:]) {
		if earlier, err := s.readHandovers(handover.PreviousEpoch); err != nil || len(earlier) > 0 {
			return handover, err
		}
	}
	return handovers[0], nil
}

// GetHandover returns a handover to epoch, and waits for one that is due.
func (s *Service) GetHandover(ctx context.Context, epoch uint64) (api.Handover, error) {
	return waitForRecord(ctx, s, func(ctx context.Context) (api.Handover, error) {
		handovers, err := s.readHandovers(epoch)
		if err != nil {
			return api.Handover{}, err
		}
		if len(handovers) > 0 {
			return s.selectReachable(handovers)
		}
		// The client may have seen the epoch's start before its notification has reached this Service.
		s.config.Epochs.WaitForStarts(ctx)
		s.refreshEpochs()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.machine.ExpectsHandover(epoch) {
			return api.Handover{}, api.Errorf(api.ErrUnavailable, "the handover to epoch %d is due, but this node does not have its signature yet", epoch)
		}
		return api.Handover{}, api.Errorf(api.ErrNotFound, "epoch %d has no handover on this node: "+
			"it must have protocol version 3, replace an epoch with a key, have started, and be adopted by the chain", epoch)
	})
}

// getMessageEpoch fails for an epoch that is unknown or pruned.
func (s *Service) getMessageEpoch(number uint64) (epochs.Record, error) {
	record, err := s.config.Epochs.GetRecord(number)
	if err == nil && areMessagesPruned(record) {
		err = api.Errorf(api.ErrPruned, "the messages of epoch %d are pruned", number)
	}
	return record, err
}

// GetMessage returns a message's signature, and waits for one that is released to this node.
func (s *Service) GetMessage(ctx context.Context, number, index uint64) (api.MessageSignature, error) {
	return waitForRecord(ctx, s, func(context.Context) (message api.MessageSignature, err error) {
		record, isFound, readError := s.readRecord(attestation.Key{Kind: attestation.KindMessage, Epoch: number, Index: index})
		// The marker of pruning precedes the deletion, so this order never takes a pruned message for an unreleased one.
		epoch, err := s.getMessageEpoch(number)
		switch err = errors.Join(readError, err); {
		case err != nil:
			return message, err
		case record.IsSigned():
			return record.ToMessage(epoch.CeremonyID), nil
		case !isFound:
			return message, api.Errorf(api.ErrNotFound, "message %d of epoch %d is not released to this node", index, number)
		case epoch.IsCancelled:
			return message, api.Errorf(api.ErrNotFound, "epoch %d was cancelled before message %d was signed", number, index)
		}
		return message, api.Errorf(api.ErrUnavailable, "message %d of epoch %d is released, but this node does not have its signature yet", index, number)
	})
}

// ReleaseMessage returns when the index has message on this node's disk.
func (s *Service) ReleaseMessage(ctx context.Context, number, index uint64, message []byte) error {
	epoch, err := s.getMessageEpoch(number)
	switch {
	case err != nil:
		return err
	case epoch.IsCancelled:
		return api.Errorf(api.ErrConflict, "epoch %d is cancelled, so its messages cannot be released", number)
	}
	claim := attestation.NewMessageClaim(number, index, sha256.Sum256(message))
	var admission attestation.Admission
	s.handleEvent(func(now timing.Instant) (output attestation.Output) {
		output, admission = s.machine.ReleaseMessage(now, claim)
		return output
	})
	switch admission {
	case attestation.AdmissionBacklogged:
		return api.Errorf(api.ErrUnavailable, "epoch %d has %d released messages without a signature; repeat the call later", number, attestation.MaxUnsignedMessages)
	case attestation.AdmissionFull:
		return api.Errorf(api.ErrInvalid, "epoch %d has reached the limit of %d messages", number, attestation.MaxEpochMessages)
	}
	if err := s.queue.WaitForEffects(ctx); err != nil {
		return err
	}
	record, isFound, err := s.readRecord(claim.Key)
	switch {
	case err != nil:
		return err
	case !isFound:
		return api.Errorf(api.ErrPruned, "the messages of epoch %d are pruned", number)
	case record.Claim != claim:
		return api.Errorf(api.ErrConflict, "index %d of epoch %d already has another message: its hash is %x, this one's is %x",
			index, number, record.Content, claim.Content)
	}
	return nil
}
