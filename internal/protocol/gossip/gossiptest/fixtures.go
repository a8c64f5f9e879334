// Package gossiptest holds the fixtures that the tests of the gossip machine and its service share.
package gossiptest

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

var (
	// Rules are those of the test chain.
	Rules = addresstable.Rules{ChainID: "test"}
	// IDs lists the registered validators.
	IDs = MakeList(40, func(index uint64) chain.ValidatorID { return transporttest.DeriveID(int(index)) })
)

// SignRecord returns a record with the validator's default address.
func SignRecord(validator int, version uint64) *addresstable.Entry {
	return Rules.Sign(transporttest.DeriveKey(validator), version, []string{transporttest.DeriveAddress(validator)})
}

// MakeCertificate returns a well-formed certificate whose signature is invalid.
func MakeCertificate(epoch uint64) *chain.Certificate {
	return &chain.Certificate{Epoch: epoch, CeremonyID: chain.Hash{1}, Outcome: chain.OutcomeFailure, Signatures: []chain.MemberSignature{{ShareIndex: 1}}}
}

// MakeList returns the results of makeItem for the indexes below length.
func MakeList[Item any](length int, makeItem func(index uint64) Item) (items []Item) {
	for index := range uint64(length) {
		items = append(items, makeItem(index))
	}
	return items
}
