package ceremony

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// BenchmarkMember runs one member through a ceremony without faults, with all its cryptography but no I/O. The other
// members reuse the body of its dealing, so each job is the check of that one.
func BenchmarkMember(b *testing.B) {
	for _, memberCount := range []int{150, 300, 1000} {
		for version := uint32(chain.ProtocolVersion); version <= chain.ProtocolVersion3; version++ {
			b.Run(fmt.Sprintf("%d/version_%d", memberCount, version), func(b *testing.B) {
				for b.Loop() {
					runCeremony(b, newVersionedFixture(b, memberCount, version))
				}
			})
		}
	}
}

func runCeremony(b *testing.B, f *fixture) {
	own := f.transcript.listByAuthor(KindDealing, 1)[0]
	deliver := func(author int, message Message) {
		b.StopTimer()
		frame := f.buildBatchFrame(f.signAs(author, message))
		b.StartTimer()
		f.deliverFrame(max(author, 2), frame)
	}
	deliverFromAll := func(message Message) {
		for author := 2; author <= f.memberCount; author++ {
			deliver(author, message)
		}
	}
	decide := func(view *stageState) chain.Hash {
		value := view.buildValue()
		if proposer := view.agreement.GetProposer(); proposer != 0 {
			deliver(proposer, Message{Kind: KindProposal, Stage: view.stage, Subject: value, Body: view.values.getBody(value)})
		}
		deliverFromAll(Message{Kind: KindPrevote, Stage: view.stage, Subject: value})
		deliverFromAll(Message{Kind: KindPrecommit, Stage: view.stage, Subject: value})
		return value
	}
	deliverFromAll(Message{Kind: KindDealing, Body: own.Body})
	decision := decide(f.dealings)
	for len(f.verification.inFlight) > 0 {
		shares := f.verification.buildJob(own).Run().Shares
		job := f.verification.inFlight[0]
		f.HandleResult(f.clock.Instant, VerifyResult{Dealer: job.Author, DealingHash: job.Hash, Shares: shares})
	}
	deliverFromAll(Message{Kind: KindReport, Subject: decision})
	decide(f.reports)
	deliverFromAll(Message{Kind: KindConfirmation, Subject: chain.Hash(f.outcome.summary.ResultDigest)})
	if f.State() != api.StateSucceeded {
		b.Fatalf("state is %s, expected succeeded", f.State())
	}
}

// BenchmarkRestart measures a member that restarts during the dealing, and gets one connection per 100 µs.
func BenchmarkRestart(b *testing.B) {
	f := newVersionedFixture(b, 1000, chain.ProtocolVersion2)
	for b.Loop() {
		b.StopTimer()
		restarted, err := New(f.config, slices.Collect(maps.Values(f.records)))
		if err != nil {
			b.Fatal(err)
		}
		b.StartTimer()
		now := toInstant(testStart.Add(time.Second))
		for member := 2; member <= f.memberCount; member++ {
			now = now.Add(100 * time.Microsecond)
			restarted.HandleConnection(now, member, true)
		}
	}
}

// BenchmarkChecks measures receiving and checking real dealings that wait for one worker, as they do during the burns.
func BenchmarkChecks(b *testing.B) {
	for _, memberCount := range []int{150, 400} {
		for _, version := range []uint32{chain.ProtocolVersion2, chain.ProtocolVersion3} {
			b.Run(fmt.Sprintf("%d/version_%d", memberCount, version), func(b *testing.B) {
				f, dealings := newCheckFixture(b, memberCount, version)
				f.config.Dealing = f.publisher.preparedDealing
				for b.Loop() {
					f.runChecks(dealings)
				}
			})
		}
	}
}
