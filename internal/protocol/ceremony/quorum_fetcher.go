package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// quorumGap is how long a nearly complete quorum must get no message before the rest is fetched. It doubles with each attempt.
	quorumGap              = 50 * time.Millisecond
	maxQuorumFetchAttempts = 3
	// A quorum is nearly complete if it lacks at most minNearDeficit and the part 1/nearDeficitDivisor of the total weight.
	minNearDeficit     = 2
	nearDeficitDivisor = 16
)

// quorumFetcher asks a near peer for the last few messages of a quorum. With f members down a quorum needs every other
// member's, and TCP repeats a lost one only after a timeout of over 200 ms. Almost any other member has received it.
type quorumFetcher struct {
	*parameters
	transcript *transcript
	peers      *peerTable
	// stalled holds the nearly complete quorums that have attempts left.
	stalled []stalledQuorum
}

type stalledQuorum struct {
	topic topic
	// attemptCount is the number of requests since the last message, and dueAt the time of the next.
	attemptCount int
	dueAt        time.Duration
}

// observeMessage takes every message after it has entered the transcript.
func (f *quorumFetcher) observeMessage(message *Message) {
	if !slices.Contains([]Kind{KindPrevote, KindPrecommit, KindReport, KindConfirmation}, message.Kind) {
		return
	}
	signed := message.getTopic()
	f.stalled = slices.DeleteFunc(f.stalled, func(quorum stalledQuorum) bool { return quorum.topic == signed })
	weight := f.transcript.voteWeights[signed]
	deficit := f.committee.GetQuorum() - weight
	if deficit > 0 && deficit <= minNearDeficit+f.committee.GetTotalWeight()/nearDeficitDivisor && weight > f.committee.GetFaultLimit() {
		f.stalled = append(f.stalled, stalledQuorum{topic: signed, dueAt: f.computeDueTime(0)})
	}
}

func (f *quorumFetcher) computeDueTime(attemptCount int) time.Duration {
	return f.peers.clock.Monotonic + (quorumGap+f.peers.clock.getLocalLatency())<<attemptCount
}

func (f *quorumFetcher) sendRequests(syncer *transcriptsync.Syncer) {
	for index := range f.stalled {
		quorum := &f.stalled[index]
		if f.peers.clock.Monotonic < quorum.dueAt {
			continue
		}
		signed := quorum.topic
		if source := f.findSource(signed, quorum.attemptCount); source != 0 {
			lacking := f.selectMembers(func(author int) bool {
				return author != f.self && !f.transcript.hasStatement(signed.kind, signed.stage, signed.view, author)
			})
			group := slices.Index(syncGroups[:], messageGroup{signed.kind, signed.stage})
			syncer.FetchAuthorsFrom(source, transcriptsync.Subgroup{Group: group, View: signed.view}, lacking)
		}
		quorum.attemptCount++
		quorum.dueAt = f.computeDueTime(quorum.attemptCount)
	}
	f.stalled = slices.DeleteFunc(f.stalled, func(quorum stalledQuorum) bool { return quorum.attemptCount == maxQuorumFetchAttempts })
}

// findSource returns a connected author of a topic, after skipCount others, or 0. Those that arrived first are near or fast.
func (f *quorumFetcher) findSource(signed topic, skipCount int) int {
	for _, message := range f.transcript.byTopic[signed] {
		if !f.peers.isConnected(message.Author) {
			continue
		}
		if skipCount == 0 {
			return message.Author
		}
		skipCount--
	}
	return 0
}

func (f *quorumFetcher) addDeadlines(wake *timing.Deadline) {
	for _, quorum := range f.stalled {
		wake.ArmByNext(f.peers.clock.Monotonic, quorum.dueAt)
	}
}
