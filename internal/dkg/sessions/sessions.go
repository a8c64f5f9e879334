// Package sessions derives a ceremony's dkg.Session, which the members and the verifier of their evidence must agree on.
package sessions

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

// New returns the cryptographic parameters of a normalized announcement's ceremony.
func New(announcement *chain.Announcement, ceremonyID chain.Hash) (*dkg.Session, error) {
	encryptionKeys := make([][48]byte, len(announcement.Members))
	members := make([]dkg.Member, len(announcement.Members))
	for index, member := range announcement.Members {
		encryptionKeys[index] = member.EncryptionKey
		members[index] = dkg.Member{EncryptionKey: member.EncryptionKey, Weight: announcement.Weight(index + 1)}
	}
	if announcement.ProtocolVersion < chain.ProtocolVersion3 {
		return dkg.NewSession(ceremonyID, announcement.Threshold, encryptionKeys)
	}
	return dkg.NewWeightedSession(ceremonyID, announcement.Threshold, members)
}
