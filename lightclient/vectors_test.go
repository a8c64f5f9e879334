package lightclient_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/big"
	"os"
	"testing"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	. "github.com/tuvara-chain/tuvara/internal/chaintest/proofs" //nolint:revive // The tables use its names on each line.
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/lightclient"
	"github.com/tuvara-chain/tuvara/verifier"
)

const (
	vectorsPath       = "../clients/vectors.json"
	home        Chain = "tuvara-test"
	foreign     Chain = "another-chain"
	signFlag          = 0x20
)

var shouldUpdate = flag.Bool("update", false, "rewrite "+vectorsPath)

func TestVectorsAreCurrent(t *testing.T) {
	expected, err := json.MarshalIndent(buildScenarios(t), "", " ")
	require.NoError(t, err)
	expected = append(expected, '\n')
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(vectorsPath, expected, 0o644))
	}
	if stored, err := os.ReadFile(vectorsPath); err != nil || !bytes.Equal(stored, expected) {
		t.Errorf("%s differs from the generated vectors (error %v); run with -update", vectorsPath, err)
	}
}

func TestVerifierGivesResultsOfVectors(t *testing.T) {
	data, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	var scenarios []Scenario
	require.NoError(t, json.Unmarshal(data, &scenarios))
	for _, scenario := range scenarios {
		first, err := lightclient.ParseTrustedKey(scenario.TrustedKey)
		require.NoError(t, err)
		epochs := lightclient.NewVerifier(first)
		for _, step := range scenario.Steps {
			if err := performStep(t, epochs, step); classifyError(err) != step.Result {
				t.Errorf("%s: %s: error is %v, expected the result %s", scenario.Name, step.Name, err, step.Result)
			}
		}
	}
}

func performStep(t *testing.T, epochs *lightclient.Verifier, step Step) error {
	switch {
	case step.Handover != nil:
		return epochs.ApplyHandover(*step.Handover)
	case step.Message != nil:
		return epochs.VerifyMessage(*step.Message)
	}
	randomness, err := epochs.VerifyRound(step.Round.Epoch, step.Round.Round, step.Round.Signature)
	if err == nil && randomness != step.Round.Randomness {
		t.Errorf("%s: randomness is %s, expected %s", step.Name, randomness, step.Round.Randomness)
	}
	return err
}

func classifyError(err error) Result {
	switch {
	case err == nil:
		return Valid
	case errors.Is(err, lightclient.ErrUntrustedEpoch):
		return UntrustedEpoch
	case errors.Is(err, lightclient.ErrExpiredEpoch):
		return ExpiredEpoch
	case errors.Is(err, lightclient.ErrConflict):
		return Conflict
	}
	return Invalid
}

type (
	handover = verifier.Handover
	message  = verifier.SignedMessage
)

// newStep applies edits to value.
func newStep[Value handover | Round | message](name string, result Result, value Value, edits ...func(*Value)) Step {
	for _, edit := range edits {
		edit(&value)
	}
	step := Step{Name: name, Result: result}
	step.Handover, _ = any(&value).(*handover)
	step.Round, _ = any(&value).(*Round)
	step.Message, _ = any(&value).(*message)
	return step
}

func signAgain(h *handover) { h.Signature = home.Sign(h.PreviousEpoch, h.SigningBytes()) }

func buildScenarios(t *testing.T) []Scenario {
	bareKey := fmt.Sprintf("1:%s", home.GetKey(1).GroupKey)
	const aboveFloat = 1<<53 + 1
	return []Scenario{
		{Name: "succession", TrustedKey: bareKey, Steps: []Step{
			newStep("round of the first epoch", Valid, home.SignRound(1, 1)),
			newStep("round before its handover", UntrustedEpoch, home.SignRound(2, 1)),
			newStep("message before its handover", UntrustedEpoch, home.SignMessage(2, 0, "root")),
			newStep("skipped handover", UntrustedEpoch, home.SignHandover(2, 3)),
			newStep("chain-paced successor", Valid, home.SignHandover(1, 2)),
			newStep("clock-paced successor", Valid, home.SignHandover(2, 3)),
			newStep("successor behind a failed epoch", Valid, home.SignHandover(3, 5)),
			newStep("exact replay", Valid, home.SignHandover(1, 2)),
			newStep("replay with a wrong signature", Invalid, home.SignHandover(1, 2), func(h *handover) { h.Signature[0] ^= signFlag }),
			newStep("round of the latest epoch", Valid, home.SignRound(5, 7)),
			newStep("round of an ended epoch", Valid, home.SignRound(2, 7)),
			newStep("round of the failed epoch", UntrustedEpoch, home.SignRound(4, 1)),
			newStep("message", Valid, home.SignMessage(5, 0, "root")),
		}},
		{Name: "two successors", TrustedKey: bareKey, Steps: []Step{
			newStep("later successor", Valid, home.SignHandover(1, 3)),
			newStep("earlier successor", Valid, home.SignHandover(1, 2)),
			newStep("second predecessor", Valid, home.SignHandover(2, 3)),
			newStep("successor of the earlier one", Valid, home.SignHandover(2, 4)),
			newStep("round of the earlier one", Valid, home.SignRound(2, 1)),
			newStep("signed with another key", Conflict, home.SignHandover(1, 3), func(h *handover) { h.GroupKey = foreign.GetKey(3).GroupKey }, signAgain),
			newStep("signed with another ceremony", Conflict, home.SignHandover(1, 3), func(h *handover) { h.CeremonyID[0]++ }, signAgain),
			newStep("signed with another start", Conflict, home.SignHandover(1, 3), func(h *handover) { h.EpochStart = h.EpochStart.Add(1) }, signAgain),
			newStep("signed with another period", Conflict, home.SignHandover(1, 3), func(h *handover) { h.BeaconPeriod *= 2 }, signAgain),
			newStep("round of the later one", Valid, home.SignRound(3, 1)),
		}},
		{Name: "forged handovers", TrustedKey: bareKey, Steps: buildForgedHandovers(t)},
		{Name: "forged rounds", TrustedKey: bareKey, Steps: buildForgedRounds(t)},
		{Name: "messages under a bare key", TrustedKey: bareKey, Steps: buildForgedMessages()},
		{Name: "messages under a key with its ceremony", TrustedKey: home.GetKey(1).String(), Steps: []Step{
			newStep("message", Valid, home.SignMessage(1, 4, "root")),
			newStep("signed for another ceremony", Invalid, home.SignMessage(1, 4, "root"), signForForeignCeremony),
		}},
		{Name: "64-bit numbers", TrustedKey: home.GetKey(0).String(), Steps: []Step{
			newStep("epoch 2^53+1", Valid, home.SignHandover(0, aboveFloat)),
			newStep("its nearest float", UntrustedEpoch, home.SignRound(aboveFloat, 1), func(r *Round) { r.Epoch-- }),
			newStep("largest values", Valid, home.SignHandover(aboveFloat, math.MaxUint64), func(h *handover) {
				h.EpochStart = time.Unix(0, math.MaxInt64).UTC()
				h.BeaconPeriod = chain.BeaconPeriod(366 * 24 * time.Hour)
			}, signAgain),
			newStep("start with an offset", Valid, home.SignHandover(0, 1), func(h *handover) {
				h.EpochStart = time.Unix(1_800_000_000, 5e8).In(time.FixedZone("", -9000))
			}, signAgain),
			newStep("largest round", Valid, home.SignRound(math.MaxUint64, math.MaxUint64)),
			newStep("largest index", Valid, home.SignMessage(aboveFloat, math.MaxUint64, "")),
		}},
		{Name: "succession window", TrustedKey: bareKey, Steps: buildWindowSteps()},
	}
}

func buildForgedHandovers(t *testing.T) []Step {
	valid := home.SignHandover(2, 3)
	return []Step{
		newStep("predecessor", Valid, home.SignHandover(1, 2)),
		newStep("from another chain", Invalid, foreign.SignHandover(2, 3)),
		newStep("signed by itself", Invalid, valid, func(h *handover) { h.Signature = home.Sign(3, h.SigningBytes()) }),
		newStep("replayed for another predecessor", Invalid, valid, func(h *handover) { h.PreviousEpoch = 1 }),
		newStep("replayed for another epoch", Invalid, valid, func(h *handover) { h.Epoch = 4 }),
		newStep("other ceremony", Invalid, valid, func(h *handover) { h.CeremonyID[31]++ }),
		newStep("other key", Invalid, valid, func(h *handover) { h.GroupKey = foreign.GetKey(3).GroupKey }),
		newStep("negated key", Invalid, valid, func(h *handover) { h.GroupKey[0] ^= signFlag }),
		newStep("start 1 ns later", Invalid, valid, func(h *handover) { h.EpochStart = h.EpochStart.Add(1) }),
		newStep("start 2^64 ns later", Invalid, valid, func(h *handover) { h.EpochStart = h.EpochStart.Add(math.MaxInt64).Add(math.MaxInt64).Add(2) }),
		newStep("other period", Invalid, valid, func(h *handover) { h.BeaconPeriod = chain.ChainPaced }),
		newStep("signature at infinity", Invalid, valid, func(h *handover) { h.Signature = beacon.Signature{0xc0} }),
		newStep("signature outside the subgroup", Invalid, valid, func(h *handover) { h.Signature = addTorsion(t, h.Signature) }),
		newStep("signature of a round", Invalid, valid, func(h *handover) { h.Signature = home.SignRound(2, 3).Signature }),
		newStep("signature of the signing API", Invalid, valid, func(h *handover) { h.Signature = home.Sign(2, beacon.UserMessage(h.SigningBytes())) }),
		newStep("signed key at infinity", Invalid, valid, func(h *handover) { h.GroupKey = chain.Point{0xc0} }, signAgain),
		// The point with x = 0 has order 3.
		newStep("signed key outside the subgroup", Invalid, valid, func(h *handover) { h.GroupKey = chain.Point{0x80} }, signAgain),
		newStep("signed for the same epoch", Invalid, home.SignHandover(2, 2)),
		newStep("signed for an earlier epoch", Invalid, home.SignHandover(2, 0)),
		newStep("round behind the forgeries", UntrustedEpoch, home.SignRound(3, 1)),
		newStep("the original", Valid, valid),
	}
}

func buildForgedRounds(t *testing.T) []Step {
	valid := home.SignRound(1, 9)
	return []Step{
		newStep("successor", Valid, home.SignHandover(1, 2)),
		newStep("the original", Valid, valid),
		newStep("other round", Invalid, valid, func(r *Round) { r.Round++ }),
		newStep("other epoch", Invalid, valid, func(r *Round) { r.Epoch++ }),
		newStep("from another chain", Invalid, foreign.SignRound(1, 9)),
		newStep("round 0", Invalid, home.SignRound(1, 0)),
		newStep("negated", Invalid, valid, func(r *Round) { r.Signature[0] ^= signFlag }),
		newStep("at infinity", Invalid, valid, func(r *Round) { r.Signature = beacon.Signature{0xc0} }),
		newStep("outside the subgroup", Invalid, valid, func(r *Round) { r.Signature = addTorsion(t, r.Signature) }),
		newStep("without the compression flag", Invalid, valid, func(r *Round) { r.Signature[0] &^= 0x80 }),
		newStep("with the infinity flag", Invalid, valid, func(r *Round) { r.Signature[0] |= 0x40 }),
		newStep("coordinate plus the modulus", Invalid, valid, func(r *Round) {
			coordinate := new(big.Int).SetBytes(r.Signature[fp.Bytes:])
			coordinate.Add(coordinate, fp.Modulus()).FillBytes(r.Signature[fp.Bytes:])
		}),
		newStep("signature of a message", Invalid, valid, func(r *Round) { r.Signature = home.SignMessage(1, 9, "").Signature }),
	}
}

func signForForeignCeremony(m *message) {
	m.CeremonyID = foreign.GetKey(m.Epoch).CeremonyID
	m.Signature = home.Sign(m.Epoch, m.SigningBytes())
}

func buildForgedMessages() []Step {
	valid := home.SignMessage(1, 4, "root")
	return []Step{
		newStep("successor", Valid, home.SignHandover(1, 2)),
		newStep("other ceremony", Invalid, valid, func(m *message) { m.CeremonyID = home.GetKey(2).CeremonyID }),
		newStep("the original", Valid, valid),
		newStep("other index", Invalid, valid, func(m *message) { m.Index++ }),
		newStep("other hash", Invalid, valid, func(m *message) { m.MessageHash[0]++ }),
		newStep("other epoch", Invalid, valid, func(m *message) { m.Epoch++ }),
		newStep("of the successor", Invalid, home.SignMessage(2, 4, "root"), func(m *message) { m.Epoch-- }),
		newStep("from another chain", Invalid, foreign.SignMessage(1, 4, "root")),
		newStep("signature at infinity", Invalid, valid, func(m *message) { m.Signature = beacon.Signature{0xc0} }),
		newStep("signed by the successor for another ceremony", Invalid, home.SignMessage(2, 4, "root"), signForForeignCeremony),
	}
}

func buildWindowSteps() (steps []Step) {
	for _, next := range home.SignSuccession(1, lightclient.SuccessionWindow-1) {
		steps = append(steps, newStep(fmt.Sprintf("epoch %d", next.Epoch), Valid, next))
	}
	return append(steps,
		newStep("successor of the oldest epoch in the window", Valid, home.SignHandover(1, 100)),
		newStep("successor of an expired epoch", ExpiredEpoch, home.SignHandover(1, 101)),
		newStep("replay from an expired epoch", Valid, home.SignHandover(1, 2)),
		newStep("contradiction by an expired epoch", ExpiredEpoch, home.SignHandover(1, 2), func(h *handover) { h.CeremonyID[0]++ }, signAgain),
		newStep("round of an expired epoch", Valid, home.SignRound(1, 1)),
		newStep("successor of the next oldest epoch", Valid, home.SignHandover(2, 101)),
	)
}

// addTorsion adds a point of the curve whose order divides the cofactor.
func addTorsion(t *testing.T, signature beacon.Signature) beacon.Signature {
	var point bls.G2Affine
	_, err := point.SetBytes(signature[:])
	require.NoError(t, err)
	torsion := bls.GeneratePointNotInG2(point.X)
	return new(bls.G2Affine).FromJacobian(torsion.AddMixed(&point)).Bytes()
}
