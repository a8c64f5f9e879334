package sidecar

import (
	"context"

	"github.com/tuvara-chain/tuvara/chainstate"
)

// signVotes has the node sign each open timeout in advance, because a proposal cannot wait. A signature leaves the driver
// only with its entry in Proposal.Timeouts. It signs after each block, because a key replacement changes the voter.
func (d *Driver) signVotes(ctx context.Context, state *finalState) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, kind := range []chainstate.TimeoutKind{chainstate.CeremonyTimeout, chainstate.ValueTimeout} {
		timeout, err := state.GetTimeout(kind)
		if err != nil {
			continue
		}
		client, err := d.newClient()
		if err != nil {
			return err
		}
		reply, err := client.SignStatement(ctx, timeout.EncodeMessage())
		if err != nil {
			return err
		}
		d.mutex.Lock()
		d.votes[kind] = chainstate.SignedVote{Timeout: timeout, Voter: reply.ID, Signature: reply.Signature}
		d.mutex.Unlock()
	}
	return nil
}
