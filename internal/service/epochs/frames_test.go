package epochs

import (
	"context"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestReconnectingDoesNotResetRateLimit(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		const connectionCount, connectionLifetime, frameCost = 40, 250 * time.Millisecond, 4000
		node, peer := network.nodes[0], network.nodes[1].key
		ceremonyID := network.announceEpoch(1, network.nodes[:1]).CeremonyID("test")
		for index := range uint32(connectionCount) {
			message := &ceremony.Message{Kind: ceremony.KindRoundChange, Author: 2, Stage: ceremony.StageDealings, Round: index + 1}
			message.Sign(ceremonyID, peer)
			frame := &wire.CeremonyFrame{
				CeremonyId: ceremonyID[:], Payload: &wire.CeremonyFrame_Batch{Batch: ceremony.EncodeBatch([]*ceremony.Message{message})},
			}
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(connectionLifetime, cancel)
			if node.AdmitFrame(ctx, peer.ID(), frameCost*bytesPerCostUnit) == nil {
				_ = node.HandleFrame(ctx, peer.ID(), frame)
			}
			<-ctx.Done()
		}
		messages, err := node.Transcript(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		// The round of the last message is the number of processed frames.
		if count, expected := messages[len(messages)-1].Round, uint32(peerCostBurst/frameCost+1); count != expected {
			t.Errorf("%d frames of cost %d were processed, expected %d", count, frameCost, expected)
		}
	})
}
