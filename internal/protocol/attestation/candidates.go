package attestation

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// candidate is a peer's attestation that is not verified yet.
type candidate struct {
	Attestation
	sender chain.ValidatorID
	// isSwept means that this node's sweep has asked for it. Its neighbours rarely lack the same ones, so it is not forwarded.
	isSwept bool
}

// candidateQueue gives the senders one turn each, and keeps each one's order, in which a handover proves the next one's key.
type candidateQueue struct {
	senders  []chain.ValidatorID
	bySender map[chain.ValidatorID][]candidate
}

// pushCandidate drops a candidate beyond the sender's limit. A retry or a comparison obtains it again.
func (q *candidateQueue) pushCandidate(added candidate) {
	if q.bySender == nil {
		q.bySender = map[chain.ValidatorID][]candidate{}
	}
	queued := q.bySender[added.sender]
	if len(queued) == 0 {
		q.senders = append(q.senders, added.sender)
	}
	if len(queued) < maxCandidateCount {
		q.bySender[added.sender] = append(queued, added)
	}
}

// popCandidate discards the candidates that precede the sender's first needed one.
func (q *candidateQueue) popCandidate(isNeeded func(candidate) bool) (next candidate, isFound bool) {
	for !isFound && len(q.senders) > 0 {
		sender := q.senders[0]
		q.senders = q.senders[1:]
		queued := q.bySender[sender]
		delete(q.bySender, sender)
		index := slices.IndexFunc(queued, isNeeded)
		if isFound = index >= 0; isFound {
			next = queued[index]
		}
		if isFound && index+1 < len(queued) {
			q.senders = append(q.senders, sender)
			q.bySender[sender] = queued[index+1:]
		}
	}
	return next, isFound
}

func (q *candidateQueue) deleteSender(sender chain.ValidatorID) {
	delete(q.bySender, sender)
	q.senders = slices.DeleteFunc(q.senders, func(other chain.ValidatorID) bool { return other == sender })
}
