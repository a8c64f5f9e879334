package dkgtest

import (
	"crypto/sha256"
	"fmt"

	"github.com/tuvara-chain/tuvara/dkg"
)

// Committee holds the secrets and dealings of an honest ceremony. Slices are in share index order.
type Committee struct {
	Session  *dkg.Session
	Secrets  []*dkg.EncryptionSecret
	Keys     [][48]byte
	Dealings [][]byte
}

// DeriveSeed returns the SHA-256 of "label/purpose/index".
func DeriveSeed(label, purpose string, index int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%s/%s/%d", label, purpose, index))
}

// NewCommittee derives a ceremony ID, keys and dealings from label.
func NewCommittee(label string, memberCount, threshold int) *Committee {
	committee := &Committee{}
	for index := 1; index <= memberCount; index++ {
		secret := dkg.DeriveEncryptionSecret(DeriveSeed(label, "encryption", index))
		committee.Secrets = append(committee.Secrets, secret)
		committee.Keys = append(committee.Keys, secret.PublicKey())
	}
	var err error
	committee.Session, err = dkg.NewSession(DeriveSeed(label, "ceremony", 0), threshold, committee.Keys)
	if err != nil {
		panic(err)
	}
	for dealer := 1; dealer <= memberCount; dealer++ {
		committee.Dealings = append(committee.Dealings, committee.Session.Deal(dealer, DeriveSeed(label, "dealing", dealer)))
	}
	return committee
}

// ComputeShare verifies every dealing for recipient and returns its share of the group key.
func (c *Committee) ComputeShare(recipient int) dkg.Share {
	shares := make([]dkg.Share, len(c.Dealings))
	for position, dealing := range c.Dealings {
		var complaint []byte
		shares[position], complaint = c.Session.VerifyDealing(position+1, dealing, recipient, c.Secrets[recipient-1])
		if complaint != nil {
			panic(fmt.Sprintf("member %d complains about the dealing from member %d", recipient, position+1))
		}
	}
	return dkg.SumShares(shares)
}

// ComputeCommitments returns the public polynomial. Its first element is the group key.
func (c *Committee) ComputeCommitments() [][48]byte {
	commitments, err := c.Session.AggregateCommitments(c.Dealings)
	if err != nil {
		panic(err)
	}
	return commitments
}
