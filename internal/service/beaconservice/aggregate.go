package beaconservice

import (
	"context"
	"fmt"

	"github.com/tuvara-chain/tuvara/beacon"
)

// completeRound archives the round if a peer's group signature or the partial signatures give a valid result.
func (s *Service) completeRound(ctx context.Context, c *committee, round uint64, pending *pendingRound) error {
	signature, found := s.findGroupSignature(c, round, pending)
	if !found {
		var err error
		if signature, found, err = s.aggregatePartials(c, round, pending); !found {
			return err
		}
	}
	// The archive has the round before it stops pending, so openRound cannot open it again.
	s.archive.putSignature(ctx, roundKey{c.epoch, round}, signature)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.closeRound(round)
	return nil
}

func (s *Service) findGroupSignature(c *committee, round uint64, pending *pendingRound) (beacon.Signature, bool) {
	for _, received := range s.copySignatures(pending.groupSignatures) {
		if beacon.Verify(c.key.Certificate.GroupKey, beacon.RoundMessage(round), received.Signature) == nil {
			return received.Signature, true
		}
		s.excludeMember(c, received.ShareIndex, round)
	}
	return beacon.Signature{}, false
}

// aggregatePartials verifies only the aggregate until that fails once, and each partial signature from then on. A
// round therefore costs at most two aggregations and one verification per member.
func (s *Service) aggregatePartials(c *committee, round uint64, pending *pendingRound) (beacon.Signature, bool, error) {
	threshold := c.key.Announcement.Threshold
	partials := s.copySignatures(pending.partials)
	if len(partials) < threshold {
		return beacon.Signature{}, false, nil
	}
	if pending.verified == nil {
		if signature, err := c.aggregateAndVerify(round, partials[:threshold]); err == nil {
			return signature, true, nil
		}
		pending.verified = map[int]bool{}
	}
	partials, err := s.selectValidPartials(c, round, partials, pending.verified)
	if len(partials) < threshold {
		return beacon.Signature{}, false, err
	}
	signature, err := c.aggregateAndVerify(round, partials)
	if err != nil {
		return signature, false, fmt.Errorf("aggregate valid partial signatures of epoch %d round %d: %w", c.epoch, round, err)
	}
	return signature, true, nil
}

// selectValidPartials returns up to threshold valid partial signatures, and excludes the senders of invalid ones.
func (s *Service) selectValidPartials(
	c *committee, round uint64, partials []beacon.Partial, verified map[int]bool,
) ([]beacon.Partial, error) {
	polynomial, err := c.loadPolynomial()
	if err != nil {
		return nil, fmt.Errorf("public polynomial of epoch %d: %w", c.epoch, err)
	}
	var valid []beacon.Partial
	for _, partial := range partials {
		index := partial.ShareIndex
		if !verified[index] && beacon.Verify(polynomial.PublicShare(index), beacon.RoundMessage(round), partial.Signature) != nil {
			s.excludeMember(c, index, round)
			continue
		}
		verified[index] = true
		if valid = append(valid, partial); len(valid) == c.key.Announcement.Threshold {
			break
		}
	}
	return valid, nil
}

func (c *committee) aggregateAndVerify(round uint64, partials []beacon.Partial) (beacon.Signature, error) {
	signature, err := beacon.Aggregate(partials)
	if err != nil {
		return signature, err
	}
	return signature, beacon.Verify(c.key.Certificate.GroupKey, beacon.RoundMessage(round), signature)
}

// copySignatures returns a snapshot of a map that the mutex guards.
func (s *Service) copySignatures(signatures map[int]beacon.Signature) []beacon.Partial {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := make([]beacon.Partial, 0, len(signatures))
	for index, signature := range signatures {
		snapshot = append(snapshot, beacon.Partial{ShareIndex: index, Signature: signature})
	}
	return snapshot
}
