package views

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

// startWaitTimeout bounds how long a stalled disk delays GetLatestRound.
const startWaitTimeout = time.Second

// BeaconReader answers the API's reads of the beacon. The root package documents their errors.
type BeaconReader struct {
	ChainID string
	Epochs  *epochs.Manager
	Beacon  *beaconservice.Service
}

// GetLatestRound returns the active epoch's newest round.
func (r BeaconReader) GetLatestRound(ctx context.Context) (api.Round, error) {
	// A client that has seen a chain-paced epoch's first round must not get the predecessor's while the start is stored.
	startContext, cancel := context.WithTimeout(ctx, startWaitTimeout)
	defer cancel()
	r.Epochs.WaitForStarts(startContext)
	round, err := r.Beacon.GetLatestRound(ctx)
	if err != nil {
		return api.Round{}, err
	}
	return convertRound(round), nil
}

// GetRound returns a round in drand's format. Round 0 is the newest.
func (r BeaconReader) GetRound(ctx context.Context, epoch, round uint64) (_ api.BeaconRound, err error) {
	var found beacon.Round
	if round == 0 {
		found, err = r.Beacon.GetNewestRound(ctx, epoch)
	} else {
		found, err = r.Beacon.GetRound(ctx, beacon.Key{Epoch: epoch, Round: round})
	}
	if err != nil {
		return api.BeaconRound{}, err
	}
	return api.BeaconRound{Round: found.Round, Randomness: found.Signature.Randomness(), Signature: found.Signature}, nil
}

// GetInfo returns the parameters of an epoch's beacon.
func (r BeaconReader) GetInfo(epoch uint64) (api.BeaconInfo, error) {
	schedule, err := r.Beacon.GetSchedule(epoch)
	if err != nil {
		return api.BeaconInfo{}, err
	}
	certificate, err := r.Epochs.GetCertificate(epoch)
	if err != nil {
		return api.BeaconInfo{}, err
	}
	return api.NewBeaconInfo(r.ChainID, epoch, certificate.CeremonyID, certificate.GroupKey, schedule), nil
}

// GetHealth returns an epoch's newest and due rounds, and also an error if they differ by more than one.
func (r BeaconReader) GetHealth(epoch uint64) (api.BeaconHealth, error) {
	status, err := r.Beacon.GetEpochStatus(epoch)
	if err == nil && status.NewestRound < max(status.DueRound, 1)-1 {
		err = api.Errorf(api.ErrUnavailable, "the newest round of epoch %d is %d, expected %d", epoch, status.NewestRound, status.DueRound)
	}
	return api.BeaconHealth{Current: status.NewestRound, Expected: status.DueRound}, err
}

func convertRound(round beacon.Round) api.Round {
	return api.Round{
		Epoch: round.Epoch, Round: round.Round, Time: round.DueAt.UTC(),
		Randomness: round.Signature.Randomness(), Signature: round.Signature,
	}
}
