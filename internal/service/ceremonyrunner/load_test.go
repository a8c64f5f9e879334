package ceremonyrunner

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestLoadSkipsSurplusVariantsOfFloodedDatabase(t *testing.T) {
	const keptCount = 5
	for name, prefixes := range map[string][]string{"retained": {"tm", "re"}, "pruned": {"re"}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			announcement := *f.loadEpoch(1, time.Second).announcement
			announcement.ProtocolVersion = chain.ProtocolVersion2
			announcement.BeaconPeriod = chain.ChainPaced
			value := sha256.Sum256(nil)
			for index := range uint32(4096 + 2*keptCount) {
				ticket := binary.BigEndian.AppendUint32(make([]byte, dkg.TicketSize-4), index)
				stored := wire.Marshal(&wire.StoredMessage{Message: &wire.SignedMessage{
					Kind: uint32(ceremony.KindProposal), Author: 2, Stage: uint32(ceremony.StageReports), Round: 1,
					Subject: value[:], Body: ticket, Signature: make([]byte, len(chain.Signature{})),
				}})
				for _, prefix := range prefixes {
					f.queue.Submit([]store.Record{{Bucket: Bucket, Key: binary.BigEndian.AppendUint32(BuildKey(1, prefix), index), Value: stored}}, true, nil)
				}
			}
			f.flushQueue()
			runner, err := f.Load(&announcement, name == "pruned")
			require.NoError(t, err)
			if count := runner.GetResult().Status.EvidenceCount; count != keptCount-1 || f.queue.HasWork() {
				t.Fatalf("%d proofs remain, and HasWork is %t; expected %d and false", count, f.queue.HasWork(), keptCount-1)
			}
		})
	}
}
