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
	// WireVersion is the version that the connection negotiated.
	WireVersion int
}

// link is the state of one open connection.
type link struct {
	LinkInfo
	purpose  dialPurpose
	isClosed bool
	// isParent means that the peer is this node's parent in the push tree.
	isParent bool
	// localStatus is the last status sent, remoteStatus the last received.
	localStatus, remoteStatus LinkStatus
	// hasReceived is false until the first message, which has the status of a busy peer.
	hasReceived bool
	// isAwaitingReply is set by a ping, and isUnresponsive when the reply is overdue. Any message clears both.
	isAwaitingReply, isUnresponsive bool
	// nextChange is the sequence number of the first logged change that was neither pushed nor announced on the link.
	nextChange      uint64
	lastAnnouncedAt time.Duration
	// reportedIP is this node's IP, as the peer observes it.
	reportedIP netip.Addr
	// probeCount is the number of running probes that the peer requested on the link.
	probeCount int
	// relayed is the last probe whose challenge was sent on the link.
	relayed  Probe
	outgoing *Message // of the current step
}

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
	*environment
	open      []*link // oldest first
	onRemoved func(*link)
}

func (s *linkSet) addLink(info LinkInfo, nextChange uint64) *link {
	added := &link{LinkInfo: info, nextChange: nextChange, lastAnnouncedAt: s.now}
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
	s.output.ClosedLinks = append(s.output.ClosedLinks, removed.ID)
	s.onRemoved(removed)
}

// composeMessage returns the message that the current step sends on l.
func (s *linkSet) composeMessage(l *link) *Message {
	if l.outgoing == nil {
		l.outgoing = &Message{}
		s.output.Messages = append(s.output.Messages, Envelope{Link: l.ID, Message: l.outgoing})
	}
	return l.outgoing
}

func (s *linkSet) finishMessages() {
	for _, l := range s.open {
		l.outgoing = nil
	}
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

// selectNextLink advances the round-robin index to the next eligible link. It returns nil if there is none.
func (s *linkSet) selectNextLink(index *int, isEligible func(*link) bool) *link {
	for range s.open {
		*index = (*index + 1) % len(s.open)
		if l := s.open[*index]; isEligible(l) {
			return l
		}
	}
	return nil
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
