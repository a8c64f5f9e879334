package main

import (
	"errors"
	"fmt"

	"github.com/drand/kyber"
	kilic "github.com/drand/kyber-bls12381"
	circl "github.com/drand/kyber/pairing/circl_bls12381"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign/schnorr"
)

// kyberSuite combines a backend's G1 with its hash and randomness.
type kyberSuite struct {
	kyber.Group
	kyber.HashFactory
	kyber.XOFFactory
	kyber.Random
}

// kyberCeremony holds what the measured member receives. Points are compressed, as on drand's wire.
type kyberCeremony struct {
	parameters
	suite              kyberSuite
	nonce              []byte
	secrets            []kyber.Scalar
	encodedKeys        [][]byte
	bundles            []*dkg.DealBundle
	encodedCommitments [][][]byte
}

func prepareKyberKilic(ceremony parameters) (memberRun, error) {
	suite := kilic.NewBLS12381Suite()
	return prepareKyber(kyberSuite{suite.G1(), suite, suite, suite}, ceremony)
}

func prepareKyberCircl(ceremony parameters) (memberRun, error) {
	suite := circl.NewSuite()
	return prepareKyber(kyberSuite{suite.G1(), suite, suite, suite}, ceremony)
}

func prepareKyber(suite kyberSuite, ceremony parameters) (memberRun, error) {
	k := &kyberCeremony{parameters: ceremony, suite: suite, nonce: dkg.GetNonce()}
	var keys []kyber.Point
	for range k.memberCount {
		secret := suite.Scalar().Pick(suite.RandomStream())
		k.secrets = append(k.secrets, secret)
		keys = append(keys, suite.Point().Mul(secret, nil))
	}
	var err error
	if k.encodedKeys, err = encodePoints(keys); err != nil {
		return nil, err
	}
	for dealer := 1; dealer <= k.memberCount; dealer++ {
		if dealer == k.shareIndex {
			continue
		}
		_, bundle, err := k.createDealing(dealer, keys)
		if err != nil {
			return nil, err
		}
		commitments, err := encodePoints(bundle.Public)
		if err != nil {
			return nil, err
		}
		k.bundles = append(k.bundles, bundle)
		k.encodedCommitments = append(k.encodedCommitments, commitments)
	}
	return k.runMember, nil
}

func (k *kyberCeremony) createDealing(dealer int, keys []kyber.Point) (*dkg.DistKeyGenerator, *dkg.DealBundle, error) {
	nodes := make([]dkg.Node, len(keys))
	for position, key := range keys {
		nodes[position] = dkg.Node{Index: uint32(position), Public: key}
	}
	generator, err := dkg.NewDistKeyHandler(&dkg.Config{
		Suite: k.suite, Longterm: k.secrets[dealer-1], NewNodes: nodes, Threshold: k.threshold, Nonce: k.nonce,
		Auth: schnorr.NewScheme(k.suite),
	})
	if err != nil {
		return nil, nil, err
	}
	bundle, err := generator.Deals()
	return generator, bundle, err
}

func (k *kyberCeremony) runMember() (func() error, error) {
	keys, err := k.decodePoints(k.encodedKeys)
	if err != nil {
		return nil, err
	}
	generator, _, err := k.createDealing(k.shareIndex, keys)
	if err != nil {
		return nil, err
	}
	for position, bundle := range k.bundles {
		if bundle.Public, err = k.decodePoints(k.encodedCommitments[position]); err != nil {
			return nil, err
		}
	}
	if _, err := generator.ProcessDeals(k.bundles); err != nil {
		return nil, err
	}
	result, _, err := generator.ProcessResponses(nil)
	return func() error { return k.checkResult(result) }, err
}

func (k *kyberCeremony) checkResult(result *dkg.Result) error {
	if result == nil || len(result.QUAL) != k.memberCount {
		return fmt.Errorf("no result with %d qualified dealers", k.memberCount)
	}
	if !share.NewPubPoly(k.suite, nil, result.Key.Commits).Check(result.Key.Share) {
		return errors.New("share does not match the public polynomial")
	}
	return nil
}

func (k *kyberCeremony) decodePoints(encoded [][]byte) ([]kyber.Point, error) {
	points := make([]kyber.Point, len(encoded))
	for position, data := range encoded {
		points[position] = k.suite.Point()
		if err := points[position].UnmarshalBinary(data); err != nil {
			return nil, err
		}
	}
	return points, nil
}

func encodePoints(points []kyber.Point) ([][]byte, error) {
	encoded := make([][]byte, len(points))
	for position, point := range points {
		var err error
		if encoded[position], err = point.MarshalBinary(); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}
