package attestation

import (
	"math"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// sweepState is the step that a sweep has reached.
type sweepState uint8

const (
	// sweepIdle waits for the time of the next page.
	sweepIdle sweepState = iota
	sweepRequesting
	// sweepVerifying waits until the page's candidates have left the queues.
	sweepVerifying
)

// synchronizer obtains the attestations that no push has delivered, from the gossip links.
//
// A comparison lists the newest keys, so it finds a lost push within seconds. A sweep lists all keys, page by page, and finds what
// a node has missed while it was away. No peer's reply is trusted to be complete: the pages go to the links in rotation, and
// sweeps repeat for ever.
type synchronizer struct {
	*environment
	archive *archive
	// recent holds the keys that a comparison covers, and all those of a sweep. They are empty until the node has a key.
	recent, all []Range
	compareAt   timing.Deadline
	linkIndex   int

	state sweepState
	// sweepAt is the time of the next page, or the timeout of the requested one.
	sweepAt timing.Deadline
	// cursor is the first key of the next page. route was asked for the keys up to pageLast.
	cursor, pageLast Key
	route            Route
	// newCount counts the attestations that the current page has added, and idleCount the sweeps since one last did.
	newCount, idleCount int
}

// setEpochs begins a sweep if there is a new key, because that can verify older attestations.
func (s *synchronizer) setEpochs(epochs []*epochState, hasNewKey bool) {
	s.recent, s.all = nil, nil
	if len(epochs) == 0 {
		return
	}
	firstEpoch, kept := uint64(math.MaxUint64), newRange(KindMessage, math.MaxUint64, 0)
	for _, e := range epochs {
		firstEpoch = min(firstEpoch, e.Number)
		if e.KeepsMessages {
			kept = newRange(KindMessage, min(kept.First.Epoch, e.Number), max(kept.Last.Epoch, e.Number))
		}
	}
	s.recent = []Range{newRange(KindHandover, firstEpoch+1, math.MaxUint64), kept}
	s.all = []Range{newRange(KindHandover, 0, math.MaxUint64), kept}
	if hasNewKey && s.state == sweepIdle {
		s.sweepAt.ArmBy(s.now.Monotonic + timing.DrawInterval(s.Rand, sweepDelay))
	}
}

// handleLinkOpened takes an only link for the end of a start or of an outage.
func (s *synchronizer) handleLinkOpened(route Route) {
	s.sendComparison(route)
	if len(s.ListLinks()) == 1 && s.state == sweepIdle {
		s.idleCount = 0
		s.sweepAt.ArmBy(s.now.Monotonic)
	}
}

func (s *synchronizer) sendComparison(route Route) {
	var frame Frame
	for _, keys := range s.recent {
		frame.Inventories = append(frame.Inventories, s.archive.buildTail(keys))
	}
	if len(frame.Inventories) > 0 {
		s.sendFrame([]Route{route}, frame)
	}
}

func (s *synchronizer) answerInventories(from Route, frame Frame) {
	var keys []Key
	for _, inventory := range frame.Inventories {
		keys = s.archive.appendLacking(keys, inventory)
	}
	s.chargePeer(from.Peer, inventoryCost+time.Duration(len(keys))*readCost)
	if len(keys) > 0 || frame.IsSweep {
		s.output.StoredReplies = append(s.output.StoredReplies, StoredReply{from, keys, frame.IsSweep})
	}
}

// acceptPage reports whether frame is the reply that the sweep waits for. A full one may have omitted the keys after its last.
func (s *synchronizer) acceptPage(from Route, frame Frame) bool {
	if !frame.IsSweepReply || s.state != sweepRequesting || from != s.route {
		return false
	}
	if len(frame.Attestations) == maxReplySize {
		if last := frame.Attestations[maxReplySize-1].Key; last.Compare(s.cursor) >= 0 && last.Compare(s.pageLast) < 0 {
			s.pageLast = last
		}
	}
	s.cursor = s.pageLast.getSuccessor()
	s.state = sweepVerifying
	return true
}

func (s *synchronizer) selectNextLink() (route Route, isFound bool) {
	links := s.ListLinks()
	if len(links) == 0 {
		return Route{}, false
	}
	s.linkIndex++
	return links[s.linkIndex%len(links)].GetRoute(), true
}

// advance takes a function that reports whether candidates of a route's peer wait for their verification.
func (s *synchronizer) advance(hasCandidates func(Route) bool) {
	now := s.now.Monotonic
	if len(s.all) == 0 {
		return
	}
	if !s.compareAt.IsArmed() || s.compareAt.IsDue(now) {
		s.compareAt = timing.NewDeadline(now + timing.DrawInterval(s.Rand, comparisonInterval))
		if links := s.drawLinks(1); len(links) > 0 {
			s.sendComparison(links[0])
		}
	}
	s.output.WakeAt.Merge(s.compareAt)
	switch {
	case s.state == sweepVerifying && !s.sweepAt.IsDue(now) && hasCandidates(s.route):
	case s.state == sweepVerifying && s.newCount >= maxReplySize/2:
		s.requestPage(s.route)
	case s.state == sweepVerifying:
		s.state = sweepIdle
		s.sweepAt = timing.NewDeadline(now + idlePageInterval)
	case s.sweepAt.IsDue(now):
		if route, isFound := s.selectNextLink(); isFound {
			s.requestPage(route)
		} else {
			s.state = sweepIdle
			s.sweepAt = timing.NewDeadline(now + comparisonInterval)
		}
	}
	s.output.WakeAt.Merge(s.sweepAt)
}

// requestPage ends the sweep if no key follows the cursor.
func (s *synchronizer) requestPage(route Route) {
	s.newCount = 0
	for _, keys := range s.all {
		if s.cursor.Compare(keys.First) > 0 {
			keys.First = s.cursor
		}
		if keys.First.Compare(keys.Last) <= 0 {
			page := s.archive.buildFirstPage(keys)
			s.sendFrame([]Route{route}, Frame{Inventories: []Inventory{page}, IsSweep: true})
			s.state = sweepRequesting
			s.sweepAt = timing.NewDeadline(s.now.Monotonic + pageTimeout)
			s.cursor, s.pageLast, s.route = page.First, page.Last, route
			return
		}
	}
	s.state = sweepIdle
	s.sweepAt = timing.NewDeadline(s.now.Monotonic + timing.ComputeBackoff(sweepDelay, maxSweepDelay, s.idleCount))
	s.cursor = Key{}
	s.idleCount++
	// A fixed rotation could give the same page to the same link in every sweep.
	s.linkIndex = s.Rand.IntN(math.MaxInt16)
}

func (s *synchronizer) recordSweptAttestation() {
	s.newCount++
	s.idleCount = 0
}
