package gossip

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
)

// LinkID identifies a connection within one process. The caller assigns it, from 1, and never reuses it.
type LinkID uint64

// LinkInfo describes an authenticated connection.
type LinkInfo struct {
	ID         LinkID
	Peer       chain.ValidatorID
	Nonce      standby.Nonce
	RemoteIP   netip.Addr
	IsOutbound bool
}

// link is one open connection. Each of its embedded states is written only by the part that declares it.
type link struct {
	LinkInfo
	treeRole
	liveness
	spreadCursor
	probeState
	fillState
	// purpose and isOptional belong to the dialer.
	purpose    dialPurpose
	isOptional bool
	// reportedIP belongs to the identity. It is this node's IP, as the peer observes it.
	reportedIP netip.Addr
	// hasOtherFamily belongs to the identity too. The peer has reached this node in the family that the link does not use.
	hasOtherFamily bool

	isClosed bool
	// lastTurns holds the time of the link's last turn in each rotation, or of its opening.
	lastTurns [rotationCount]time.Duration
	outgoing  *Message // of the current step
	// cost is the CPU time that the message in progress has taken.
	cost time.Duration
}

// rotation is a task that serves the links in turn.
type rotation uint8

const (
	rotationAnnounce rotation = iota
	rotationSync
	rotationCount
)

// isInTree is false for a link to a quiet parent, which forwards nothing.
func (l *link) isInTree() bool {
	return (l.isParent && !l.remoteStatus.IsQuiet) || (l.remoteStatus.IsChild && !l.localStatus.IsQuiet)
}

// canServeQuietNode reports whether the peer is idle, and can send batches and delayed stamps.
func (l *link) canServeQuietNode() bool {
	return l.hasReceived && !l.remoteStatus.IsBusy && !l.isUnresponsive
}

func (l *link) hasQuietEnd() bool { return l.localStatus.IsQuiet || l.remoteStatus.IsQuiet }

// isEager reports whether each record is pushed on the link at once.
func (l *link) isEager() bool { return l.isInTree() && !l.remoteStatus.IsBatching }

// linkSet holds the open links, and composes one message for each per step.
type linkSet struct {
	clock     *stepClock
	table     tableReader
	open      []*link // oldest first
	onRemoved func(*link)
	// envelopes and closed are the effects of the current step.
	envelopes []Envelope
	closed    []LinkID
}

func (s *linkSet) addLink(info LinkInfo) *link {
	added := &link{LinkInfo: info, lastTurns: [...]time.Duration{s.clock.now, s.clock.now}}
	s.open = append(s.open, added)
	return added
}

// closeLink tells the peer that the close is deliberate.
func (s *linkSet) closeLink(l *link) {
	s.composeMessage(l).IsClosing = true
	s.removeLink(l)
}

func (s *linkSet) removeLink(removed *link) {
	removed.isClosed = true
	s.open = slices.DeleteFunc(s.open, func(l *link) bool { return l == removed })
	s.closed = append(s.closed, removed.ID)
	s.onRemoved(removed)
}

// composeMessage returns the message that the current step sends on l.
func (s *linkSet) composeMessage(l *link) *Message {
	if l.outgoing == nil {
		return s.startMessage(l)
	}
	return l.outgoing
}

func (s *linkSet) startMessage(l *link) *Message {
	l.outgoing = &Message{}
	s.envelopes = append(s.envelopes, Envelope{Link: l.ID, Message: l.outgoing})
	return l.outgoing
}

func (s *linkSet) takeEffects() ([]Envelope, []LinkID) {
	for _, l := range s.open {
		l.outgoing = nil
	}
	return takeValue(&s.envelopes), takeValue(&s.closed)
}

// findNewestLink returns the newest link that matches, or nil.
func (s *linkSet) findNewestLink(isMatch func(*link) bool) *link {
	for _, l := range slices.Backward(s.open) {
		if isMatch(l) {
			return l
		}
	}
	return nil
}

func (s *linkSet) findLink(id LinkID) *link {
	return s.findNewestLink(func(l *link) bool { return l.ID == id })
}

func (s *linkSet) findParent() *link {
	return s.findNewestLink(func(l *link) bool { return l.isParent })
}

// findResponsiveLink returns the newest link to peer that has not missed a ping, or nil.
func (s *linkSet) findResponsiveLink(peer chain.ValidatorID) *link {
	return s.findNewestLink(func(l *link) bool { return l.Peer == peer && !l.isUnresponsive })
}

func (s *linkSet) hasLink(isMatch func(*link) bool) bool { return slices.ContainsFunc(s.open, isMatch) }

func (s *linkSet) filterLinks(isIncluded func(*link) bool) []*link {
	return slices.DeleteFunc(slices.Clone(s.open), func(l *link) bool { return !isIncluded(l) })
}

// listOutboundLinks returns the links that were dialed for one of purposes, except the one to the parent.
func (s *linkSet) listOutboundLinks(purposes ...dialPurpose) []*link {
	return s.filterLinks(func(l *link) bool { return slices.Contains(purposes, l.purpose) && !l.isParent })
}

// takeNextLink gives the turn to the eligible link that has waited longest, and returns it or nil. A new link waits
// behind all others, so peers that open and close links cannot make another one miss its turn.
func (s *linkSet) takeNextLink(task rotation, isEligible func(*link) bool) (next *link) {
	for _, l := range s.open {
		if isEligible(l) && (next == nil || l.lastTurns[task] < next.lastTurns[task]) {
			next = l
		}
	}
	if next != nil {
		next.lastTurns[task] = s.clock.now
	}
	return next
}

// isQuiet reports whether this node has told its peers that it is quiet.
func (s *linkSet) isQuiet() bool {
	return s.hasLink(func(l *link) bool { return l.localStatus.IsQuiet })
}

func (s *linkSet) countLinks(isCounted func(*link) bool) (count int) {
	for _, l := range s.open {
		if isCounted(l) {
			count++
		}
	}
	return count
}

// sendSummary sends the digest of the whole table, which subsumes any other digest of the current step.
func (s *linkSet) sendSummary(l *link) {
	s.composeMessage(l).Digests = []addresstable.Digest{s.table.ComputeDigest(addresstable.KeyRange{})}
}
