package wire

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func encodeMessage(t testing.TB, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return encoded
}

func encodeBatchFrame(t testing.TB, first *SignedMessage, fetchID uint64) []byte {
	batch := &MessageBatch{Messages: protowire.AppendBytes(nil, encodeMessage(t, first)), FetchId: fetchID}
	frame := &CeremonyFrame{CeremonyId: make([]byte, 32), Payload: &CeremonyFrame_Batch{Batch: batch}}
	return encodeMessage(t, &MeshFrame{Payload: &MeshFrame_Ceremony{Ceremony: frame}})
}

func TestFramesAreClassifiedByTheirPayload(t *testing.T) {
	dealing := &SignedMessage{Kind: uint32(chain.KindDealing), Author: 1, Body: make([]byte, 1000)}
	partial := &BeaconFrame{Epoch: 1, Round: 2, Payload: &BeaconFrame_PartialSignature{PartialSignature: []byte{1}}}
	for expected, kind := range map[string]FrameKind{
		"ceremony_dealing":         ClassifyMeshFrame(encodeBatchFrame(t, dealing, 7)),
		"ceremony_fetch_reply":     ClassifyMeshFrame(encodeBatchFrame(t, &SignedMessage{Kind: uint32(chain.KindReport)}, 7)),
		"ceremony_batch":           ClassifyMeshFrame(encodeBatchFrame(t, &SignedMessage{Kind: uint32(chain.KindReport)}, 0)),
		"beacon_partial_signature": ClassifyMeshFrame(encodeMessage(t, &MeshFrame{Payload: &MeshFrame_Beacon{Beacon: partial}})),
		"member":                   ClassifyMeshFrame(encodeMessage(t, &MeshFrame{Payload: &MeshFrame_Member{Member: &MemberReport{}}})),
		"unknown":                  ClassifyMeshFrame(encodeBatchFrame(t, dealing, 0)[:100]),
		"gossip":                   ClassifyGossipFrame(encodeMessage(t, &GossipFrame{Ping: true})),
		"gossip_topic":             ClassifyGossipFrame(encodeMessage(t, &GossipFrame{Topic: 1, TopicPayload: []byte{1}})),
	} {
		if actual := ListFrameKinds()[kind]; actual != expected {
			t.Errorf("kind is %q, expected %q", actual, expected)
		}
	}
}

func FuzzClassifyMeshFrame(f *testing.F) {
	f.Add(encodeBatchFrame(f, &SignedMessage{Kind: uint32(chain.KindDealing)}, 1))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if kind := ClassifyMeshFrame(payload); kind < 0 || int(kind) >= len(ListFrameKinds()) {
			t.Errorf("kind is %d, expected an index of %q", kind, ListFrameKinds())
		}
	})
}

func BenchmarkClassifyMeshFrame(b *testing.B) {
	payload := encodeBatchFrame(b, &SignedMessage{Kind: uint32(chain.KindDealing), Body: make([]byte, 64<<10)}, 0)
	b.ReportAllocs()
	for b.Loop() {
		ClassifyMeshFrame(payload)
	}
}
