package app

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	database "github.com/cometbft/cometbft-db"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// blockIntervals covers more block times than any choice of precommits allows: backdated, usual, and after a halt.
var blockIntervals = []time.Duration{time.Nanosecond, 20 * time.Millisecond, time.Second, 31 * time.Second, 10 * time.Minute, time.Hour}

// settleBlock lets honest proposers continue until the newest block has its value.
func (c *testChain) settleBlock() chainstate.BlockRandomness {
	height := c.current.Height
	c.commitRoundsUntil(func() bool { return c.current.SettledHeight >= height })
	return c.settled[height-c.settled[0].Height]
}

// expectNoChoice requires one value for the next block, whichever of forks it is, and that its round is still secret.
func (c *testChain) expectNoChoice(forks ...*testChain) {
	c.t.Helper()
	expected := forks[0].settleBlock()
	if c.isReleased(expected.RoundID) {
		c.t.Errorf("%+v is released before its block is final", expected)
	}
	for _, fork := range forks[1:] {
		if actual := fork.settleBlock(); actual.RoundID != expected.RoundID || actual.Value != expected.Value {
			c.t.Errorf("the proposer can choose between %+v and %+v", actual, expected)
		}
	}
}

func TestBlockTimeSelectsNoValue(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	var forks []*testChain
	for _, interval := range blockIntervals {
		fork := c.forkChain()
		fork.commitBlockAt(c.current.Time.Add(interval))
		forks = append(forks, fork)
	}
	c.expectNoChoice(forks...)
}

func TestBackdatedLaterBlocksSelectNoValue(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	beforeFinality := c.forkChain()
	c.commitBlock(c.signMissingRounds(1)...)
	expected := c.forkChain().settleBlock()
	for _, interval := range blockIntervals {
		fork := c.forkChain()
		fork.commitBlockAt(fork.current.Time.Add(interval))
		fork.commitBlockAt(fork.current.Time.Add(interval), fork.signMissingRounds(1)...)
		if actual := fork.settled[0]; actual.Height != expected.Height || actual.Value != expected.Value || beforeFinality.isReleased(actual.RoundID) {
			t.Errorf("with interval %s the block has %+v, expected the unreleased %+v", interval, actual, expected)
		}
	}
}

func TestCertificateAfterHaltSelectsNoValue(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	second := c.advanceToAnnouncement()
	c.commitBlock()
	resumedAt := second.EpochStart.Add(10 * time.Minute)
	included, omitted := c.forkChain(), c.forkChain()
	included.commitBlockAt(resumedAt, c.signCertificate(chain.OutcomeSuccess))
	omitted.commitBlockAt(resumedAt)
	// The certificate does select the key of the block after its own, but both candidate rounds are secret.
	for _, fork := range []*testChain{included, omitted} {
		next := fork.forkChain()
		next.commitBlock()
		if id := next.settleBlock().RoundID; included.isReleased(id) || omitted.isReleased(id) {
			t.Errorf("%+v is released before its block is final", id)
		}
	}
	c.expectNoChoice(included, omitted)
}

func TestOutgoingEpochReleasesOnlyTheRoundsOfItsBlocks(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	c.adoptEpoch()
	lastRound := uint64(c.current.Height)
	c.commitBlock()
	c.commitBlock()
	if epochs := c.getChainState().Epochs; epochs[0].ReleasedRound != lastRound || epochs[1].ReleasedRound != 2 {
		t.Errorf("the releases are %d and %d, expected %d and 2", epochs[0].ReleasedRound, epochs[1].ReleasedRound, lastRound)
	}
}

func TestOnlyTheOldestMissingRoundIsAccepted(t *testing.T) {
	c := newTestChain(t)
	c.expectRejection("no final block waits", signRound(1, 1))
	c.adoptEpoch()
	c.advanceToAnnouncement()
	c.commitBlock(c.signCertificate(chain.OutcomeSuccess), c.signMissingRounds(1)[0])
	missing := c.current.ListMissingRounds(1)[0]
	for _, id := range [][2]uint64{{1, missing.Round - 1}, {1, missing.Round + 1}, {2, missing.Round}, {2, 1}} {
		c.expectRejection("does not match", signRound(id[0], id[1]))
	}
	c.expectRejection("has 49 bytes", signRound(missing.Epoch, missing.Round)[:50])
	c.expectRejection("no final block waits", signRound(missing.Epoch, missing.Round), signRound(2, 1))
}

func TestNothingAfterTheSelectionChangesTheCommittee(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToSelection()
	expected := c.forkChain().advanceToAnnouncement()
	for index, account := range c.getState().Accounts {
		fork := c.forkChain()
		if account.IsRegistered() {
			fork.commitBlock(fork.signLeave(index))
		} else {
			fork.commitBlock(fork.signJoin(index))
		}
		for delay := range index {
			fork.commitBlockAt(fork.current.Time.Add(blockIntervals[delay%len(blockIntervals)]))
		}
		if actual := fork.advanceToAnnouncement(); !slices.Equal(actual.Members, expected.Members) {
			t.Errorf("a transaction of account %d and a delay of %d blocks change the committee", index, index)
		}
	}
}

func TestGenesisFileAloneDeterminesTheFirstCommittees(t *testing.T) {
	c := newTestChain(t)
	fork := c.forkChain()
	fork.commitBlock(fork.signJoin(7), fork.signJoin(8), fork.signLeave(0), fork.signLeave(1), fork.signLeave(2))
	for range 3 {
		for _, branch := range []*testChain{c, fork} {
			branch.advanceToDeadline()
			branch.commitBlock(branch.signCertificate(chain.OutcomeFailure))
		}
		if !slices.Equal(fork.getAnnouncement().Members, c.getAnnouncement().Members) {
			t.Errorf("registrations and leaves change the committee of epoch %d", c.getAnnouncement().Epoch)
		}
	}
	if count := len(c.current.Epochs); count != 2 {
		t.Errorf("the state has %d epochs after 3 failures, expected 2", count)
	}
}

func TestAnnouncementWithOldBlockTimeDiscardsNoCommittee(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToSelection()
	// The chain halts for an hour here. The next two proposers keep the old block time, so the members abort at once.
	stale := c.advanceToAnnouncement()
	failure := c.signCertificate(chain.OutcomeFailure)
	c.expectRejection("before ceremony_deadline", failure)
	c.commitBlock()
	c.commitBlockAt(c.current.Time.Add(time.Hour), failure)
	retry := c.advanceToAnnouncement()
	if !slices.Equal(retry.Members, stale.Members) || !retry.CeremonyStart.After(c.current.Time) {
		t.Errorf("the retry is %+v, expected the same members and a future ceremony_start", retry)
	}

	c.advanceToDeadline()
	c.commitBlock(c.signCertificate(chain.OutcomeFailure))
	if c.current.SelectionHeight != c.current.Height || slices.Equal(c.advanceToAnnouncement().Members, stale.Members) {
		t.Error("a failure without a halt does not select a new committee with the value of the cancelling block")
	}
}

// Consecutive proposers that are silent cause such an interval in each rotation of the proposers.
func TestSlowBlocksDoNotKeepFailedCommittee(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	for attempt := range 2 {
		for range 3 * (attempt + 1) {
			c.commitBlock()
			c.commitBlockAt(c.current.Time.Add(2 * testParameters.HaltThreshold))
		}
		c.advanceToDeadline()
		c.commitBlock(c.signCertificate(chain.OutcomeFailure))
	}
	if c.current.SelectionHeight != c.current.Height {
		t.Error("a committee whose retry had a whole ceremony timeout is announced again, expected a new selection")
	}
}

func TestEpochAfterARetryIsOrderedAfterIt(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	failed := c.advanceToAnnouncement()
	c.commitBlockAt(failed.CeremonyDeadline, c.signCertificate(chain.OutcomeFailure))
	retry := *c.getAnnouncement()
	c.adoptEpoch()
	if next := c.advanceToAnnouncement(); !next.CeremonyDeadline.Before(retry.EpochStart) || next.EpochStart.Before(retry.EpochStart) {
		t.Errorf("the next epoch has deadline %s and epoch_start %s, expected only the deadline before the retry's epoch_start %s",
			next.CeremonyDeadline, next.EpochStart, retry.EpochStart)
	}
}

func TestHaltAfterDeadlineGivesNoChoiceBetweenRetryAndSelection(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	c.advanceToDeadline()
	for _, interval := range blockIntervals {
		fork := c.forkChain()
		fork.commitBlockAt(c.current.Time.Add(interval), c.signCertificate(chain.OutcomeFailure))
		if fork.current.SelectionHeight != fork.current.Height {
			t.Errorf("with interval %s the failed committee is announced again, expected a new selection", interval)
		}
	}
}

func TestHaltsDuringOneCeremonyAddUp(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	failed := c.advanceToAnnouncement()
	for c.current.Time.Before(failed.CeremonyDeadline) {
		c.commitBlockAt(c.current.Time.Add(3 * testParameters.HaltThreshold))
	}
	c.commitBlock(c.signCertificate(chain.OutcomeFailure))
	if c.current.SelectionHeight != 0 || !slices.Equal(c.getAnnouncement().Members, failed.Members) {
		t.Error("proposers have discarded a committee by spreading a halt over several blocks")
	}
}

func TestSuccessCertificateDoesNotReverseFailure(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	c.advanceToDeadline()
	success, failure := c.signCertificate(chain.OutcomeSuccess), c.signCertificate(chain.OutcomeFailure)
	c.expectRejection("no epoch waits", failure, success)
	c.commitBlock(failure)
	c.expectRejection("no epoch waits", success)
	c.expectRejection("no epoch waits", failure)
	c.commitBlock()
	if block := c.settleBlock(); block.Epoch != 1 {
		t.Errorf("the block after the cancellation has %+v, expected a round of epoch 1", block)
	}
}

func TestThirdOfVotingPowerCannotCancelByOmittingTheCertificate(t *testing.T) {
	genesis := buildGenesis(t, genesisValidatorCount, accountCount)
	genesis.Accounts[0].VotingPower = 2
	genesis.Accounts[6].VotingPower = 2 // The total is 9.
	c := openChain(t, database.NewMemDB()).startChain(genesis, 1)
	firstEpochVote := c.signTimeoutVote(0)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	success := c.signCertificate(chain.OutcomeSuccess)
	c.expectRejection("before ceremony_deadline", c.signTimeoutVote(0))
	c.advanceToDeadline()
	c.expectRejection("does not verify", firstEpochVote)
	c.expectRejection("not registered", c.signTimeoutVote(7))
	c.expectRejection("one per block", c.signTimeoutVote(0), c.signTimeoutVote(1))
	c.commitBlock(c.signTimeoutVote(0))
	c.commitBlock(c.signTimeoutVote(1))
	c.expectRejection("per operator", c.signTimeoutVote(0))
	c.commitBlockAt(c.current.Time.Add(24 * time.Hour))
	decidingVote, failure := c.signTimeoutVote(2), c.signCertificate(chain.OutcomeFailure)

	adopted := c.forkChain()
	adopted.commitBlock(success)
	adopted.expectRejection("no epoch waits", decidingVote)
	adopted.expectRejection("no epoch waits", failure)

	c.commitBlock(decidingVote)
	if second := c.getChainState().Epochs[1]; !second.Cancelled || second.ReleasedRound != 0 {
		t.Errorf("the sidecar gets %+v after votes of 4/9, expected a cancellation without a release", second)
	}
	c.expectRejection("no epoch waits", success)
	c.advanceToAnnouncement()
	c.expectRejection("epoch is 2, expected 3", success)
}

// proposeRandomBlock makes every choice of a proposer at random.
func (c *testChain) proposeRandomBlock(random *rand.Rand) (blockTime time.Time, transactions [][]byte) {
	if c.current.FindUndecidedEpoch() != nil {
		switch random.IntN(12) {
		case 0, 1:
			transactions = append(transactions, c.signCertificate(chain.OutcomeSuccess))
		case 2:
			transactions = append(transactions, c.signCertificate(chain.OutcomeFailure))
		default:
			transactions = append(transactions, c.signTimeoutVote(random.IntN(accountCount)))
		}
	}
	transactions = append(transactions, c.signJoin(random.IntN(accountCount)), c.signLeave(random.IntN(accountCount)))
	transactions = slices.Insert(transactions, random.IntN(len(transactions)), c.signMissingRounds(random.IntN(4))...)
	return c.current.Time.Add(blockIntervals[random.IntN(len(blockIntervals))]), transactions
}

func TestRandomProposersChooseNoValueAndNoCommittee(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, random := newTestChain(t), rand.New(rand.NewPCG(seed, 0))
			c.adoptEpoch()
			c.settleBlock()
			expectedRounds := map[int64]chainstate.RoundID{c.current.Height: c.current.ListMissingRounds(1)[0]}
			var expectedMembers []chain.Validator
			for range 300 {
				newest := c.getState().FindNewestAdoptedEpoch()
				next := chainstate.RoundID{Epoch: newest.Number, Round: uint64(c.current.Height + 2 - newest.FirstHeight)}
				expectedRounds[c.current.Height+1] = next
				restored := c.forkChain()
				blockTime, transactions := c.proposeRandomBlock(random)
				c.executeBlock(blockTime, transactions...)
				if restored.isReleased(next) || !c.isReleased(next) {
					t.Fatalf("block %d is not the one that releases its %+v", c.current.Height, next)
				}
				restored.executeBlock(blockTime, transactions...)
				restored.expectSameState(c)

				for _, block := range c.settled {
					if expected := expectedRounds[block.Height]; block.Value != chaintest.SignRound(expected).Randomness() {
						t.Fatalf("block has %+v, expected the value of %+v", block, expected)
					}
				}
				if c.current.SelectionHeight == c.current.Height {
					expectedMembers = c.forkChain().advanceToAnnouncement().Members
				}
				if c.current.FindUndecidedEpoch() != nil && !slices.Equal(c.getAnnouncement().Members, expectedMembers) {
					t.Fatalf("epoch %d has other members than honest proposers would have announced", c.getAnnouncement().Epoch)
				}
			}
			if number := c.getState().FindNewestAdoptedEpoch().Announcement.Epoch; number < 10 {
				t.Errorf("the chain has reached epoch %d, expected at least 10", number)
			}
		})
	}
}

// haltAfterAnnouncement returns the time that the halt leaves the ceremony, and whether a failure is then retried.
func haltAfterAnnouncement(c *testChain, haltDuration time.Duration) (remaining time.Duration, isRetried bool) {
	failed := *c.getAnnouncement()
	c.commitBlockAt(c.current.Time.Add(haltDuration))
	remaining = failed.CeremonyDeadline.Sub(c.current.Time)
	c.advanceToDeadline()
	c.commitBlock(c.signCertificate(chain.OutcomeFailure))
	return remaining, slices.Equal(c.getAnnouncement().Members, failed.Members)
}

func TestHaltWithoutARetryLeavesThreeQuartersOfTheTimeout(t *testing.T) {
	genesis := buildGenesis(t, genesisValidatorCount, accountCount)
	for parameters := &genesis.Parameters; parameters.Validate() == nil; parameters.HaltThreshold += time.Minute {
		c := openChain(t, database.NewMemDB()).startChain(genesis, 1)
		for haltDuration := time.Minute; haltDuration < 40*time.Minute; haltDuration += time.Minute {
			if remaining, isRetried := haltAfterAnnouncement(c.forkChain(), haltDuration); !isRetried && remaining < 3*parameters.CeremonyTimeout/4 {
				t.Fatalf("with threshold %s, a halt of %s leaves %s and gives no retry", parameters.HaltThreshold, haltDuration, remaining)
			}
		}
	}
}

func TestCeremonyThatAShorterHaltCutsOffIsRetried(t *testing.T) {
	c := newTestChain(t)
	for _, haltDuration := range []time.Duration{testParameters.CeremonyTimeout / 2, 3 * testParameters.CeremonyTimeout / 2} {
		if remaining, isRetried := haltAfterAnnouncement(c, haltDuration); !isRetried {
			t.Fatalf("a committee that had %s of %s is replaced", remaining, testParameters.CeremonyTimeout)
		}
	}
}

func TestSelectionOfTheThirdReleaseCompletesAfterAShortHalt(t *testing.T) {
	c := newTestChain(t)
	c.adoptEpoch()
	c.advanceToAnnouncement()
	c.advanceToDeadline()
	c.commitBlock(c.signCertificate(chain.OutcomeFailure))
	// That release starts a selection also after this halt.
	c.current.Status.Epochs[len(c.current.Status.Epochs)-1].HaltDuration = time.Second
	data, err := json.Marshal(c.current.Status)
	require.NoError(t, err)
	c.current.Records["status"] = data
	c.advanceToAnnouncement()
	if height := c.current.SelectionHeight; height != 0 {
		t.Errorf("selection_height is %d beside an undecided epoch, expected 0", height)
	}
}
