package tuvara

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/client/tx"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/spf13/cobra"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/sidecar"
)

// GetQueryCmd returns "query tuvara". The SDK adds it to an application's command line, with or without AutoCLI.
func (AppModule) GetQueryCmd() *cobra.Command {
	command := &cobra.Command{Use: ModuleName, Short: "Query block randomness", RunE: client.ValidateCmd}
	command.AddCommand(
		newQueryCommand("params", "Show the parameters", cobra.NoArgs, func(ctx context.Context, node QueryClient, _ []string) (proto.Message, error) {
			return node.Params(ctx, &QueryParamsRequest{})
		}),
		newQueryCommand("status", "Show whether blocks get values, and the epochs", cobra.NoArgs, func(ctx context.Context, node QueryClient, _ []string) (proto.Message, error) {
			return node.Status(ctx, &QueryStatusRequest{})
		}),
		newQueryCommand("randomness [HEIGHT]", "Show a block's value; by default the newest", cobra.MaximumNArgs(1), queryRandomness),
		newQueryCommand("committee EPOCH", "Show an epoch's members, announcement and certificate", cobra.ExactArgs(1), queryCommittee),
		newQueryCommand("validator ADDRESS", "Show a validator's key and credits", cobra.ExactArgs(1), func(ctx context.Context, node QueryClient, arguments []string) (proto.Message, error) {
			return node.Validator(ctx, &QueryValidatorRequest{ValidatorAddress: arguments[0]})
		}),
	)
	return command
}

func queryRandomness(ctx context.Context, node QueryClient, arguments []string) (_ proto.Message, err error) {
	var request QueryRandomnessRequest
	if len(arguments) == 1 {
		if request.Height, err = strconv.ParseInt(arguments[0], 10, 64); err != nil {
			return nil, fmt.Errorf("HEIGHT: %w", err)
		}
	}
	return node.Randomness(ctx, &request)
}

func queryCommittee(ctx context.Context, node QueryClient, arguments []string) (proto.Message, error) {
	epoch, err := strconv.ParseUint(arguments[0], 10, 64)
	if err != nil {
		return nil, fmt.Errorf("EPOCH: %w", err)
	}
	return node.Committee(ctx, &QueryCommitteeRequest{Epoch: epoch})
}

func newQueryCommand(usage, summary string, checkArguments cobra.PositionalArgs, query func(context.Context, QueryClient, []string) (proto.Message, error)) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: checkArguments, RunE: func(command *cobra.Command, arguments []string) error {
		clientContext, err := client.GetClientQueryContext(command)
		if err != nil {
			return err
		}
		command.SilenceUsage = true
		response, err := query(command.Context(), NewQueryClient(clientContext), arguments)
		if err != nil {
			return err
		}
		return clientContext.PrintProto(response)
	}}
	flags.AddQueryFlagsToCmd(command)
	return command
}

// GetTxCmd returns "tx tuvara".
func (AppModule) GetTxCmd() *cobra.Command {
	proveShares := newTxCommand("prove-shares TOKEN_FILE", "Have a sidecar answer the current challenge; any account may pay", 1, buildShareProof)
	proveShares.Flags().String("sidecar", defaultSidecarAddress, "Address of the sidecar's HTTP API")
	command := &cobra.Command{Use: ModuleName, Short: "Manage a validator's part in block randomness", RunE: client.ValidateCmd}
	command.AddCommand(
		newTxCommand("register REGISTRATION", `Submit the output of "tuvara register", as the validator's operator`, 1, func(call txCall) (sdk.Msg, error) {
			registration, err := call.decodeRegistration()
			return &MsgRegister{ValidatorAddress: call.validatorAddress, Registration: registration}, err
		}),
		newTxCommand("replace-key REGISTRATION", "Replace the validator's sidecar key", 1, func(call txCall) (sdk.Msg, error) {
			registration, err := call.decodeRegistration()
			return &MsgReplaceKey{ValidatorAddress: call.validatorAddress, Registration: registration}, err
		}),
		newTxCommand("leave", "End the validator's candidacy for committees", 0, func(call txCall) (sdk.Msg, error) {
			return &MsgLeave{ValidatorAddress: call.validatorAddress}, nil
		}),
		proveShares,
		newTxCommand("update-params FILE", `As the authority, submit an edited output of "query tuvara params --output json"`, 1, buildParamsUpdate),
		newTxCommand("reset-selection", "As the authority, draw a lost committee's replacements from the current stakes", 0, func(call txCall) (sdk.Msg, error) {
			return &MsgResetSelection{Authority: call.accountAddress}, nil
		}),
	)
	return command
}

// txCall is one call of a transaction's command. The addresses are those of --from.
type txCall struct {
	command                          *cobra.Command
	clientContext                    client.Context
	arguments                        []string
	accountAddress, validatorAddress string
}

func newTxCommand(usage, summary string, argumentCount int, buildMessage func(txCall) (sdk.Msg, error)) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(argumentCount), RunE: func(command *cobra.Command, arguments []string) error {
		clientContext, err := client.GetClientTxContext(command)
		if err != nil {
			return err
		}
		command.SilenceUsage = true
		signing := clientContext.TxConfig.SigningContext()
		accountAddress, accountErr := signing.AddressCodec().BytesToString(clientContext.FromAddress)
		validatorAddress, validatorErr := signing.ValidatorAddressCodec().BytesToString(clientContext.FromAddress)
		if err := errors.Join(accountErr, validatorErr); err != nil {
			return err
		}
		message, err := buildMessage(txCall{command, clientContext, arguments, accountAddress, validatorAddress})
		if err != nil {
			return err
		}
		return tx.GenerateOrBroadcastTxCLI(clientContext, command.Flags(), message)
	}}
	flags.AddTxFlagsToCmd(command)
	_ = command.MarkFlagRequired(flags.FlagFrom) // The flag exists.
	return command
}

func (c txCall) decodeRegistration() ([]byte, error) {
	registration, err := hex.DecodeString(c.arguments[0])
	if err != nil {
		return nil, fmt.Errorf(`REGISTRATION is not the output of "tuvara register": %w`, err)
	}
	return registration, nil
}

func buildParamsUpdate(call txCall) (sdk.Msg, error) {
	data, err := os.ReadFile(call.arguments[0])
	if err != nil {
		return nil, err
	}
	var file QueryParamsResponse
	if err := call.clientContext.Codec.UnmarshalJSON(data, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", call.arguments[0], err)
	}
	return &MsgUpdateParams{Authority: call.accountAddress, Params: file.Params}, file.Params.Validate()
}

func buildShareProof(call txCall) (sdk.Msg, error) {
	token, err := os.ReadFile(call.arguments[0])
	if err != nil {
		return nil, err
	}
	ctx := call.command.Context()
	epoch, committee, err := queryChallenge(ctx, NewQueryClient(call.clientContext))
	if err != nil {
		return nil, err
	}
	proof, err := sidecar.SignShareProof(ctx, api.NewClient(call.command.Flag("sidecar").Value.String(), string(token)), epoch, committee)
	if err == nil && len(proof.Signatures) == 0 {
		err = fmt.Errorf("the sidecar is no member of epoch %d", epoch.Number)
	}
	return &MsgProveShares{Sender: call.accountAddress, Proof: newShareProof(proof)}, err
}

// queryChallenge returns the fields that sidecar.SignShareProof reads.
func queryChallenge(ctx context.Context, node QueryClient) (*chainstate.Epoch, *chainstate.Committee, error) {
	status, err := node.Status(ctx, &QueryStatusRequest{})
	if err != nil {
		return nil, nil, err
	}
	index := slices.IndexFunc(status.Epochs, func(epoch Epoch) bool { return epoch.Number == status.SigningEpoch && epoch.Challenge != "" })
	if index < 0 {
		return nil, nil, fmt.Errorf("signing_epoch %d has no challenge yet", status.SigningEpoch)
	}
	response, err := node.Committee(ctx, &QueryCommitteeRequest{Epoch: status.SigningEpoch})
	if err != nil {
		return nil, nil, err
	}
	view, committee := status.Epochs[index], &chainstate.Committee{}
	epoch := &chainstate.Epoch{Number: view.Number, Challenge: &chainstate.Challenge{Height: view.ChallengeHeight}}
	err = errors.Join(epoch.Challenge.Value.UnmarshalText([]byte(view.Challenge)), json.Unmarshal([]byte(response.Announcement), &committee.Announcement))
	return epoch, committee, err
}
