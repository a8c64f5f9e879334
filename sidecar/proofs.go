package sidecar

import (
	"context"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chainstate"
)

// shareProver answers the challenges of the epoch that gives the next value.
type shareProver struct {
	driver *Driver
	submit func(chainstate.ShareProof) error
	// proof answers the last challenge. It has no signatures if the node is no member.
	proof chainstate.ShareProof
}

// proveShares waits for the block after the challenge, because the mempool of a peer that lacks the challenge would
// drop the proof.
func (p *shareProver) proveShares(ctx context.Context, state *finalState) error {
	epoch := state.FindEpoch(state.Spans[0].Epoch)
	if epoch == nil || epoch.Challenge == nil || epoch.Challenge.Height == state.Height {
		return nil
	}
	if p.driver.isCatchingUp() {
		return errCatchingUp
	}
	if p.proof.Epoch != epoch.Number || p.proof.ChallengeHeight != epoch.Challenge.Height {
		client, err := p.driver.newClient()
		if err != nil {
			return err
		}
		proof, err := SignShareProof(ctx, client, epoch, state.committees[epoch.Number])
		if err != nil {
			return err
		}
		p.proof = proof
	}
	if _, err := state.GetOpenChallenge(p.proof); err == nil && len(p.proof.Signatures) > 0 {
		return p.submit(p.proof)
	}
	return nil
}

// SignShareProof has the node answer the challenge of epoch, which must have one. The result has no signatures if the node
// is no member. It asks for the node's ID each time, because a key replacement changes it.
func SignShareProof(ctx context.Context, client *api.Client, epoch *chainstate.Epoch, committee *chainstate.Committee) (chainstate.ShareProof, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	proof := chainstate.ShareProof{Epoch: epoch.Number, ChallengeHeight: epoch.Challenge.Height}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return proof, err
	}
	if proof.ShareIndex = committee.Announcement.ShareIndex(status.ID); proof.ShareIndex == 0 {
		return proof, nil
	}
	partials, err := client.SignShares(ctx, epoch.Number, epoch.Challenge.EncodeMessage(proof.ShareIndex))
	for _, partial := range partials {
		proof.Signatures = append(proof.Signatures, partial.Signature)
	}
	return proof, err
}
