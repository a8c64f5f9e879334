package app

import (
	"context"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
)

// sidecarTimeout is well below CometBFT's timeout_propose, so that a stalled sidecar does not cost a proposal.
const sidecarTimeout = 500 * time.Millisecond

// PrepareProposal puts the certificate and the rounds that the chain waits for before the mempool's transactions.
// What this validator's sidecar lacks is left to a later proposer.
func (a *Application) PrepareProposal(ctx context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	sidecarContext, cancel := context.WithTimeout(ctx, sidecarTimeout)
	defer cancel()
	transactions := slices.Concat(a.fetchCertificate(sidecarContext), a.fetchRounds(sidecarContext), request.Txs)
	request.Txs = transactions[:min(len(transactions), maxTransactionCount)]
	return a.BaseApplication.PrepareProposal(ctx, request) // It applies MaxTxBytes.
}

func (a *Application) fetchCertificate(ctx context.Context) (transactions [][]byte) {
	epoch := a.state.FindUndecidedEpoch()
	if epoch == nil {
		return nil
	}
	certificate, err := a.sidecar.GetCertificate(ctx, epoch.Announcement.Epoch)
	if err != nil {
		return nil
	}
	data, err := certificate.MarshalBinary()
	if err != nil {
		return nil
	}
	return [][]byte{append([]byte{kindCertificate}, data...)}
}

func (a *Application) fetchRounds(ctx context.Context) (transactions [][]byte) {
	for _, request := range a.state.Requests {
		if time.Now().Before(request.DueTime) {
			break
		}
		round, err := a.sidecar.GetBeaconRound(ctx, request.Epoch, request.Round)
		if err != nil {
			break
		}
		transactions = append(transactions, append([]byte{kindRound}, round.Signature[:]...))
	}
	return transactions
}
