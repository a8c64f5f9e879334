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
	// listeners holds at most dialHistoryLength peers that answered their last dial, oldest first.
	listeners []chain.ValidatorID
}

type dialResult struct {
	peer       chain.ValidatorID
	isAnswered bool
}

// addResult lets a dial of any purpose update a peer, but only a random one add it. The others prefer peers that failed.
func (h *dialHistory) addResult(peer chain.ValidatorID, purpose dialPurpose, isAnswered bool) {
	h.listeners = slices.DeleteFunc(h.listeners, func(listener chain.ValidatorID) bool { return listener == peer })
	if isAnswered {
		h.listeners = append(h.listeners[max(0, len(h.listeners)+1-dialHistoryLength):], peer)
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
	answeredCount := dialHistoryLength
	for _, result := range h.results {
		if !result.isAnswered {
			answeredCount--
		}
	}
	registrySize := len(table.Registry())
	return (registrySize-table.CountMissing())*answeredCount*fewListenersDivisor < registrySize*dialHistoryLength
}

func (h *dialHistory) hasFailed(peer chain.ValidatorID) bool {
	return slices.Contains(h.results, dialResult{peer, false})
}
