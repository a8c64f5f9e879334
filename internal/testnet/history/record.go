package history

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// observation is a decoded reply. The node produced it at some time from start to end.
type observation[T any] struct {
	node       chain.ValidatorID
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
	s[call.Instance] = slices.Insert(list, index, observation[T]{call.Node, call.Instance, call.Start, call.End, call.Status, value})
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

// epochView is the part of an api.Epoch that the checks need.
type epochView struct {
	state                        api.State
	ceremonyID, dealingHash      chain.Hash
	groupKey, publicShare        chain.Point
	shareIndex                   int
	commitments                  []chain.Point
	qualified, disqualified      []chain.ValidatorID
	hasConfirmed                 bool
	confirmedCount, abortedCount int
	releaseMark                  uint64
}

func newEpochView(node chain.ValidatorID, epoch api.Epoch) epochView {
	view := epochView{
		state: epoch.State, ceremonyID: epoch.CeremonyID, dealingHash: epoch.DealingHash,
		groupKey: epoch.GroupKey, publicShare: epoch.PublicShare, shareIndex: epoch.ShareIndex,
		commitments: epoch.Commitments, qualified: epoch.Qualified, disqualified: epoch.Disqualified, releaseMark: epoch.ReleasedRound,
	}
	for _, member := range epoch.Members {
		if member.Confirmed {
			view.confirmedCount++
			view.hasConfirmed = view.hasConfirmed || member.ID == node
		}
		if member.Aborted {
			view.abortedCount++
		}
	}
	return view
}

// partialSignature is a sign reply with the message of its request.
type partialSignature struct {
	api.SignReply
	message []byte
}

// versionTable maps the owner of each address record to the record's version.
type versionTable map[chain.ValidatorID]uint64

// connectionCounts maps each mesh peer to the number of connections to it.
type connectionCounts map[chain.ValidatorID]int

// epochRecord holds the observations of one epoch.
type epochRecord struct {
	// announcement is nil if the history does not contain it; the epoch is then not checked.
	announcement *chain.Announcement
	// announcedAt is when each node last acknowledged the announcement.
	announcedAt  map[chain.ValidatorID]time.Time
	views        series[epochView]
	certificates series[chain.Certificate]
	signatures   series[partialSignature]
	transcripts  series[api.TranscriptReply]
	// ownMessages holds the messages of each transcript that its node signed.
	ownMessages series[[]api.SignedMessage]
	evidence    series[api.EvidenceReply]
	beaconInfos series[api.BeaconInfo]
	rounds      map[uint64]series[api.BeaconRound]
	// roundServedAt holds the times at which each node served one of rounds.
	roundServedAt map[chain.ValidatorID][]time.Time
	// releases holds each node's releases that it did not refuse.
	releases map[chain.ValidatorID][]release
	// cancelledAt is when the first cancellation was sent to any node.
	cancelledAt time.Time

	// These fields summarize views. keyHeldAt is when each node first showed groupKey.
	groupKey  chain.Point
	keyHeldAt map[chain.ValidatorID]time.Time
	hasEnded  bool
}

// findEarliest returns the earliest reply of any instance that reports one of states.
func (e *epochRecord) findEarliest(states ...api.State) (earliest observation[epochView], found bool) {
	for _, views := range e.views {
		if view, ok := findFirst(views, states...); ok && (!found || view.end.Before(earliest.end)) {
			earliest, found = view, true
		}
	}
	return earliest, found
}

// findFirst returns the first of views that reports one of states.
func findFirst(views []observation[epochView], states ...api.State) (observation[epochView], bool) {
	for _, view := range views {
		if view.value != nil && slices.Contains(states, view.value.state) {
			return view, true
		}
	}
	return observation[epochView]{}, false
}

// record is a decoded history.
type record struct {
	chainID   string
	callCount int
	faults    faultTable
	epochs    map[uint64]*epochRecord
	tables    series[versionTable]
	// ownRecords are the replies in which a node shows its own address record.
	ownRecords   series[api.AddressRecord]
	meshPeers    series[connectionCounts]
	convergence  convergenceLog
	latestRounds series[api.Round]
}

func (r *record) getEpoch(number uint64) *epochRecord {
	if r.epochs[number] == nil {
		r.epochs[number] = &epochRecord{
			announcedAt: map[chain.ValidatorID]time.Time{}, views: series[epochView]{}, certificates: series[chain.Certificate]{},
			signatures: series[partialSignature]{}, transcripts: series[api.TranscriptReply]{}, evidence: series[api.EvidenceReply]{},
			ownMessages: series[[]api.SignedMessage]{}, releases: map[chain.ValidatorID][]release{}, roundServedAt: map[chain.ValidatorID][]time.Time{},
			beaconInfos: series[api.BeaconInfo]{}, rounds: map[uint64]series[api.BeaconRound]{}, keyHeldAt: map[chain.ValidatorID]time.Time{},
		}
	}
	return r.epochs[number]
}
