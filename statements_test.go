package tuvara_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestStatementHasTheDocumentedSigningBytes(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 1)
	node, chainID, digest := network.Nodes[0], network.File.ChainID, sha256.Sum256([]byte("message"))
	reply, err := node.Client.SignStatement(t.Context(), []byte("message"))
	require.NoError(t, err)
	expected := slices.Concat([]byte("tuvara/statement/v1\x00"), binary.BigEndian.AppendUint32(nil, uint32(len(chainID))), []byte(chainID), digest[:])
	if reply.ID != node.ID() || !ed25519.Verify(reply.ID[:], expected, reply.Signature[:]) {
		t.Errorf("the reply is %+v, expected a signature of %s on %x", reply, node.ID(), expected)
	}
}
