package gossip

import (
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

func signPrivateRecord() *addresstable.Entry {
	return gossiptest.Rules.Sign(transporttest.DeriveKey(2), 5, []string{"10.9.0.1:7400"})
}

func TestPropagatedPrivateRecordIsSkipped(t *testing.T) {
	public := gossiptest.SignRecord(3, 1)
	output := deliverMessage(t, newLinkedMachine(t), 1, &Message{Fetched: []*addresstable.Entry{signPrivateRecord(), public}})
	if len(output.ClosedLinks) != 0 || len(output.Received) != 1 || output.Received[0] != public || output.Cost < signatureCost {
		t.Errorf("the output is %+v, expected an open link, a charge and only the public record", output)
	}
}

func TestStoredPrivateRecordIsNotSpreadAndKeepsItsVersion(t *testing.T) {
	private, older := signPrivateRecord(), gossiptest.SignRecord(2, 4)
	machine := newLinkedMachine(t, older, private)
	output := deliverMessage(t, machine, 1, &Message{Requests: []uint64{addresstable.Key(private.Validator)}})
	for _, envelope := range output.Messages {
		if len(envelope.Message.Fetched) > 0 {
			t.Errorf("the node sent %+v", envelope.Message.Fetched[0])
		}
	}
	if output := deliverMessage(t, machine, 1, &Message{Pushed: []*addresstable.Entry{older}}); len(output.Received) != 0 || machine.GetDurable().Get(private.Validator) != private {
		t.Error("an older record replaced the private one")
	}
}

func TestAuthorGetsAndAcceptsItsPrivateRecord(t *testing.T) {
	private := signPrivateRecord()
	holder := newLinkedMachine(t, private)
	require.NoError(t, holder.HandleLinkOpened(LinkInfo{ID: 2, Peer: private.Validator}, nil))
	hasRecord := func(envelope Envelope) bool {
		return envelope.Link == 2 && slices.Contains(envelope.Message.Fetched, private)
	}
	if !slices.ContainsFunc(holder.FinishStep().Messages, hasRecord) {
		t.Error("the holder did not send the record to its author")
	}
	author := newLinkedMachine(t)
	own := gossiptest.Rules.Sign(transporttest.DeriveKey(0), author.GetOwnRecord().Version+1, private.Addresses)
	if output := deliverMessage(t, author, 1, &Message{Fetched: []*addresstable.Entry{own}}); !slices.Contains(output.Received, own) {
		t.Error("the author skipped its higher record")
	}
}
