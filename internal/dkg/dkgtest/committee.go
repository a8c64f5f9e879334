package dkgtest

import (
	"crypto/sha256"
	"fmt"

	"github.com/tuvara-chain/tuvara/dkg"
)

// Committee holds the secrets and dealings of an honest ceremony. Slices are in the order of the members.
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

// NewCommittee derives a ceremony ID, keys and dealings of protocol versions 1 and 2 from label.
func NewCommittee(label string, memberCount, threshold int) *Committee {
	return newCommittee(label, memberCount, func(ceremonyID [32]byte, keys [][48]byte) (*dkg.Session, error) {
		return dkg.NewSession(ceremonyID, threshold, keys)
	})
}

// NewWeightedCommittee is NewCommittee for protocol version 3.
func NewWeightedCommittee(label string, weights []int, threshold int) *Committee {
	return newCommittee(label, len(weights), func(ceremonyID [32]byte, keys [][48]byte) (*dkg.Session, error) {
		return dkg.NewWeightedSession(ceremonyID, threshold, ListMembers(keys, weights))
	})
}

// ListMembers pairs each key with its weight.
func ListMembers(keys [][48]byte, weights []int) []dkg.Member {
	members := make([]dkg.Member, len(keys))
	for position, key := range keys {
		members[position] = dkg.Member{EncryptionKey: key, Weight: weights[position]}
	}
	return members
}

func newCommittee(label string, memberCount int, newSession func([32]byte, [][48]byte) (*dkg.Session, error)) *Committee {
	committee := &Committee{}
	for index := 1; index <= memberCount; index++ {
		secret := dkg.DeriveEncryptionSecret(DeriveSeed(label, "encryption", index))
		committee.Secrets = append(committee.Secrets, secret)
		committee.Keys = append(committee.Keys, secret.PublicKey())
	}
	committee.Session = mustSucceed(newSession(DeriveSeed(label, "ceremony", 0), committee.Keys))
	for dealer := 1; dealer <= memberCount; dealer++ {
		committee.Dealings = append(committee.Dealings, committee.Session.Deal(dealer, DeriveSeed(label, "dealing", dealer)))
	}
	return committee
}

// ExtractPart returns recipient's part of an encoded dealing.
func ExtractPart(session *dkg.Session, dealer int, dealing []byte, recipient int) *dkg.Part {
	return mustSucceed(session.ParseDealing(dealer, dealing)).ExtractPart(recipient)
}

// VerifyDealing returns recipient's verdict about one encoded dealing of any protocol version.
func VerifyDealing(session *dkg.Session, dealer int, dealing []byte, recipient int, secret *dkg.EncryptionSecret) dkg.Verdict {
	verdicts, _, err := session.VerifyParts(recipient, secret, []*dkg.Part{ExtractPart(session, dealer, dealing, recipient)})
	return mustSucceed(verdicts, err)[0]
}

func mustSucceed[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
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
	return mustSucceed(c.Session.AggregateCommitments(c.Dealings))
}
