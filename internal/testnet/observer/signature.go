package observer

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// verifyThresholdSignature has each of signers sign a random message. It verifies every partial signature
// against the certified polynomial, and the aggregate of a random threshold of them against the certified key.
func (w *Watch) verifyThresholdSignature(ctx context.Context, signers []manifest.Node) error {
	epoch, threshold := w.Announcement.Epoch, w.Announcement.Threshold
	if len(signers) < threshold {
		return fmt.Errorf("%d members can sign, but the threshold is %d", len(signers), threshold)
	}
	certificate, err := w.observer.Connect(signers[0]).GetCertificate(ctx, epoch)
	if err != nil {
		return fmt.Errorf("read the certificate of %s: %w", signers[0].Name, err)
	}
	groupKey, err := chain.VerifyCertificate(w.observer.Manifest.ChainID, w.Announcement, certificate)
	if err != nil {
		return fmt.Errorf("certificate of %s: %w", signers[0].Name, err)
	}
	polynomial, err := dkg.ParsePolynomial(certificate.Commitments)
	if err != nil {
		return fmt.Errorf("commitments of %s: %w", signers[0].Name, err)
	}

	message := []byte(cryptorand.Text())
	partials := make([]beacon.Partial, len(signers))
	err = ForEach(signers, func(index int, signer manifest.Node) (err error) {
		partials[index], err = w.observer.Connect(signer).Sign(ctx, epoch, message)
		if err != nil {
			return err
		}
		return beacon.Verify(polynomial.PublicShare(w.Announcement.ShareIndex(signer.ID())), beacon.UserMessage(message), partials[index].Signature)
	})
	if err != nil {
		return fmt.Errorf("no valid partial signature from %w", err)
	}
	rand.Shuffle(len(partials), func(i, j int) { partials[i], partials[j] = partials[j], partials[i] })
	signature, err := beacon.Aggregate(partials[:threshold])
	if err == nil {
		err = beacon.Verify(groupKey, beacon.UserMessage(message), signature)
	}
	if err != nil {
		return fmt.Errorf("threshold signature under group key %s: %w", groupKey, err)
	}
	return nil
}
