package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
)

type operatorCommand struct{ homeFlag }

func (c *operatorCommand) Run() error {
	nodeConfig, err := c.loadConfig()
	if err == nil {
		fmt.Println(app.GetOperator(getOperatorKey(loadSigner(nodeConfig))))
	}
	return err
}

type registrationArguments struct {
	homeFlag
	Registration string `arg:"" help:"Output of tuvara register."`
}

func (a registrationArguments) sendRegistration(ctx context.Context, sign func(ed25519.PrivateKey, app.RequestScope, []byte) []byte) error {
	registration, err := hex.DecodeString(strings.TrimSpace(a.Registration))
	if err != nil {
		return fmt.Errorf("registration: %w", err)
	}
	return sendOperatorTransaction(ctx, a.homeFlag, func(key ed25519.PrivateKey, scope app.RequestScope) []byte {
		return sign(key, scope, registration)
	})
}

type joinCommand struct{ registrationArguments }

func (c *joinCommand) Run(ctx context.Context) error {
	return c.sendRegistration(ctx, app.NewRegistrationTransaction)
}

type replaceKeyCommand struct{ registrationArguments }

func (c *replaceKeyCommand) Run(ctx context.Context) error {
	return c.sendRegistration(ctx, app.NewKeyReplacementTransaction)
}

type stakeCommand struct {
	homeFlag
	VotingPower int64 `arg:"" help:"New voting power."`
}

func (c *stakeCommand) Run(ctx context.Context) error {
	return sendOperatorTransaction(ctx, c.homeFlag, func(key ed25519.PrivateKey, scope app.RequestScope) []byte {
		return app.NewStakeTransaction(key, scope, c.VotingPower)
	})
}

type leaveCommand struct{ homeFlag }

func (c *leaveCommand) Run(ctx context.Context) error {
	err := sendOperatorTransaction(ctx, c.homeFlag, app.NewLeaveTransaction)
	if err == nil {
		fmt.Println("keep the chain node and the sidecar running until the RPC call /status shows voting_power 0")
	}
	return err
}

// sendOperatorTransaction uses the key and the RPC address of the running node in home.
func sendOperatorTransaction(ctx context.Context, home homeFlag, sign func(key ed25519.PrivateKey, scope app.RequestScope) []byte) error {
	nodeConfig, err := home.loadConfig()
	if err != nil {
		return err
	}
	client, err := newChainClient(nodeConfig.RPC.ListenAddress)
	if err != nil {
		return err
	}
	state, err := client.getState(ctx)
	if err != nil {
		return err
	}
	key := getOperatorKey(loadSigner(nodeConfig))
	account := state.FindAccount(app.GetOperator(key))
	if account == nil {
		return fmt.Errorf("operator %s has no account in the genesis file", app.GetOperator(key))
	}
	scope := state.NewRequestScope(account)
	height, err := client.commitTransaction(ctx, sign(key, scope))
	if err == nil {
		fmt.Printf("accepted in block %d\n", height)
	} else if !errors.Is(err, errRejected) {
		return fmt.Errorf("%w; a block up to %d can still accept the request", err, scope.LastHeight)
	}
	return err
}
