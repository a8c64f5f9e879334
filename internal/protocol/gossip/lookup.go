package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// lookupTimeout is how long a new directory that has met only a few other new ones withholds its record.
	lookupTimeout = 30 * time.Second
	// maxSpareCount is the largest number of new directories that may all be spares. It is at most half of the registry.
	maxSpareCount = 16
)

// recordLookup decides whether a new data directory is the validator's first. It asks the peers for the validator's record.
//
// "No record" proves nothing if the peer is new too, as when all seeds fail over together. So it counts from an established
// peer, or among so many new directories that the network must be new. With an unused key it counts from any peer.
// A peer is established if its record shows the voting right, unless it requests that record along with its answer.
//
// After lookupTimeout the directory publishes its record without the right. That hides any earlier record, so from then
// on only the count of new directories can show that it is the first.
type recordLookup struct {
	self     chain.ValidatorID
	clock    *stepClock
	table    tableReader
	links    *linkSet
	detector *standby.Detector
	origin   standby.Origin

	peers map[chain.ValidatorID]*lookupPeer
	// hasAnswer means that a peer has answered without the record, and hasEstablishedAnswer that an established one has.
	hasAnswer, hasEstablishedAnswer bool
	deadline                        timing.Deadline
	isOverdue                       bool
}

// lookupPeer is what a directory that may be the first knows about one peer.
type lookupPeer struct {
	// isNew means that the peer has run a lookup itself.
	isNew bool
	// hasOwnRequest means that the peer has requested its own record since its last answer, so it is not established.
	hasOwnRequest bool
	// askedVersion is that of the last record of the peer that has caused a ping.
	askedVersion uint64
}

// receiveMessage follows the records of message.
func (r *recordLookup) receiveMessage(l *link, message *Message) {
	hasOwnRequest := slices.Contains(message.Requests, addresstable.Key(l.Peer))
	if hasOwnRequest && message.Ping && !r.isEstablished() {
		r.addRequest(r.links.composeMessage(l))
	}
	if !l.hasReportedNewDirectory && r.detector.MustReportNewDirectory(r.table.Get(l.Peer)) {
		l.hasReportedNewDirectory = true
		report := r.links.composeMessage(l) // the peer takes it for a lookup
		report.Ping = true
		r.addRequest(report)
	}
	if !r.detector.MayBeFirst() {
		return
	}
	peer := cmp.Or(r.peers[l.Peer], &lookupPeer{})
	r.peers[l.Peer] = peer
	peer.isNew = peer.isNew || (hasOwnRequest && message.Ping)
	peer.hasOwnRequest = peer.hasOwnRequest || (hasOwnRequest && (message.Pong || !message.Ping)) // a long answer has several frames
	// The table drops the record of a validator that is not in the registry.
	if message.Pong && r.detector.NeedsLookup() && r.table.Registry().Contains(r.self) {
		r.hasAnswer = true
		r.hasEstablishedAnswer = r.hasEstablishedAnswer || (!peer.hasOwnRequest && standby.IsSignedWithRight(r.table.Get(l.Peer)))
		peer.hasOwnRequest = false
		r.deadline.ArmBy(r.clock.now + lookupTimeout)
	}
}

// isEstablished is false for a directory that has replaced another, and has yet to learn the records which that one knew.
// It needs as many as make a candidate conclude that the network is older; with the asker they exceed the spare limit.
func (r *recordLookup) isEstablished() bool {
	right := r.detector.GetVotingRight()
	return right.State == standby.RightHeld && (right.Since.IsZero() || r.table.Len() >= r.getSpareLimit())
}

func (r *recordLookup) getSpareLimit() int { return min(maxSpareCount, len(r.table.Registry())/2) }

// evaluateAnswers runs in each step, before the commit starts.
func (r *recordLookup) evaluateAnswers() {
	now, needsLookup := r.clock.instant, r.detector.NeedsLookup()
	if isDue := r.deadline.IsDue(r.clock.now); isDue || !needsLookup {
		r.isOverdue = isDue
		r.deadline.Stop()
	}
	if !r.detector.MayBeFirst() || (needsLookup && !r.hasAnswer) {
		return
	}
	newCount, olderCount := r.countDirectories()
	switch {
	case !needsLookup && olderCount >= r.getSpareLimit():
		r.detector.HandleEstablishedNetwork()
	case newCount > r.getSpareLimit(), needsLookup && (r.origin == standby.OriginFirst || r.hasEstablishedAnswer):
		r.detector.HandleEmptyLookup(now)
	case needsLookup:
		r.askEstablishedPeers()
		if r.isOverdue {
			r.detector.HandleLookupTimeout(now)
		}
	}
}

// askEstablishedPeers asks again after each new record of a peer. That record alone could be its predecessor's.
func (r *recordLookup) askEstablishedPeers() {
	for _, l := range r.links.open {
		if peer, record := r.peers[l.Peer], r.table.Get(l.Peer); peer != nil && standby.IsSignedWithRight(record) && record.Version > peer.askedVersion {
			peer.askedVersion = record.Version
			r.links.composeMessage(l).Ping = true
		}
	}
}

// countDirectories counts the validators that are known to have a new directory, including this one, and the others with a record.
func (r *recordLookup) countDirectories() (newCount, olderCount int) {
	newCount = 1
	for _, peer := range r.peers {
		if peer.isNew {
			newCount++
		}
	}
	for _, record := range r.table.List(addresstable.KeyRange{}) {
		switch peer := r.peers[record.Validator]; {
		case record.Validator == r.self || (peer != nil && peer.isNew):
		case r.detector.IsFromNewDirectory(record):
			newCount++
		default:
			olderCount++
		}
	}
	return newCount, olderCount
}

// addRequests ends each step. It adds a request for the own record to every ping, so that any pong without that record
// shows that the peer has none.
func (r *recordLookup) addRequests() {
	if !r.detector.NeedsLookup() {
		return
	}
	for _, envelope := range r.links.envelopes {
		if message := envelope.Message; message.Ping {
			r.addRequest(message)
		}
	}
}

func (r *recordLookup) addRequest(message *Message) {
	message.Requests = append(message.Requests, addresstable.Key(r.self))
}
