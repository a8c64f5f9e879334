package gossip

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// lookupTimeout is how long a new directory that has met only a few other new ones waits for an established peer.
const lookupTimeout = 30 * time.Second

// recordLookup asks the peers of a new data directory for the validator's record, until the detector has a result.
//
// "No record" proves nothing if the peer is new too, as when all seeds fail over together. So it counts from an established
// peer, from so many new ones that the network must be new, or after lookupTimeout.
type recordLookup struct {
	self      chain.ValidatorID
	clock     *stepClock
	table     tableReader
	links     *linkSet
	detector  *standby.Detector
	seedCount int

	// emptyPeers have answered without the record.
	emptyPeers map[chain.ValidatorID]bool
	deadline   timing.Deadline
}

// receivePong follows the records of its message. The table drops that of a validator which is not in the registry.
func (r *recordLookup) receivePong(l *link) {
	if r.detector.NeedsLookup() && r.table.Registry().Contains(r.self) {
		r.emptyPeers[l.Peer] = true
		r.deadline.ArmBy(r.clock.now + lookupTimeout)
	}
}

// evaluateAnswers runs in each step, before the commit starts.
func (r *recordLookup) evaluateAnswers() {
	if r.detector.NeedsLookup() && len(r.emptyPeers) > 0 && (r.hasEstablishedPeer() || r.isNetworkNew() || r.deadline.IsDue(r.clock.now)) {
		r.detector.HandleEmptyLookup()
	}
	if !r.detector.NeedsLookup() {
		r.deadline.Stop()
	}
}

func (r *recordLookup) hasEstablishedPeer() bool {
	for peer := range r.emptyPeers {
		if standby.IsSignedWithRight(r.table.Get(peer)) {
			return true
		}
	}
	return false
}

// isNetworkNew holds with more new directories than seeds, and at least the 3 of the smallest quorum; or with most of
// the registry.
func (r *recordLookup) isNetworkNew() bool {
	directoryCount := 1 + len(r.emptyPeers)
	return directoryCount > min(max(2, r.seedCount), len(r.table.Registry())/2)
}

// addRequests ends each step. It adds a request for the own record to every ping, so that any pong without that record
// shows that the peer has none.
func (r *recordLookup) addRequests() {
	if !r.detector.NeedsLookup() {
		return
	}
	for _, envelope := range r.links.envelopes {
		if message := envelope.Message; message.Ping {
			message.Requests = append(message.Requests, addresstable.Key(r.self))
		}
	}
}
