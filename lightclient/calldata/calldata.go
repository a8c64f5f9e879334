// Package calldata encodes the calls of the contract TuvaraLightClient in clients/solidity. It decompresses the points,
// which the EVM's precompiles cannot do, and leaves every other check to the contract.
package calldata

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/lightclient"
	"github.com/tuvara-chain/tuvara/verifier"
)

// A selector is the start of the Keccak-256 of a function's signature.
const (
	applyHandoverSelector = 0x7abf4b8f
	verifyRoundSelector   = 0xf51b08a9
	verifyMessageSelector = 0xf16a811c
)

type word = [32]byte

// Call is one call of the contract.
type Call struct {
	// Data is the call data. That of the constructor has no selector, and follows the contract's bytecode.
	Data []byte
	// Proof is the last argument, which a consumer contract takes from its caller and passes on.
	Proof []byte
}

// EncodeConstructor returns the arguments of a contract that trusts first.
func EncodeConstructor(first lightclient.TrustedKey) (Call, error) {
	key, err := decompressKey(first.GroupKey)
	if err != nil {
		return Call{}, err
	}
	return Call{Data: encodeArguments(key, encodeUint64(first.Epoch), first.CeremonyID), Proof: key}, nil
}

// EncodeHandover returns a call of applyHandover.
func EncodeHandover(previousGroupKey chain.Point, handover verifier.Handover) (Call, error) {
	nextKey, err := decompressKey(handover.GroupKey)
	if err != nil {
		return Call{}, err
	}
	return encodeCall(applyHandoverSelector, previousGroupKey, handover.Signature, nextKey, encodeUint64(handover.PreviousEpoch), encodeUint64(handover.Epoch),
		handover.CeremonyID, encodeUint64(uint64(handover.EpochStart.UnixNano())), encodeUint64(uint64(handover.BeaconPeriod)))
}

// EncodeRound returns a call of verifyRound.
func EncodeRound(groupKey chain.Point, epoch, round uint64, signature beacon.Signature) (Call, error) {
	return encodeCall(verifyRoundSelector, groupKey, signature, nil, encodeUint64(epoch), encodeUint64(round))
}

// EncodeMessage returns a call of verifyMessage.
func EncodeMessage(groupKey chain.Point, message verifier.SignedMessage) (Call, error) {
	return encodeCall(verifyMessageSelector, groupKey, message.Signature, message.CeremonyID[:], encodeUint64(message.Epoch), encodeUint64(message.Index), message.MessageHash)
}

func encodeCall(selector uint32, groupKey chain.Point, signature beacon.Signature, proofSuffix []byte, arguments ...word) (Call, error) {
	key, err := decompressKey(groupKey)
	if err != nil {
		return Call{}, err
	}
	var point bls.G2Affine
	if err := decodePoint(signature[:], &point); err != nil {
		return Call{}, err
	}
	uncompressed := point.RawBytes()
	proof := slices.Concat(key, uncompressed[:], proofSuffix)
	return Call{Data: append(binary.BigEndian.AppendUint32(nil, selector), encodeArguments(proof, arguments...)...), Proof: proof}, nil
}

// encodeArguments is the ABI encoding of static arguments and then proof, whose length is a multiple of a word.
func encodeArguments(proof []byte, arguments ...word) (data []byte) {
	proofOffset := len(word{}) * (len(arguments) + 1)
	for _, argument := range append(arguments, encodeUint64(uint64(proofOffset)), encodeUint64(uint64(len(proof)))) {
		data = append(data, argument[:]...)
	}
	return append(data, proof...)
}

func encodeUint64(value uint64) (encoded word) {
	binary.BigEndian.PutUint64(encoded[len(encoded)-8:], value)
	return encoded
}

func decompressKey(groupKey chain.Point) ([]byte, error) {
	var point bls.G1Affine
	err := decodePoint(groupKey[:], &point)
	uncompressed := point.RawBytes()
	return uncompressed[:], err
}

func decodePoint[Point bls.G1Affine | bls.G2Affine](compressed []byte, point *Point) error {
	if err := bls.NewDecoder(bytes.NewReader(compressed), bls.NoSubgroupChecks()).Decode(point); err != nil {
		return fmt.Errorf("%x is not a compressed point: %w", compressed, err)
	}
	return nil
}
