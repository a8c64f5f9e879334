package ceremonyrunner

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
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
					Kind: uint32(ceremony.KindProposal), Author: 2, Stage: uint32(ceremony.StageReports), View: 1,
					Subject: value[:], Body: ticket, Signature: make([]byte, len(chain.Signature{})),
				}})
				for _, prefix := range prefixes {
					bucket := map[string]store.Bucket{"tm": store.TranscriptBucket, "re": Bucket}[prefix]
					f.queue.Submit([]store.Record{{Bucket: bucket, Key: binary.BigEndian.AppendUint32(BuildKey(1, prefix), index), Value: stored}}, true, nil)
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

func TestMemberWithLostTranscriptNeverVotesAgain(t *testing.T) {
	f := newFixture(t)
	runner := f.startCeremony(1)
	f.flushQueue()
	if status, _ := runner.GetStatus(); status.IsNonVoter || len(f.sentMessages) == 0 {
		t.Fatalf("IsNonVoter is %t after %d messages, expected a voter that has dealt", status.IsNonVoter, len(f.sentMessages))
	}
	require.NoError(t, os.Remove(filepath.Join(f.config.Store.(*store.Store).GetDirectory(), store.TranscriptDirectoryName, "1.transcript")))
	// The second load finds an intact file.
	for range 2 {
		runner.Stop()
		var err error
		runner, err = f.Load(runner.announcement, false)
		require.NoError(t, err)
		f.startRunner(runner)
		require.NoError(t, f.queue.Flush(true))
		if status, _ := runner.GetStatus(); !status.IsNonVoter {
			t.Fatal("the member still votes")
		}
	}
}

func TestSummaryWithoutCertificateOutlivesTheTranscript(t *testing.T) {
	f := newFixture(t)
	runner, database := f.startCeremony(1), f.config.Store.(*store.Store)
	f.finishJob()
	require.NoError(t, f.queue.Flush(true))
	for _, step := range []string{"before", "after"} {
		archived, err := f.Load(runner.announcement, true)
		require.NoError(t, err)
		if status := archived.GetResult().Status; status.VerifiedCount != 1 || status.BurnCPU != testBurn {
			t.Errorf("%s pruning, %d dealings are verified with a burn of %s; expected 1 and %s", step, status.VerifiedCount, status.BurnCPU, testBurn)
		}
		kept, err := ListPruningRecords(database, 1)
		require.NoError(t, errors.Join(err, database.DeleteTranscript(1, kept...)))
	}
}
