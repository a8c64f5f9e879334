package attestation

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// pending is a claim that is due on this node, and lacks its group signature.
type pending struct {
	Claim
	// epoch is the signing one. It is nil while this node lacks its key.
	epoch    *epochState
	openedAt time.Duration
	// isUnsynced means that the release is not on the disk yet.
	isUnsynced bool

	// ownPartial is nil until it is computed.
	ownPartial []byte
	partials   map[int][]byte
	weight     committee.Weight
	// validity is [threshold.Aggregation.Validity].
	validity map[int]bool

	attemptCount int
	retryAt      timing.Deadline
	// collectors are the positions of the last attempt's recipients, connected or not. unsent are those to which ownPartial is due.
	collectors, unsent []int
}

func (p *pending) isActive() bool { return p.epoch != nil && !p.epoch.IsCancelled }

// maySign is the one guard of this node's partial signatures. It is checked when one is computed, sent or aggregated.
func (p *pending) maySign() bool { return p.isActive() && p.epoch.canSign() && !p.isUnsynced }

func (p *pending) mustSign() bool { return p.ownPartial == nil && p.maySign() }

func (p *pending) canAggregate() bool {
	return p.isActive() && p.epoch.canCollect() && p.weight >= p.epoch.committee.GetThreshold()
}

// addPartial keeps a signer's first partial signature.
func (p *pending) addPartial(signer int, encoded []byte) {
	if p.partials[signer] == nil {
		p.partials[signer] = encoded
		p.weight += p.epoch.committee.GetWeight(signer)
	}
}

func (p *pending) deletePartial(signer int) {
	if p.partials[signer] != nil {
		delete(p.partials, signer)
		p.weight -= p.epoch.committee.GetWeight(signer)
	}
}

func (p *pending) listPartials() (partials []threshold.Partial) {
	for _, signer := range slices.Sorted(maps.Keys(p.partials)) {
		partials = append(partials, threshold.Partial{Signer: signer, Encoded: p.partials[signer]})
	}
	return partials
}

// earlyPartial has arrived before its claim became due here.
type earlyPartial struct {
	Partial
	signer int
}

// pendingTable holds the due claims, and the partial signatures that this node collects.
type pendingTable struct {
	// entries ascend by key.
	entries []*pending
	// early holds each member's newest ones. A collector does no work for a claim that only its peers have made.
	early map[chain.ValidatorID][]earlyPartial
}

func (t *pendingTable) findIndex(key Key) (int, bool) {
	return slices.BinarySearchFunc(t.entries, key, func(p *pending, key Key) int { return p.Compare(key) })
}

func (t *pendingTable) findPending(key Key) *pending {
	if index, isFound := t.findIndex(key); isFound {
		return t.entries[index]
	}
	return nil
}

// listEntries returns a part of the table, which is valid until the next change.
func (t *pendingTable) listEntries(keys Range) []*pending {
	start, _ := t.findIndex(keys.First)
	end, _ := t.findIndex(keys.Last.getSuccessor())
	return t.entries[start:end]
}

func (t *pendingTable) openClaim(claim Claim, e *epochState, now time.Duration) *pending {
	p := &pending{Claim: claim, epoch: e, openedAt: now, partials: map[int][]byte{}}
	index, _ := t.findIndex(claim.Key)
	t.entries = slices.Insert(t.entries, index, p)
	for _, early := range t.takeEarly(claim.Key) {
		if early.Claim == claim && e != nil {
			p.addPartial(early.signer, early.Encoded)
		}
	}
	return p
}

func (t *pendingTable) closeKey(key Key) {
	if index, isFound := t.findIndex(key); isFound {
		t.entries = slices.Delete(t.entries, index, index+1)
	}
	t.takeEarly(key)
}

func (t *pendingTable) takeEarly(key Key) (taken []earlyPartial) {
	for peer, partials := range t.early {
		index := slices.IndexFunc(partials, func(early earlyPartial) bool { return early.Key == key })
		if index >= 0 {
			taken = append(taken, partials[index])
			t.early[peer] = slices.Delete(partials, index, index+1)
		}
		if len(t.early[peer]) == 0 {
			delete(t.early, peer)
		}
	}
	return taken
}

// addPartial ignores a partial signature of other content. Its signer may be honest, with a chain node that has made a mistake.
func (t *pendingTable) addPartial(peer chain.ValidatorID, signer int, partial Partial) {
	switch p := t.findPending(partial.Key); {
	case p == nil:
		held := t.early[peer]
		if len(held) == maxEarlyCount {
			held = slices.Delete(held, 0, 1)
		}
		t.early[peer] = append(held, earlyPartial{partial, signer})
	case p.Claim == partial.Claim:
		p.addPartial(signer, partial.Encoded)
	}
}

// deleteSigner discards the partial signatures of a peer in one epoch, and all its early ones.
func (t *pendingTable) deleteSigner(e *epochState, peer chain.ValidatorID) {
	delete(t.early, peer)
	signer := e.Announcement.Position(peer)
	for _, p := range t.entries {
		if p.epoch == e {
			p.deletePartial(signer)
		}
	}
}
