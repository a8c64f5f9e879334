package observer

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// verifyThresholdSignature has each of signers sign a random message. It verifies every partial signature
// against the certified polynomial, and the aggregate of a random threshold of them against the certified key.
func (w *Watch) verifyThresholdSignature(ctx context.Context, signers []manifest.Node) (*chain.Certificate, error) {
	epoch, threshold := w.Announcement.Epoch, w.Announcement.Threshold
	if weight := manifest.CollectWeights(w.Announcement).SumWeights(signers); weight < threshold {
		return nil, fmt.Errorf("members of weight %d can sign, but the threshold is %d", weight, threshold)
	}
	certificate, err := w.observer.Connect(signers[0]).GetCertificate(ctx, epoch)
	if err != nil {
		return nil, fmt.Errorf("read the certificate of %s: %w", signers[0].Name, err)
	}
	groupKey, err := chain.VerifyCertificate(w.observer.Manifest.ChainID, w.Announcement, certificate)
	if err != nil {
		return nil, fmt.Errorf("certificate of %s: %w", signers[0].Name, err)
	}
	polynomial, err := dkg.ParsePolynomial(certificate.Commitments)
	if err != nil {
		return nil, fmt.Errorf("commitments of %s: %w", signers[0].Name, err)
	}

	message := []byte(cryptorand.Text())
	replies := make([][]beacon.Partial, len(signers))
	err = ForEach(signers, func(index int, signer manifest.Node) (err error) {
		replies[index], err = RequestPartials(ctx, w.observer.Connect(signer), w.Announcement, signer.ID(), polynomial, message)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("no valid partial signature from %w", err)
	}
	partials := slices.Concat(replies...)
	rand.Shuffle(len(partials), func(i, j int) { partials[i], partials[j] = partials[j], partials[i] })
	signature, err := beacon.Aggregate(partials[:threshold])
	if err == nil {
		err = beacon.Verify(groupKey, beacon.UserMessage(message), signature)
	}
	if err != nil {
		return nil, fmt.Errorf("threshold signature under group key %s: %w", groupKey, err)
	}
	return certificate, nil
}

// RequestPartials has member sign message, and verifies that it returns a valid signature for each of its shares.
func RequestPartials(
	ctx context.Context, client *api.Client, announcement *chain.Announcement, member chain.ValidatorID, polynomial *dkg.Polynomial, message []byte,
) ([]beacon.Partial, error) {
	partials, err := client.SignShares(ctx, announcement.Epoch, message)
	if err != nil {
		return nil, err
	}
	if weight := announcement.Weight(announcement.Position(member)); len(partials) != weight {
		return nil, fmt.Errorf("the reply has %d partial signatures, expected the weight %d", len(partials), weight)
	}
	firstIndex := announcement.ShareIndex(member)
	for offset, partial := range partials {
		if partial.ShareIndex != firstIndex+offset {
			return nil, fmt.Errorf("partials[%d].share_index is %d, expected %d", offset, partial.ShareIndex, firstIndex+offset)
		}
		if err := beacon.Verify(polynomial.PublicShare(partial.ShareIndex), beacon.UserMessage(message), partial.Signature); err != nil {
			return nil, fmt.Errorf("share %d: %w", partial.ShareIndex, err)
		}
	}
	return partials, nil
}
