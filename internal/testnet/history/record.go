package history

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

// observation is a decoded reply. The node produced it at some time from start to end.
type observation[T any] struct {
	node       validatorID
	instance   string
	start, end time.Time
	status     int
	// value is nil unless status is 200. Repeated replies share it.
	value *T
}

// series holds the observations of one API resource by instance, each list ordered by end.
type series[T any] map[string][]observation[T]

func (s series[T]) add(call *Call, value *T) {
	list := s[call.Instance]
	index := len(list)
	for index > 0 && list[index-1].end.After(call.End) {
		index--
	}
	s[call.Instance] = slices.Insert(list, index, observation[T]{call.getNodeID(), call.Instance, call.Start, call.End, call.Status, value})
}

func mergeSeries[T any](parts ...series[T]) series[T] {
	merged := series[T]{}
	for _, part := range parts {
		for instance, list := range part {
			merged[instance] = append(merged[instance], list...)
		}
	}
	for _, list := range merged {
		slices.SortStableFunc(list, func(a, b observation[T]) int { return a.end.Compare(b.end) })
	}
	return merged
}

func countEndedBefore[T any](list []observation[T], at time.Time) int {
	count, _ := slices.BinarySearchFunc(list, at, func(reply observation[T], at time.Time) int { return reply.end.Compare(at) })
	return count
}

// visitReplies yields every observation with status 200.
func (s series[T]) visitReplies(yield func(observation[T]) bool) {
	for _, list := range s {
		for _, reply := range list {
			if reply.value != nil && !yield(reply) {
				return
			}
		}
	}
}

// epochRecord holds the observations of one epoch.
type epochRecord struct {
	// announcement is nil if the history does not contain it; the epoch is then not checked.
	announcement *reference.Announcement
	// announcedAt is when each node last acknowledged the announcement.
	announcedAt map[validatorID]time.Time
	// misinformed holds the nodes that stored another announcement.
	misinformed map[validatorID]bool
	// states is the union of views and summaries.
	views, summaries, states series[epochView]
	certificates             series[reference.Certificate]
	signatures               series[partialSignature]
	transcripts              series[transcript]
	// ownMessages holds the messages of each transcript that its node signed.
	ownMessages series[[]reference.SignedMessage]
	evidence    series[evidenceList]
	beaconInfos series[beaconInfo]
	rounds      map[uint64]series[beaconRound]
	// newestRounds are the replies of drand's route for the latest round.
	newestRounds series[beaconRound]
	// timedRounds holds the epoch's rounds from events and from /v1/beacon/latest.
	timedRounds series[beaconRound]
	// roundServedAt holds the times at which each node served one of rounds.
	roundServedAt map[validatorID][]time.Time
	// releases holds each node's releases that it did not refuse.
	releases map[validatorID][]release
	// releaseTimes caches the results of findReleaseTime.
	releaseTimes map[uint64]time.Time
	// cancelledAt is when the first cancellation was sent to any node.
	cancelledAt time.Time

	// These fields summarize views. keyHeldAt is when each node first showed groupKey.
	groupKey  []byte
	keyHeldAt map[validatorID]time.Time
	hasEnded  bool
}

// findEarliest returns the earliest reply of any instance that reports one of states.
func (e *epochRecord) findEarliest(states ...epochState) (earliest observation[epochView], found bool) {
	for _, views := range e.views {
		if view, ok := findFirst(views, states...); ok && (!found || view.end.Before(earliest.end)) {
			earliest, found = view, true
		}
	}
	return earliest, found
}

// findFirst returns the first of views that reports one of states.
func findFirst(views []observation[epochView], states ...epochState) (observation[epochView], bool) {
	for _, view := range views {
		if view.value != nil && slices.Contains(states, view.value.State) {
			return view, true
		}
	}
	return observation[epochView]{}, false
}

// record is a decoded history.
type record struct {
	truncatedFiles []string

	chainID   string
	callCount int
	faults    faultTable
	epochs    map[int]*epochRecord
	tables    series[versionTable]
	// ownRecords are the replies in which a node shows its own address record.
	ownRecords   series[versionTable]
	meshPeers    series[connectionCounts]
	convergence  convergenceLog
	latestRounds series[beaconRound]
}

func (r *record) getEpoch(number int) *epochRecord {
	if r.epochs[number] == nil {
		r.epochs[number] = &epochRecord{
			announcedAt: map[validatorID]time.Time{}, views: series[epochView]{}, certificates: series[reference.Certificate]{},
			signatures: series[partialSignature]{}, transcripts: series[transcript]{}, evidence: series[evidenceList]{},
			misinformed: map[validatorID]bool{}, summaries: series[epochView]{}, newestRounds: series[beaconRound]{}, timedRounds: series[beaconRound]{},
			releaseTimes: map[uint64]time.Time{},
			ownMessages:  series[[]reference.SignedMessage]{}, releases: map[validatorID][]release{}, roundServedAt: map[validatorID][]time.Time{},
			beaconInfos: series[beaconInfo]{}, rounds: map[uint64]series[beaconRound]{}, keyHeldAt: map[validatorID]time.Time{},
		}
	}
	return r.epochs[number]
}
