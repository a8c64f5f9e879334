package api_test

import (
	"reflect"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestEvidenceKeepsEverySignedFieldInItsBinaryForm(t *testing.T) {
	message := api.SignedMessage{
		Kind: "proposal", Author: chain.ValidatorID{1}, Stage: 2, Round: 3, Subject: chain.Hash{4}, Body: []byte{5}, Signature: chain.Signature{6},
	}
	expected := chain.SignedMessage{
		Kind: chain.KindProposal, Author: chain.ValidatorID{1}, Stage: 2, Round: 3, Subject: chain.Hash{4}, Body: []byte{5}, Signature: chain.Signature{6},
	}
	data, err := api.Evidence{Messages: []api.SignedMessage{message, message}}.MarshalBinary()
	require.NoError(t, err)
	var decoded chain.Evidence
	require.NoError(t, decoded.UnmarshalBinary(data))
	if !reflect.DeepEqual(decoded, chain.Evidence{expected, expected}) {
		t.Errorf("decoded %v, expected %v twice", decoded, expected)
	}
	for _, messages := range [][]api.SignedMessage{{message}, {message, message, message}, {message, {}}, {message, {Kind: "vote"}}} {
		if _, err := (api.Evidence{Messages: messages}).MarshalBinary(); err == nil {
			t.Errorf("messages %v are encoded, expected an error", messages)
		}
	}
}
