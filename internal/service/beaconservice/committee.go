package beaconservice

import (
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

// committee is the beacon state of one epoch in which this node holds a share.
type committee struct {
	epoch          uint64
	key            epochs.SigningKey
	loadPolynomial func() (*dkg.Polynomial, error)
	// currentRound is the highest round that the Run goroutine has started. Only that goroutine uses it.
	currentRound uint64

	// The remaining fields are guarded by Service.mutex.
	schedule roundSchedule
	pending  map[uint64]*pendingRound
	// faulty holds the share indexes of members that sent an invalid signature. Their frames are ignored.
	faulty map[int]bool
	// Every round below backfillCursor is complete, or pending with isBackfill set.
	backfillCursor uint64
	backfillAt     time.Time
}

// pendingRound collects signatures for an incomplete round: at most one of each kind per share index.
type pendingRound struct {
	partials        map[int]beacon.Signature
	groupSignatures map[int]beacon.Signature

	// Only the Run goroutine uses isSigned and verified. verified is nil until an aggregate fails, and then holds
	// the share indexes of the valid partials.
	isSigned bool
	verified map[int]bool

	isBackfill bool
	// awaitedUntil keeps the round pending for an API client.
	awaitedUntil time.Time
	// requestDelay is 0 until the first request.
	requestDelay time.Duration
	requestAt    time.Time
	// closed is closed when the round completes or is dropped.
	closed chan struct{}
}

// classifyEpochs returns the epochs whose rounds are produced (the previous, the active and the announced ones), and
// those past the retention limit. Both are in ascending order.
func (s *Service) classifyEpochs() (running, expired []uint64) {
	active, _ := s.config.Epochs.Current()
	numbers := s.config.Epochs.EpochNumbers()
	if active == nil {
		return numbers, nil
	}
	activePosition, _ := slices.BinarySearch(numbers, active.Epoch)
	return numbers[max(activePosition-1, 0):], numbers[:max(activePosition-s.config.RetainEpochs, 0)]
}

// refreshCommittees returns the running epochs' committees that have work left, newest first. It drops those of other
// epochs and those without a signing key. The key of a past epoch is read from disk, so it is loaded only when needed.
func (s *Service) refreshCommittees(running []uint64) []*committee {
	hasCurrentEpochs := s.hasCurrentEpochs.Swap(true)
	s.mutex.Lock()
	epochsToLoad := slices.DeleteFunc(slices.Clone(running), func(epoch uint64) bool {
		if c := s.committees[epoch]; c != nil {
			return c.isFinished()
		}
		return hasCurrentEpochs
	})
	s.mutex.Unlock()

	var committees []*committee
	var epochsWithoutKey []uint64
	for _, epoch := range slices.Backward(epochsToLoad) {
		if c, err := s.loadCommittee(epoch); err == nil {
			committees = append(committees, c)
		} else {
			epochsWithoutKey = append(epochsWithoutKey, epoch)
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for epoch, c := range s.committees {
		if !slices.Contains(running, epoch) || slices.Contains(epochsWithoutKey, epoch) {
			delete(s.committees, epoch)
			for round := range c.pending {
				c.closeRound(round)
			}
		}
	}
	maps.DeleteFunc(s.peerLimiters, func(_ chain.ValidatorID, limiter *rate.Limiter) bool {
		return limiter.Tokens() >= peerFrameBurst
	})
	return committees
}

// loadCommittee returns the epoch's committee with an updated schedule. It fails while this node has no share of the
// epoch or is in standby.
func (s *Service) loadCommittee(epoch uint64) (*committee, error) {
	key, err := s.config.Epochs.SigningKey(epoch)
	if err != nil {
		return nil, err
	}
	schedule := s.newSchedule(key.Announcement)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.committees[epoch] == nil {
		s.committees[epoch] = &committee{
			epoch: epoch,
			key:   key,
			loadPolynomial: sync.OnceValues(func() (*dkg.Polynomial, error) {
				return dkg.ParsePolynomial(key.Certificate.Commitments)
			}),
			pending:        map[uint64]*pendingRound{},
			faulty:         map[int]bool{},
			backfillCursor: 1,
		}
	}
	s.committees[epoch].schedule = schedule
	return s.committees[epoch], nil
}

// openRound returns the round's pending state, or nil if the round is complete. The caller holds the mutex.
func (s *Service) openRound(c *committee, round uint64) (*pendingRound, error) {
	if c.pending[round] == nil {
		if _, found, err := s.archive.getSignature(roundKey{c.epoch, round}); found || err != nil {
			return nil, err
		}
		c.pending[round] = &pendingRound{
			partials:        map[int]beacon.Signature{},
			groupSignatures: map[int]beacon.Signature{},
			requestAt:       c.schedule.roundTime(round).Add(initialRequestDelay),
			closed:          make(chan struct{}),
		}
	}
	return c.pending[round], nil
}

func (c *committee) closeRound(round uint64) {
	close(c.pending[round].closed)
	delete(c.pending, round)
}

// isFinished reports whether every round of the epoch is complete.
func (c *committee) isFinished() bool {
	return c.currentRound >= c.schedule.lastRound && c.backfillCursor >= c.currentRound && len(c.pending) == 0
}

func (c *committee) isDue(round uint64, now time.Time) bool {
	return round >= 1 && round <= c.schedule.currentRound(now)
}

// excludeMember discards the signatures of a member that sent an invalid one, and ignores it for the rest of the epoch.
func (s *Service) excludeMember(c *committee, index int, round uint64) {
	s.config.Logger.Warn("ignoring a member that sent an invalid beacon signature",
		"epoch", c.epoch, "round", round, "member", c.key.Announcement.Members[index-1].ID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.faulty[index] = true
	for _, pending := range c.pending {
		delete(pending.partials, index)
		delete(pending.groupSignatures, index)
	}
}
