package tuvara

import (
	"crypto/ed25519"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// SignStatement signs [chain.StatementSigningBytes] of message with the identity key. A chain node can so act for its
// registered validator without a key of its own.
func (n *Node) SignStatement(message []byte) api.StatementReply {
	signature := ed25519.Sign(n.key.Identity(), chain.StatementSigningBytes(n.config.Network.ChainID, message))
	return api.StatementReply{ID: n.ID(), Signature: chain.Signature(signature)}
}
