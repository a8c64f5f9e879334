package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// earlyRequestTolerance is how long before a round's time a request waits instead of failing, as on a validator.
	earlyRequestTolerance = time.Second
	// latestWaitTimeout bounds the wait for the first round of a new epoch.
	latestWaitTimeout = time.Second
)

// getEpoch explains an unknown epoch to a client.
func (f *Follower) getEpoch(number uint64) (*epochState, error) {
	epoch, err := f.archive.getEpoch(number)
	switch {
	case err == nil:
		return epoch, nil
	case number < f.archive.trustedEpoch:
		return nil, api.Errorf(api.ErrNotFound, "epoch %d precedes this follower's trusted key, which is that of epoch %d", number, f.archive.trustedEpoch)
	}
	if err := f.CheckReady(); err != nil {
		return nil, fmt.Errorf("epoch %d may exist: %w", number, err)
	}
	return nil, api.Errorf(api.ErrNotFound, "this follower has no handover to epoch %d", number)
}

func (f *Follower) getRetainedEpoch(number uint64) (*epochState, error) {
	epoch, err := f.getEpoch(number)
	if err == nil && epoch.isPruned {
		return nil, api.Errorf(api.ErrPruned, "the rounds, messages and announcement of epoch %d are pruned", number)
	}
	return epoch, err
}

// GetLatestRound returns the highest round of the highest epoch. No signature says that no later round exists, so the
// reply needs a schedule by which the round is recent, or else a synced upstream.
func (f *Follower) GetLatestRound(ctx context.Context) (api.Round, error) {
	epoch := f.archive.getActiveEpoch()
	if epoch.highestRound == 0 || epoch.newest.Round != epoch.highestRound {
		ctx, cancel := context.WithTimeout(ctx, latestWaitTimeout)
		defer cancel()
		_, _ = f.getRound(ctx, epoch.number, 0) // The state below shows the result.
		epoch = f.archive.getActiveEpoch()
	}
	switch {
	case epoch.newest.Round == 0:
		return api.Round{}, api.Errorf(api.ErrUnavailable, "this follower has no round of the active epoch %d yet", epoch.number)
	case !epoch.hasSchedule():
		if err := f.CheckReady(); err != nil {
			return api.Round{}, fmt.Errorf("round %d of epoch %d may not be the latest: %w", epoch.newest.Round, epoch.number, err)
		}
	case time.Now().After(epoch.getStaleTime()):
		return api.Round{}, api.Errorf(api.ErrUnavailable, "the newest round, %d of epoch %d, was due at %s, more than two periods of %s ago",
			epoch.newest.Round, epoch.number, epoch.newest.Time.Format(time.RFC3339), epoch.period)
	}
	return epoch.newest, nil
}

// GetLatestBeaconRound returns the highest round that the follower holds of an epoch.
func (f *Follower) GetLatestBeaconRound(ctx context.Context, epoch uint64) (api.BeaconRound, error) {
	return f.GetBeaconRound(ctx, epoch, 0)
}

// GetBeaconRound returns one round, and fetches it if necessary. Round 0 is the newest.
func (f *Follower) GetBeaconRound(ctx context.Context, epoch, round uint64) (api.BeaconRound, error) {
	found, err := f.getRound(ctx, epoch, round)
	return api.BeaconRound{Round: found.Round, Randomness: found.Randomness, Signature: found.Signature}, err
}

func (f *Follower) getRound(ctx context.Context, number, round uint64) (api.Round, error) {
	epoch, err := f.getRetainedEpoch(number)
	if err != nil {
		return api.Round{}, err
	}
	round = cmp.Or(round, epoch.highestRound)
	missing, found := f.archive.findRound(epoch, round)
	if found {
		return missing, nil
	}
	if round > epoch.highestRound && time.Until(missing.Time) > earlyRequestTolerance {
		return api.Round{}, api.Errorf(api.ErrNotFound, "round %d of epoch %d is not due until %s", round, number, missing.Time.Format(time.RFC3339))
	}
	fetchErr := f.fetcher.fetchShared(ctx, itemKey{api.EventRound, number, round}, func(ctx context.Context, client *api.Client) error {
		return copyRound(ctx, client, f.archive, roundKey{number, round})
	})
	epoch, err = f.getRetainedEpoch(number)
	if err != nil {
		return api.Round{}, err
	}
	if fetched, found := f.archive.findRound(epoch, cmp.Or(round, epoch.highestRound)); found {
		return fetched, nil
	}
	round = max(round, 1)
	if round <= epoch.getDueRound(time.Now()) {
		fetchErr = errNotDelivered
	}
	return api.Round{}, explainMissingItem(fmt.Sprintf("round %d of epoch %d", round, number), fetchErr)
}

func explainMissingItem(item string, fetchErr error) error {
	if errors.Is(fetchErr, errAbsent) {
		return api.Errorf(api.ErrNotFound, "%s is not known to be due, and %w", item, fetchErr)
	}
	return api.Errorf(api.ErrUnavailable, "%s is not ready: %w", item, cmp.Or(fetchErr, errNotDelivered))
}

// GetBeaconInfo returns drand's info, if a handover or the trusted key proves each of its fields.
func (f *Follower) GetBeaconInfo(number uint64) (api.BeaconInfo, error) {
	epoch, err := f.getEpoch(number)
	switch {
	case err != nil:
	case epoch.info != nil:
		return *epoch.info, nil
	case epoch.period == chain.ChainPaced:
		err = errChainPaced
	case epoch.ceremonyID == chain.Hash{}:
		err = errNoCeremonyID
	case epoch.announcement != nil:
		err = errNoPeriod
	default:
		err = errNoAnnouncement
	}
	return api.BeaconInfo{}, err
}

// These errors are constant, because each request for a round also asks for the info.
var (
	errChainPaced   = api.Errorf(api.ErrConflict, "the epoch is chain-paced, so its rounds have no period and no times")
	errNoCeremonyID = api.Errorf(api.ErrConflict, "nothing proves the start and period of the trusted key's epoch: "+
		"start the follower with --trusted-key EPOCH:GROUP_KEY:CEREMONY_ID")
	errNoPeriod       = api.Errorf(api.ErrConflict, "the epoch has protocol version 1, whose ceremony ID does not prove its period")
	errNoAnnouncement = api.Errorf(api.ErrUnavailable, "no upstream has delivered the epoch's announcement and info; a chain-paced epoch has no info")
)

// GetAnnouncement returns the announcement of a clock-paced epoch, with which another follower proves the chain ID.
func (f *Follower) GetAnnouncement(number uint64) (*chain.Announcement, error) {
	epoch, err := f.getRetainedEpoch(number)
	switch {
	case err != nil:
		return nil, err
	case epoch.needsAnnouncement():
		return nil, errNoAnnouncement
	case epoch.announcement == nil:
		return nil, api.Errorf(api.ErrNotFound, "a follower holds only the announcements of clock-paced epochs with a proven ceremony ID")
	}
	return epoch.announcement.Normalize()
}

// GetBeaconHealth returns an epoch's newest and due rounds, and also [api.ErrUnavailable] if they differ by more than one,
// or if only a synced upstream could show that they do not.
func (f *Follower) GetBeaconHealth(number uint64) (api.BeaconHealth, error) {
	epoch, err := f.getRetainedEpoch(number)
	if err != nil {
		return api.BeaconHealth{}, err
	}
	health := api.BeaconHealth{Current: epoch.highestRound, Expected: epoch.getDueRound(time.Now())}
	switch {
	case health.Expected-health.Current > 1:
		err = api.Errorf(api.ErrUnavailable, "the newest round of epoch %d is %d, expected %d", number, health.Current, health.Expected)
	case !epoch.hasSchedule():
		err = f.CheckReady()
	}
	return health, err
}

// GetHandover returns the handover from the highest previous epoch, as a validator does.
func (f *Follower) GetHandover(_ context.Context, number uint64) (api.Handover, error) {
	epoch, err := f.getEpoch(number)
	if err != nil {
		return api.Handover{}, err
	}
	if len(epoch.handovers) == 0 {
		return api.Handover{}, api.Errorf(api.ErrNotFound, "epoch %d has this follower's trusted key, so it cannot verify a handover to it", number)
	}
	return epoch.handovers[len(epoch.handovers)-1], nil
}

// ListHandovers returns one page of the handovers to the epochs above afterEpoch.
func (f *Follower) ListHandovers(afterEpoch uint64) ([]api.Handover, error) {
	return f.archive.listHandovers(afterEpoch), nil
}

// GetMessage returns a message's signature, and fetches it if necessary.
func (f *Follower) GetMessage(ctx context.Context, epoch, index uint64) (api.MessageSignature, error) {
	if _, err := f.getRetainedEpoch(epoch); err != nil {
		return api.MessageSignature{}, err
	}
	if message, found := f.archive.directory.readMessage(epoch, index); found {
		return message, nil
	}
	err := f.fetcher.fetchShared(ctx, itemKey{api.EventMessage, epoch, index}, func(ctx context.Context, client *api.Client) error {
		message, err := client.GetMessage(ctx, epoch, index)
		if err != nil {
			return err
		}
		// The signature then fails unless it is for the requested message.
		message.Epoch, message.Index = epoch, index
		return f.archive.addMessage(message)
	})
	if message, found := f.archive.directory.readMessage(epoch, index); found {
		return message, nil
	}
	return api.MessageSignature{}, explainMissingItem(fmt.Sprintf("message %d of epoch %d", index, epoch), err)
}
