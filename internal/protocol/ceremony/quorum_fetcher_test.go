package ceremony

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// listAuthorFetches returns the fetches by author in an output.
func listAuthorFetches(output Output) []Envelope {
	return slices.DeleteFunc(output.Envelopes, func(envelope Envelope) bool { return len(envelope.Frame.GetFetchRequest().GetAuthorSets()) == 0 })
}

func TestLastVotesOfQuorumAreFetchedFromEarliestAuthorsAfterGap(t *testing.T) {
	const memberCount = 31
	f := newFixtureOfSize(t, memberCount)
	for range 3 {
		for member := 2; member <= memberCount; member++ {
			f.finishSync(member)
		}
	}
	var received []int
	deliverUpTo := func(count int) {
		for len(received) < count {
			received = append(received, memberCount-len(received))
			f.deliverMessages(f.signAs(received[len(received)-1], Message{Kind: KindPrecommit, Stage: StageDealings, Subject: chain.Hash{1}}))
		}
	}
	expectSources := func(duration time.Duration, expected ...int) []Envelope {
		t.Helper()
		fetches := listAuthorFetches(f.runUntil(f.clock.Wall.Add(duration)))
		var sources []int
		for _, fetch := range fetches {
			sources = append(sources, fetch.Recipients[0])
			f.deliverFrame(fetch.Recipients[0], &wire.CeremonyFrame{
				CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_Batch{Batch: &wire.MessageBatch{FetchId: fetch.Frame.GetFetchRequest().GetId()}},
			})
		}
		if !slices.Equal(sources, expected) {
			t.Fatalf("with %d votes the member asked %v within %v, expected %v", len(received), sources, duration, expected)
		}
		return fetches
	}
	quorum := f.announcement.Quorum()
	deliverUpTo(quorum - 4)
	expectSources(2 * quorumGap)
	deliverUpTo(quorum - 3)
	expectSources(quorumGap - time.Millisecond)
	deliverUpTo(quorum - 2)
	expectSources(quorumGap - time.Millisecond)
	set := expectSources(time.Millisecond, memberCount)[0].Frame.GetFetchRequest().GetAuthorSets()[0]
	if count := f.committee.DecodeSet(set.GetAuthors()).CountMembers(); syncGroups[set.GetGroup()].kind != KindPrecommit || count != memberCount-1-len(received) {
		t.Errorf("the request names %d authors of group %d, expected all other members without a precommit", count, set.GetGroup())
	}
	expectSources(6*quorumGap, memberCount-1, memberCount-2)
	deliverUpTo(quorum)
	expectSources(8 * quorumGap)
}
