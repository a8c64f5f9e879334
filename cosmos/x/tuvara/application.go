package tuvara

import (
	"context"
	"log/slog"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// application adds the inclusion to proposals, and hides it from the wrapped application, whose proposal handlers, ante
// handler and mempool therefore stay as they are.
type application struct {
	servertypes.Application
	keeper *Keeper
	// sidecar is nil on a node without one.
	sidecar *sidecarConnection
}

// WrapApplication returns app with the module's part in consensus. Return the result from the application creator of the
// start command. Every node needs it; a validator also sets tuvara.token-file and tuvara.address in app.toml.
func (k *Keeper) WrapApplication(app servertypes.Application, logger Logger, options servertypes.AppOptions) servertypes.Application {
	wrapper := &application{Application: app, keeper: k}
	if config := readSidecarConfig(options); config.TokenFile != "" {
		config.Logger = slog.New(logHandler{logger: logger}).With("module", "x/"+ModuleName)
		wrapper.sidecar = newSidecarConnection(config)
	} else {
		logger.Info("this node drives no Tuvara sidecar; a validator must set "+tokenFileOption+" in app.toml", "module", "x/"+ModuleName)
	}
	return wrapper
}

// Info is the first call after a restart and after a state sync. The sidecar needs that state at once: it keeps releases
// only in memory, and a halted chain has no next block.
func (a *application) Info(request *abci.RequestInfo) (*abci.ResponseInfo, error) {
	response, err := a.Application.Info(request)
	if err != nil {
		return nil, err
	}
	return response, a.updateSidecar(response.LastBlockHeight)
}

func (a *application) PrepareProposal(request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if a.sidecar == nil {
		return a.Application.PrepareProposal(request)
	}
	transactions, err := a.encodeOwnInclusion(request)
	if err != nil {
		return nil, err
	}
	remainder := *request
	remainder.MaxTxBytes -= measureTransactions(transactions...)
	response, err := a.Application.PrepareProposal(&remainder)
	if err != nil {
		return nil, err
	}
	// If the application's handler fails, the SDK returns all transactions of the request, whatever their size.
	for _, transaction := range response.Txs {
		if remainder.MaxTxBytes -= measureTransactions(transaction); remainder.MaxTxBytes < 0 {
			break
		}
		transactions = append(transactions, transaction)
	}
	return &abci.ResponsePrepareProposal{Txs: transactions}, nil
}

// encodeOwnInclusion returns one transaction or none. If the whole inclusion does not fit into a block, the rounds may.
func (a *application) encodeOwnInclusion(request *abci.RequestPrepareProposal) ([][]byte, error) {
	whole := a.sidecar.getInclusion()
	for _, inclusion := range []*MsgInclude{whole, {Rounds: whole.Rounds}} {
		if inclusion.Size() == 0 {
			break
		}
		transaction, err := a.keeper.encodeInclusion(*inclusion, request.Height)
		if err != nil || measureTransactions(transaction) <= request.MaxTxBytes {
			return [][]byte{transaction}, err
		}
		a.sidecar.logger.Error("the inclusion exceeds the block: raise block.max_bytes", "size", len(transaction), "limit", request.MaxTxBytes)
	}
	return nil, nil
}

func measureTransactions(transactions ...[]byte) int64 {
	return cmttypes.ComputeProtoSizeForTxs(cmttypes.ToTxs(transactions))
}

// ProcessProposal accepts any inclusion, because BeginBlock ignores what is invalid. It may start an optimistic execution.
func (a *application) ProcessProposal(request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	remainder := *request
	remainder.Txs = a.extractInclusion(request.Txs, request.Height, request.Hash)
	return a.Application.ProcessProposal(&remainder)
}

func (a *application) ExtendVote(ctx context.Context, request *abci.RequestExtendVote) (*abci.ResponseExtendVote, error) {
	remainder := *request
	_, remainder.Txs = a.keeper.splitInclusion(request.Txs, request.Height)
	return a.Application.ExtendVote(ctx, &remainder)
}

func (a *application) FinalizeBlock(request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	remainder := *request
	remainder.Txs = a.extractInclusion(request.Txs, request.Height, request.Hash)
	response, err := a.Application.FinalizeBlock(&remainder)
	a.keeper.inclusions.Clear()
	if err != nil {
		return nil, err
	}
	whole := *response
	if len(remainder.Txs) < len(request.Txs) {
		action := abci.EventAttribute{Key: sdk.AttributeKeyAction, Value: sdk.MsgTypeURL(&MsgInclude{}), Index: true}
		result := &abci.ExecTxResult{Events: []abci.Event{{Type: sdk.EventTypeMessage, Attributes: []abci.EventAttribute{action}}}}
		whole.TxResults = append([]*abci.ExecTxResult{result}, response.TxResults...)
	}
	return &whole, a.updateSidecar(request.Height)
}

// extractInclusion passes the block's inclusion to the keeper, and returns the other transactions.
func (a *application) extractInclusion(transactions [][]byte, height int64, blockHash []byte) [][]byte {
	inclusion, others := a.keeper.splitInclusion(transactions, height)
	if inclusion != nil {
		a.keeper.inclusions.Store(string(blockHash), inclusion)
	}
	return others
}

// updateSidecar reads the root store, which has only final blocks: FinalizeBlock writes to it, and an optimistic execution
// does not. So a round's release need not wait for the commit.
func (a *application) updateSidecar(finalHeight int64) error {
	if a.sidecar == nil || finalHeight <= a.sidecar.getHeight() {
		return nil
	}
	ctx := sdk.NewContext(a.CommitMultiStore().CacheMultiStore(), sdk.Context{}.BlockHeader(), false, nil)
	if hasState, err := a.keeper.params.Has(ctx); err != nil || !hasState {
		return err // An upgrade in the next block adds the module.
	}
	return a.sidecar.update(a.keeper.newMachine(ctx))
}

func (a *application) Close() error {
	if a.sidecar != nil {
		a.sidecar.close()
	}
	return a.Application.Close()
}
