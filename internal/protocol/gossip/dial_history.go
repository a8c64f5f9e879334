package gossip

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// dialHistory estimates the share of the validators that accept connections from the node's own random dials. Each peer
// counts once, so malicious validators can lower the estimate only by their own share.
type dialHistory struct {
	// results holds the last result of at most dialHistoryLength peers, oldest first.
	results []dialResult
	// listeners have answered their last dial. Full peers have named the referrals, which were not dialed since.
	listeners, referrals recentPeers
}

// recentPeers holds at most dialHistoryLength different peers, oldest first.
type recentPeers []chain.ValidatorID

func (r *recentPeers) removePeer(peer chain.ValidatorID) {
	*r = slices.DeleteFunc(*r, func(other chain.ValidatorID) bool { return other == peer })
}

func (r *recentPeers) addPeer(peer chain.ValidatorID) {
	r.removePeer(peer)
	*r = append((*r)[max(0, len(*r)+1-dialHistoryLength):], peer)
}

type dialResult struct {
	peer       chain.ValidatorID
	isAnswered bool
}

// addResult lets a dial of any purpose update a peer, but only a random one add it. The others prefer peers that failed.
func (h *dialHistory) addResult(peer chain.ValidatorID, purpose dialPurpose, isAnswered bool) {
	h.referrals.removePeer(peer)
	h.listeners.removePeer(peer)
	if isAnswered {
		h.listeners.addPeer(peer)
	}
	if index := slices.IndexFunc(h.results, func(result dialResult) bool { return result.peer == peer }); index >= 0 {
		h.results[index].isAnswered = isAnswered
	} else if purpose == purposeRandom {
		h.results = append(h.results[max(0, len(h.results)+1-dialHistoryLength):], dialResult{peer, isAnswered})
	}
}

// hasFewListeners reports whether fewer than one in fewListenersDivisor validators have a record and answer there. Until
// the history is full, its missing results count as answered.
func (h *dialHistory) hasFewListeners(table tableReader) bool {
	answeredCount, registrySize := dialHistoryLength-h.countFailures(), len(table.Registry())
	return (registrySize-table.CountMissing())*answeredCount*fewListenersDivisor < registrySize*dialHistoryLength
}

func (h *dialHistory) hasFailed(peer chain.ValidatorID) bool {
	return slices.Contains(h.results, dialResult{peer, false})
}

// hasMostlyFailures reports whether a random record is a poor choice for a dial or a referral.
func (h *dialHistory) hasMostlyFailures() bool { return 2*h.countFailures() >= dialHistoryLength }

func (h *dialHistory) countFailures() (count int) {
	for _, result := range h.results {
		if !result.isAnswered {
			count++
		}
	}
	return count
}
