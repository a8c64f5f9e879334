package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tuvara-chain/tuvara/lightclient"
	"github.com/tuvara-chain/tuvara/lightclient/calldata"
)

type calldataCommand struct {
	TrustedKey string        `required:"" placeholder:"EPOCH:GROUP_KEY" help:"The key from which all data is verified first. It may end with :CEREMONY_ID."`
	Upstream   string        `default:"${default_api}" placeholder:"URL" help:"A node or follower."`
	Timeout    time.Duration `default:"1m" help:"Limit for all requests together."`
	Proof      bool          `help:"Print only the proof argument, for a consumer contract."`

	Constructor constructorCall `cmd:"" help:"Print the constructor's arguments, which follow the bytecode."`
	Handovers   handoversCall   `cmd:"" help:"Print one call of applyHandover per line, in the order of sending."`
	Round       roundCall       `cmd:"" help:"Print a call of verifyRound."`
	Message     messageCall     `cmd:"" help:"Print a call of verifyMessage."`
}

// printCalls prints the calls that encode returns, or none after an error.
func (c *calldataCommand) printCalls(ctx context.Context, stdout io.Writer, encode func(context.Context, *lightclient.Client) ([]calldata.Call, error)) error {
	first, err := lightclient.ParseTrustedKey(c.TrustedKey)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	calls, err := encode(ctx, lightclient.NewClient(c.Upstream, first))
	if err != nil {
		return err
	}
	for _, call := range calls {
		data := call.Data
		if c.Proof {
			data = call.Proof
		}
		if _, err := fmt.Fprintf(stdout, "0x%x\n", data); err != nil {
			return err
		}
	}
	return nil
}

type constructorCall struct{}

func (*constructorCall) Run(ctx context.Context, stdout io.Writer, parent *calldataCommand) error {
	return parent.printCalls(ctx, stdout, func(_ context.Context, client *lightclient.Client) ([]calldata.Call, error) {
		call, err := calldata.EncodeConstructor(client.GetLatestEpoch().TrustedKey)
		return []calldata.Call{call}, err
	})
}

type handoversCall struct {
	After uint64 `placeholder:"EPOCH" help:"Omit the handovers up to this epoch, such as the contract's latestEpoch."`
}

func (c *handoversCall) Run(ctx context.Context, stdout io.Writer, parent *calldataCommand) error {
	return parent.printCalls(ctx, stdout, func(ctx context.Context, client *lightclient.Client) (calls []calldata.Call, err error) {
		handovers, err := client.FollowHandovers(ctx)
		if err != nil {
			return nil, err
		}
		for _, handover := range handovers {
			if handover.Epoch <= c.After {
				continue
			}
			previous, epochErr := client.GetEpoch(handover.PreviousEpoch)
			call, err := calldata.EncodeHandover(previous.GroupKey, handover)
			if err := errors.Join(epochErr, err); err != nil {
				return nil, err
			}
			calls = append(calls, call)
		}
		return calls, nil
	})
}

type roundCall struct {
	Epoch uint64 `arg:""`
	Round uint64 `arg:""`
}

func (c *roundCall) Run(ctx context.Context, stdout io.Writer, parent *calldataCommand) error {
	return parent.printCalls(ctx, stdout, func(ctx context.Context, client *lightclient.Client) ([]calldata.Call, error) {
		round, err := client.FetchRound(ctx, c.Epoch, c.Round)
		if err != nil {
			return nil, err
		}
		epoch, epochErr := client.GetEpoch(c.Epoch)
		call, err := calldata.EncodeRound(epoch.GroupKey, c.Epoch, c.Round, round.Signature)
		return []calldata.Call{call}, errors.Join(epochErr, err)
	})
}

type messageCall struct {
	Epoch uint64 `arg:""`
	Index uint64 `arg:""`
}

func (c *messageCall) Run(ctx context.Context, stdout io.Writer, parent *calldataCommand) error {
	return parent.printCalls(ctx, stdout, func(ctx context.Context, client *lightclient.Client) ([]calldata.Call, error) {
		message, err := client.FetchMessage(ctx, c.Epoch, c.Index)
		if err != nil {
			return nil, err
		}
		epoch, epochErr := client.GetEpoch(c.Epoch)
		call, err := calldata.EncodeMessage(epoch.GroupKey, message)
		return []calldata.Call{call}, errors.Join(epochErr, err)
	})
}
