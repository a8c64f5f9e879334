package sidecar

import (
	"context"
	"errors"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chainstate"
)

// decision is what the node knows of the outcome of an undecided epoch.
type decision struct {
	epoch       uint64
	certificate []byte
	hasTimedOut bool
}

// fetchRounds requests the missing rounds concurrently, so that a backlog shrinks faster than blocks add to it.
func (d *Driver) fetchRounds(ctx context.Context, state *finalState) error {
	timeout := requestTimeout
	if _, err := state.GetTimeout(chainstate.ValueTimeout); err == nil {
		timeout = overdueRequestTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	client, err := d.newClient()
	if err != nil {
		return err
	}
	missing := state.ListMissingRounds(MaxProposalRoundCount)
	errs := make([]error, len(missing))
	var group sync.WaitGroup
	for index, id := range missing {
		group.Go(func() { errs[index] = d.fetchRound(ctx, client, id, index == 0) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// fetchRound takes only 503 for a missing round. A node that is down, or that answers 404 because the round is not due
// on it, says nothing about the committee.
func (d *Driver) fetchRound(ctx context.Context, client *api.Client, id chainstate.RoundID, isOldest bool) error {
	d.mutex.Lock()
	_, isFetched := d.rounds[id]
	d.mutex.Unlock()
	if isFetched {
		return nil
	}
	round, err := client.GetBeaconRound(ctx, id.Epoch, id.Round) // It waits for a released round.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err == nil {
		d.rounds[id] = round.Signature
	}
	switch {
	case isOldest && errors.Is(err, api.ErrUnavailable):
		d.overdueRound = id
	case id == d.overdueRound:
		d.overdueRound = chainstate.RoundID{}
	}
	return err
}

// fetchDecision returns an error until it has the undecided epoch's certificate, which can also follow a timeout.
func (d *Driver) fetchDecision(ctx context.Context, state *finalState) error {
	epoch := state.FindUndecidedEpoch()
	if epoch == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	result := decision{epoch: epoch.Number}
	defer func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.decision = result
	}()
	client, err := d.newClient()
	if err != nil {
		return err
	}
	certificate, err := client.GetCertificate(ctx, epoch.Number)
	if err == nil {
		result.certificate, err = certificate.MarshalBinary()
		return err
	}
	if _, timeoutErr := state.GetTimeout(chainstate.CeremonyTimeout); timeoutErr == nil && errors.Is(err, api.ErrNotFound) {
		// A node that is down, or that lacks this announcement, says nothing about the ceremony.
		view, viewErr := client.GetEpoch(ctx, epoch.Number)
		result.hasTimedOut = viewErr == nil && view.State == api.StateTimedOut &&
			view.CeremonyID == state.committees[epoch.Number].Announcement.CeremonyID(state.ChainID)
	}
	return err
}
