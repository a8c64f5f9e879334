package clienttest

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/big"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/chaintest/proofs"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/lightclient"
	"github.com/tuvara-chain/tuvara/lightclient/calldata"
)

const (
	home           proofs.Chain = "tuvara-test"
	maxRoundGas                 = 184_000
	maxHandoverGas              = 295_000
	keySize                     = 2 * fp.Bytes
	signatureEnd                = 6 * fp.Bytes
)

var resultByError = map[error]proofs.Result{
	nil:                                proofs.Valid,
	RevertError("InvalidProof"):        proofs.Invalid,
	RevertError("InvalidKey"):          proofs.Invalid,
	RevertError("PrecompileFailed"):    proofs.Invalid,
	RevertError("UntrustedEpoch"):      proofs.UntrustedEpoch,
	RevertError("ExpiredEpoch"):        proofs.ExpiredEpoch,
	RevertError("ConflictingHandover"): proofs.Conflict,
}

func deployWithKey(t testing.TB, fork Fork, first lightclient.TrustedKey) *Contract {
	constructor, err := calldata.EncodeConstructor(first)
	require.NoError(t, err)
	contract, err := deployContract(t, fork, constructor.Data)
	require.NoError(t, err)
	return contract
}

// encodeStep supplies the signer's true key, so that only the step's own defect can make the call fail.
func encodeStep(step proofs.Step) (calldata.Call, error) {
	switch {
	case step.Handover != nil:
		return calldata.EncodeHandover(home.GetKey(step.Handover.PreviousEpoch).GroupKey, *step.Handover)
	case step.Message != nil:
		return calldata.EncodeMessage(home.GetKey(step.Message.Epoch).GroupKey, *step.Message)
	}
	return calldata.EncodeRound(home.GetKey(step.Round.Epoch).GroupKey, step.Round.Epoch, step.Round.Round, step.Round.Signature)
}

func mustEncode(t testing.TB, step proofs.Step) calldata.Call {
	call, err := encodeStep(step)
	require.NoError(t, err)
	return call
}

func TestContractGivesResultsOfVectors(t *testing.T) {
	data, err := os.ReadFile("../vectors.json")
	require.NoError(t, err)
	var scenarios []proofs.Scenario
	require.NoError(t, json.Unmarshal(data, &scenarios))
	var withoutCallData []string
	for _, scenario := range scenarios {
		first, err := lightclient.ParseTrustedKey(scenario.TrustedKey)
		require.NoError(t, err)
		contract := deployWithKey(t, Osaka, first)
		for _, step := range scenario.Steps {
			call, err := encodeStep(step)
			if err != nil || step.Handover != nil && !time.Unix(0, step.Handover.EpochStart.UnixNano()).Equal(step.Handover.EpochStart) {
				withoutCallData = append(withoutCallData, step.Name)
				continue
			}
			output, err := contract.Send(call.Data)
			if resultByError[err] != step.Result {
				t.Errorf("%s: %s: error is %v, expected the result %s", scenario.Name, step.Name, err, step.Result)
			}
			if err == nil && step.Round != nil && chain.Hash(output) != step.Round.Randomness {
				t.Errorf("%s: %s: randomness is %x, expected %s", scenario.Name, step.Name, output, step.Round.Randomness)
			}
		}
	}
	// These are defects of the JSON or the compressed form. TestContractAcceptsOneEncodingOfEachProof has those of call data.
	expected := []string{"start 2^64 ns later", "without the compression flag", "with the infinity flag", "coordinate plus the modulus"}
	if !slices.Equal(withoutCallData, expected) {
		t.Errorf("the steps without call data are %q, expected %q", withoutCallData, expected)
	}
}

// listProofVariants changes each byte, and gives each coordinate its other residues and signs, and each point the value 0.
func listProofVariants(proof []byte) (variants [][]byte) {
	addVariant := func(offset int, replacement []byte) {
		variant := slices.Clone(proof)
		copy(variant[offset:], replacement)
		variants = append(variants, variant)
	}
	for offset, value := range proof {
		addVariant(offset, []byte{value ^ 1})
	}
	for offset := 0; offset+fp.Bytes <= len(proof); offset += fp.Bytes {
		coordinate := new(big.Int).SetBytes(proof[offset:][:fp.Bytes])
		addVariant(offset, new(big.Int).Add(fp.Modulus(), coordinate).FillBytes(make([]byte, fp.Bytes)))
		addVariant(offset, new(big.Int).Sub(fp.Modulus(), coordinate).FillBytes(make([]byte, fp.Bytes)))
		for _, flag := range []byte{0x80, 0x40, 0x20, 0xa0} {
			addVariant(offset, []byte{proof[offset] | flag})
		}
	}
	addVariant(keySize, make([]byte, signatureEnd-keySize))
	addVariant(0, make([]byte, signatureEnd))
	return append(variants, nil, proof[:len(proof)-1], append(slices.Clone(proof), 0))
}

func TestContractAcceptsOneEncodingOfEachProof(t *testing.T) {
	contract := deployWithKey(t, Osaka, lightclient.TrustedKey{Epoch: 1, GroupKey: home.GetKey(1).GroupKey})
	for _, step := range []proofs.Step{{Round: new(home.SignRound(1, 1))}, {Message: new(home.SignMessage(1, 1, "root"))}, {Handover: new(home.SignHandover(1, 2))}} {
		call := mustEncode(t, step)
		function, err := contract.ABI.MethodById(call.Data)
		require.NoError(t, err)
		arguments, err := function.Inputs.Unpack(call.Data[4:])
		require.NoError(t, err)
		if expected, err := contract.ABI.Pack(function.Name, arguments...); err != nil || !bytes.Equal(call.Data, expected) {
			t.Errorf("call data is %x, expected %x (error %v)", call.Data, expected, err)
		}
		for _, variant := range listProofVariants(call.Proof) {
			arguments[len(arguments)-1] = variant
			if _, err := contract.Call(function.Name, arguments...); resultByError[errors.Unwrap(err)] != proofs.Invalid {
				t.Errorf("%s with the proof %x: error is %v", function.Name, variant, err)
			}
		}
		_, err = contract.Send(call.Data)
		require.NoError(t, err)
	}
}

func TestContractRefusesValidProofUnderUntrustedKey(t *testing.T) {
	const foreign proofs.Chain = "another-chain"
	call, err := calldata.EncodeRound(foreign.GetKey(1).GroupKey, 1, 1, foreign.SignRound(1, 1).Signature)
	require.NoError(t, err)
	if _, err := deployWithKey(t, Osaka, home.GetKey(1)).Send(call.Data); !errors.Is(err, RevertError("InvalidProof")) {
		t.Errorf("error is %v, expected InvalidProof", err)
	}
}

func TestContractRefusesIdentityAsKey(t *testing.T) {
	identity := home.SignHandover(1, 2)
	// The contract compresses 96 zero bytes to this.
	identity.GroupKey = chain.Point{0x80}
	identity.Signature = home.Sign(1, identity.SigningBytes())
	handover := mustEncode(t, proofs.Step{Handover: &identity})
	clear(handover.Data[len(handover.Data)-keySize:])
	_, handoverErr := deployWithKey(t, Osaka, home.GetKey(1)).Send(handover.Data)

	constructor, err := calldata.EncodeConstructor(home.GetKey(1))
	require.NoError(t, err)
	clear(constructor.Data[len(constructor.Data)-keySize:])
	_, constructorErr := deployContract(t, Osaka, constructor.Data)
	if !errors.Is(handoverErr, RevertError("InvalidKey")) || !errors.Is(constructorErr, RevertError("InvalidKey")) {
		t.Errorf("errors are %v and %v, expected InvalidKey twice", handoverErr, constructorErr)
	}
}

func TestDeploymentFailsWithoutPrecompiles(t *testing.T) {
	constructor, err := calldata.EncodeConstructor(home.GetKey(1))
	require.NoError(t, err)
	if _, err := deployContract(t, Cancun, constructor.Data); !errors.Is(err, RevertError("PrecompileFailed")) {
		t.Errorf("error is %v, expected PrecompileFailed", err)
	}
}

// Gas is deterministic, so its limits can be a test.
func TestGasStaysBelowLimits(t *testing.T) {
	for name, fork := range map[string]Fork{"Prague": Prague, "Osaka": Osaka} {
		contract := deployWithKey(t, fork, home.GetKey(1))
		t.Logf("%s: deployment: %d gas", name, contract.UsedGas)
		for _, test := range []struct {
			name   string
			step   proofs.Step
			maxGas uint64
		}{
			{"handover", proofs.Step{Handover: new(home.SignHandover(1, 2))}, maxHandoverGas},
			{"round", proofs.Step{Round: new(home.SignRound(2, 1))}, maxRoundGas},
			{"message", proofs.Step{Message: new(home.SignMessage(2, 1, "root"))}, maxRoundGas},
		} {
			data := mustEncode(t, test.step).Data
			_, err := contract.Send(data)
			require.NoError(t, err)
			intrinsicGas := uint64(21_000 + 16*len(data) - 12*bytes.Count(data, []byte{0}))
			t.Logf("%s: %s: %d gas, %d as a transaction", name, test.name, contract.UsedGas, contract.UsedGas+intrinsicGas)
			if contract.UsedGas >= test.maxGas {
				t.Errorf("%s: %s uses %d gas, expected less than %d", name, test.name, contract.UsedGas, test.maxGas)
			}
		}
	}
}
