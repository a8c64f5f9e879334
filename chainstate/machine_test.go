package chainstate_test

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// newServingChain has 7 validators, and values from epoch 1.
func newServingChain(t *testing.T) *chaintest.Chain {
	c := chaintest.NewChain(t, 7, chaintest.Parameters)
	c.CommitBlock(c.IncludeSuccess, c.IncludeRounds)
	return c
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one that contains %q", err, expected)
	}
}

func readCredits(c *chaintest.Chain, operator string) chainstate.Credits {
	account, err := c.GetAccount(operator)
	require.NoError(c.T, err)
	return account.Credits
}

func advanceToSelection(c *chaintest.Chain) {
	c.CommitUntil(func(status *chainstate.Status) bool { return status.SelectionHeight != 0 }, c.IncludeRounds)
}

func voteForLoss(c *chaintest.Chain) {
	c.AdvanceToTimeout(chainstate.ValueTimeout)
	for index := range 3 {
		c.CommitBlock(c.NewVote(index, chainstate.ValueTimeout))
	}
}

func TestStakeChangesAfterTheFreezeChangeNoMember(t *testing.T) {
	c := newServingChain(t)
	advanceToSelection(c)
	expected := c.Fork().AdvanceToAnnouncement().Members
	for index := range 7 {
		for _, stake := range []int64{0, 101, 1e12} {
			fork := c.Fork()
			fork.Stakes[chaintest.FormatOperator(index)] = big.NewInt(stake)
			if actual := fork.AdvanceToAnnouncement().Members; !slices.Equal(actual, expected) {
				t.Errorf("a stake of %d for operator %d gives members %v, expected %v", stake, index, actual, expected)
			}
		}
	}
}

func TestOldCommitteeContinuesWhileTheStakesAllowNone(t *testing.T) {
	for expected, stakes := range map[chainstate.Problem]chaintest.Stakes{
		{Code: chainstate.TooFewCandidates, Actual: 3, Limit: 4}:           {"operator-0": new(big.Int), "operator-1": new(big.Int), "operator-2": new(big.Int), "operator-3": new(big.Int)},
		{Code: chainstate.TooLittleRegisteredStake, Actual: 66, Limit: 67}: {"unregistered": big.NewInt(350)},
	} {
		c := newServingChain(t)
		for operator, amount := range stakes {
			c.Stakes[operator] = amount
		}
		for range 20 {
			c.CommitBlock(c.IncludeRounds)
		}
		status := c.ReadStatus()
		if expected.Height = 21; status.SelectionProblem == nil || *status.SelectionProblem != expected || len(status.Epochs) != 1 || status.SettledHeight != 22 {
			t.Fatalf("the status is %+v with problem %v, expected values from epoch 1 and %v", status, status.SelectionProblem, &expected)
		}
		expectError(t, c.ResetSelection(chain.Hash{}), string(expected.Code))
		for operator := range stakes {
			c.Stakes[operator] = big.NewInt(100)
		}
		if c.AdvanceToAnnouncement(); c.ReadStatus().SelectionProblem != nil {
			t.Errorf("the problem %v remains after an announcement", c.ReadStatus().SelectionProblem)
		}
	}
}

func TestRunningChainGetsItsFirstCommitteeOnceEnoughStakeHasRegistered(t *testing.T) {
	c := chaintest.NewEmptyChain(t, chaintest.Parameters)
	for index := range 9 {
		c.Stakes[chaintest.FormatOperator(index)] = big.NewInt(100)
	}
	for index := range 7 {
		for range 6 {
			c.CommitBlock()
		}
		if status := c.ReadStatus(); len(status.Epochs) > 0 || status.SelectionProblem == nil {
			t.Fatalf("with %d of 9 validators the status is %+v, expected a problem and no epoch", index, status)
		}
		c.CommitBlock(func() error { return c.Join(index, 100) })
	}
	c.AdvanceToAnnouncement()
	c.CommitBlock(c.IncludeSuccess, c.IncludeRounds)
	if actual := c.Values[1].RoundID; actual != (chainstate.RoundID{Epoch: 1, Round: 1}) {
		t.Errorf("block 1 has %+v, expected round 1 of epoch 1", actual)
	}
}

func TestLeaveCanBeWithdrawnWhileNoCommitteeFollows(t *testing.T) {
	c := newServingChain(t)
	for index := range 4 {
		require.NoError(t, c.Leave(chaintest.FormatOperator(index)))
	}
	c.CommitUntil(func(status *chainstate.Status) bool { return status.SelectionProblem != nil }, c.IncludeRounds)
	c.CommitBlock(func() error { return c.Join(0, 100) })
	c.AdvanceToAnnouncement()
	c.CommitBlock(c.IncludeSuccess)
	if departed, expected := c.CommitBlock(c.IncludeRounds), []string{"operator-1", "operator-2", "operator-3"}; !slices.Equal(departed, expected) {
		t.Errorf("the operators %v have left, expected %v", departed, expected)
	}
}

func TestReplacedKeyKeepsItsSeatAndCredits(t *testing.T) {
	c := newServingChain(t)
	advanceToSelection(c)
	expected := c.Fork().AdvanceToAnnouncement()
	operator, credits := expected.Members[1].Operator, readCredits(c, expected.Members[1].Operator)
	c.CommitBlock(func() error { return c.ReplaceKey(operator, chaintest.SignRegistration(t, 50, operator)) })
	height := c.ReadStatus().Height
	actual := c.AdvanceToAnnouncement()
	expected.Announcement.Members[1] = chaintest.DeriveKey(50).Validator()
	if !slices.Equal(actual.Announcement.Members, expected.Announcement.Members) || readCredits(c, operator) != credits {
		t.Errorf("the members are %v, expected %v and unchanged credits", actual.Announcement.Members, expected.Announcement.Members)
	}
	if status := c.ReadStatus(); status.RegistryHeight != height || status.ValidatorCount != 7 {
		t.Errorf("the registry has %d validators at height %d, expected 7 at %d", status.ValidatorCount, status.RegistryHeight, height)
	}
}

func TestLostCommitteeIsReplacedWithoutAValueFromIt(t *testing.T) {
	c := newServingChain(t)
	expectError(t, c.NewVote(0, chainstate.ValueTimeout)(), "expected at least 4m")
	c.CommitBlockAfter(24 * time.Hour)
	expectError(t, c.NewVote(0, chainstate.ValueTimeout)(), "expected at least 4m") // A halt does not count.
	firstMissing := c.ReadStatus().SettledHeight + 1
	voteForLoss(c)
	c.CommitBlock(c.IncludeSuccess, c.IncludeRounds)
	if actual := c.Values[firstMissing].RoundID; actual != (chainstate.RoundID{Epoch: 2, Round: 1}) || c.ReadStatus().FindEpoch(1) != nil {
		t.Errorf("block %d has %+v, expected round 1 of epoch 2, and the end of epoch 1", firstMissing, actual)
	}
}

func TestReturningCommitteeKeepsItsBlocks(t *testing.T) {
	c := newServingChain(t)
	voteForLoss(c)
	c.CommitBlock(c.IncludeOldestRound, c.IncludeSuccess)
	height := c.ReadStatus().Height
	c.CommitBlock(c.IncludeRounds)
	if actual := c.Values[height].RoundID; actual != (chainstate.RoundID{Epoch: 1, Round: uint64(height)}) {
		t.Errorf("block %d has %+v, expected its round of epoch 1", height, actual)
	}
}

func TestSuccessorTakesOnlyTheBlocksOfTheLostCommittee(t *testing.T) {
	c := newServingChain(t)
	c.AdvanceToAnnouncement()
	c.CommitBlock(c.IncludeSuccess)
	handoverHeight := c.ReadStatus().Height
	voteForLoss(c)
	lastRound := uint64(c.ReadStatus().Height - handoverHeight)
	c.CommitBlock(c.IncludeRounds)
	for height, round := range map[int64]uint64{handoverHeight - 1: lastRound + 1, handoverHeight: lastRound + 2, handoverHeight + 1: 1} {
		if actual := c.Values[height].RoundID; actual != (chainstate.RoundID{Epoch: 2, Round: round}) {
			t.Errorf("block %d has %+v, expected round %d of epoch 2", height, actual, round)
		}
	}
}

func TestOneBlockCanDeclareALossAndAdoptAKey(t *testing.T) {
	c := newServingChain(t)
	advanceToSelection(c)
	voteForLoss(c)
	// Epoch 1 returns with the selection's seed, so epoch 3 is announced while blocks still wait for epoch 1.
	c.CommitBlock(c.IncludeOldestRound, c.IncludeSuccess)
	c.AdvanceToTimeout(chainstate.ValueTimeout)
	c.CommitBlock(c.NewVote(0, chainstate.ValueTimeout))
	c.CommitBlock(c.NewVote(1, chainstate.ValueTimeout))
	c.CommitBlock(c.NewVote(2, chainstate.ValueTimeout), c.IncludeSuccess)
	c.CommitBlock()
	c.CommitBlock(c.IncludeRounds)
	if actual := c.Values[c.ReadStatus().Height-1].RoundID; actual != (chainstate.RoundID{Epoch: 3, Round: 1}) {
		t.Errorf("the block after the adoption has %+v, expected round 1 of epoch 3", actual)
	}
}

func TestCommitteeCannotStayByGivingSingleRounds(t *testing.T) {
	c := newServingChain(t)
	for range 20 {
		c.CommitBlock()
	}
	c.CommitBlock(c.IncludeOldestRound)
	for range 3 {
		c.CommitBlockAfter(2*time.Minute, c.IncludeOldestRound)
	}
	_, err := c.ReadStatus().GetTimeout(chainstate.ValueTimeout)
	require.NoError(t, err)
}

func TestResetSelectionReplacesCandidatesThatAreGone(t *testing.T) {
	c := newServingChain(t)
	voteForLoss(c)
	clear(c.Stakes)
	for index := 10; index < 14; index++ {
		c.CommitBlock(func() error { return c.Join(index, 100) })
	}
	c.AdvanceToTimeout(chainstate.CeremonyTimeout)
	c.CommitBlock(func() error { return c.ResetSelection(chain.Hash{1}) }, c.IncludeFailure)
	if members := c.ReadCommittee().Members; members[0].Operator != "operator-10" || members[3].Operator != "operator-13" {
		t.Errorf("the members are %v, expected operators 10 to 13", members)
	}
}

func TestOnlyCurrentStakeDecidesAVote(t *testing.T) {
	c := newServingChain(t)
	c.AdvanceToTimeout(chainstate.ValueTimeout)
	// A stake of 228 out of 700 moves from voter to voter.
	for voter := range 3 {
		for index := range 3 {
			c.Stakes[chaintest.FormatOperator(index)] = big.NewInt(1)
		}
		c.Stakes[chaintest.FormatOperator(voter)], c.Stakes["operator-6"] = big.NewInt(228), big.NewInt(170)
		c.CommitBlock(c.NewVote(voter, chainstate.ValueTimeout))
	}
	if c.ReadStatus().ValueWait.IsLost {
		t.Fatal("less than a third of the stake has declared a loss")
	}
	delete(c.Stakes, "operator-6")
	if c.CommitBlock(c.NewVote(0, chainstate.ValueTimeout)); !c.ReadStatus().ValueWait.IsLost {
		t.Error("after a jailing the voters have over a third of the stake, expected a repeated vote to declare the loss")
	}
}

func TestCreditsNeedAnAnswerToEachChallengeForEachShare(t *testing.T) {
	parameters := chaintest.Parameters
	parameters.RotationBlockCount, parameters.ProofBlockCount = 100, 3
	c := chaintest.NewChain(t, 7, parameters)
	genesis := exportGenesis(c)
	genesis.Committees[0].Members[1].Weight = 3
	clear(c.Store)
	require.NoError(t, c.Import(genesis))
	c.CommitBlock(c.IncludeSuccess, c.IncludeRounds)
	members := c.ReadCommittee().Members
	operator := members[1].Operator
	for range 2 {
		epoch := c.ReadStatus().FindEpoch(1)
		proof, swapped := chaintest.SignShareProof(epoch, 2, 3), chaintest.SignShareProof(epoch, 2, 3)
		swapped.Signatures[1], swapped.Signatures[2] = swapped.Signatures[2], swapped.Signatures[1]
		expectError(t, c.ProveShares(operator, swapped), "does not match")
		expectError(t, c.ProveShares(operator, chaintest.SignShareProof(epoch, 2, 2)), "the member's weight 3")
		expectError(t, c.ProveShares(members[2].Operator, chaintest.SignShareProof(epoch, 3, 1)), "share index is 3")
		c.CommitBlock(func() error { return c.ProveShares(operator, proof) }, c.IncludeRounds)
		expectError(t, c.ProveShares(operator, proof), "already credited")
		c.CommitBlock(c.IncludeRounds)
		c.CommitBlock(c.IncludeRounds)
		expectError(t, c.ProveShares(operator, proof), "challenge height")
		proof.ChallengeHeight = c.ReadStatus().Height
		expectError(t, c.ProveShares(operator, proof), "does not match")
	}
	if actual, expected := readCredits(c, operator), (chainstate.Credits{DealingCount: 3, ShareCount: 6}); actual != expected {
		t.Errorf("the credits are %+v, expected %+v", actual, expected)
	}
	if actual := readCredits(c, members[2].Operator); actual.ShareCount != 0 {
		t.Errorf("a member without a proof has %+v, expected no share", actual)
	}
}

func TestCommitteeSizeIsFrozenWithTheStakes(t *testing.T) {
	c := newServingChain(t)
	advanceToSelection(c)
	parameters := chaintest.Parameters
	parameters.CommitteeSize = 3
	expectError(t, c.SetParameters(parameters), "committee_size is 3")
	parameters.CommitteeSize = 6
	require.NoError(t, c.SetParameters(parameters))
	for _, expected := range []int{4, 6} {
		if actual := len(c.AdvanceToAnnouncement().Members); actual != expected {
			t.Errorf("the committee has %d members, expected %d", actual, expected)
		}
		c.CommitBlock(c.IncludeSuccess)
	}
}

func TestInvalidGenesisNamesTheCause(t *testing.T) {
	c := newServingChain(t)
	expectError(t, c.Import(exportGenesis(c)), "expected an empty one")
	advanceToSelection(c)
	for expected, modify := range map[string]func(*chainstate.Genesis){
		"chain_id is missing":      func(g *chainstate.Genesis) { g.Status.ChainID = "" },
		"ceremony_id is":           func(g *chainstate.Genesis) { g.Status.ChainID = "other" },
		"settled_height 99":        func(g *chainstate.Genesis) { g.Status.SettledHeight = 99 },
		"listed twice":             func(g *chainstate.Genesis) { g.Accounts[1] = g.Accounts[0] },
		"already registered":       func(g *chainstate.Genesis) { g.Accounts[1].Validator = g.Accounts[0].Validator },
		"was no candidate":         func(g *chainstate.Genesis) { g.Accounts = g.Accounts[1:] },
		"expected selection_stake": func(g *chainstate.Genesis) { g.SelectionStakes = nil },
		"draw and draw_stakes":     func(g *chainstate.Genesis) { g.Status.Draw, g.DrawStakes = nil, nil },
		"3 stakes are above 0":     func(g *chainstate.Genesis) { g.DrawStakes.Stakes = g.DrawStakes.Stakes[:3] },
		"has stake <nil>":          func(g *chainstate.Genesis) { g.DrawStakes.Stakes[0].Amount = nil },
		"committees has 0":         func(g *chainstate.Genesis) { g.Committees = nil },
		"certificate is nil":       func(g *chainstate.Genesis) { g.Committees[0].Certificate = nil },
		"weight of at least 1":     func(g *chainstate.Genesis) { g.Committees[0].Members[0].Weight = 0 },
		"group_key is":             func(g *chainstate.Genesis) { g.Status.Epochs[0].GroupKey[5]++ },
		"differs from the epoch":   func(g *chainstate.Genesis) { g.Status.Epochs[0].CeremonyStart = chaintest.GenesisTime },
		"spans must start":         func(g *chainstate.Genesis) { g.Status.Spans = nil },
		"spans[0] has epoch 2":     func(g *chainstate.Genesis) { g.Status.Spans[0].Epoch = 2 },
		"value_votes has 0":        func(g *chainstate.Genesis) { g.Status.ValueWait.TimeoutTally.VoterCount = 1 },
		"halt_threshold_ns is 0s":  func(g *chainstate.Genesis) { g.Status.Parameters.HaltThreshold = 0 },
	} {
		genesis, store := exportGenesis(c), chainstate.MemoryStore{}
		modify(genesis)
		if expectError(t, chainstate.New(store, c.Stakes).Import(genesis), expected); len(store) > 0 {
			t.Errorf("the import that fails with %q writes %d records", expected, len(store))
		}
	}
}

// meteredBackend counts the bytes and the calls to both interfaces, and fails the call with number failingCall.
type meteredBackend struct {
	chainstate.MemoryStore
	chaintest.Stakes
	callCount, byteCount, failingCall int
	totalStake                        *big.Int
}

func (b *meteredBackend) countCall(byteCount int) error {
	b.callCount++
	b.byteCount += byteCount
	if b.callCount == b.failingCall {
		return errors.New("disk failure")
	}
	return nil
}

func (b *meteredBackend) Get(key string) ([]byte, error) {
	return b.MemoryStore[key], b.countCall(len(b.MemoryStore[key]))
}

func (b *meteredBackend) Set(key string, value []byte) error {
	return errors.Join(b.MemoryStore.Set(key, value), b.countCall(len(value)))
}

func (b *meteredBackend) Delete(key string) error {
	return errors.Join(b.MemoryStore.Delete(key), b.countCall(0))
}

func (b *meteredBackend) ListKeys(prefix string) ([]string, error) {
	keys, err := b.MemoryStore.ListKeys(prefix)
	return keys, errors.Join(err, b.countCall(len(strings.Join(keys, ""))))
}

func (b *meteredBackend) ListStakes() ([]chainstate.Stake, error) {
	stakes, err := b.Stakes.ListStakes()
	return stakes, errors.Join(err, b.countCall(len(fmt.Sprint(stakes))))
}

func (b *meteredBackend) GetTotalStake() (*big.Int, error) { return b.totalStake, b.countCall(0) }

func attachMeter(c *chaintest.Chain) *meteredBackend {
	backend := &meteredBackend{MemoryStore: c.Store, Stakes: c.Stakes}
	backend.totalStake, _ = c.Stakes.GetTotalStake() // It never fails.
	c.Machine = chainstate.New(backend, backend)
	return backend
}

func TestEveryStorageFailureIsReported(t *testing.T) {
	c := newServingChain(t)
	signature := chaintest.SignRound(chainstate.RoundID{Epoch: 2, Round: 1})
	c.CommitBlock(func() error { return c.Leave("operator-6") })
	voteForLoss(c)
	certificate := chaintest.EncodeCertificate(t, &c.ReadCommittee().Announcement, chain.OutcomeSuccess)
	registration, status := chaintest.SignRegistration(t, 50, "operator-0"), c.ReadStatus()
	for failingCall := 1; ; failingCall++ {
		fork := c.Fork()
		backend := attachMeter(fork)
		backend.failingCall = failingCall
		errs := []error{fork.BeginBlock(status.Height+1, status.Time), fork.ReplaceKey("operator-0", registration), fork.IncludeCertificate(certificate)}
		_, roundErr := fork.IncludeRound(signature)
		_, endErr := fork.EndBlock()
		err := errors.Join(append(errs, roundErr, endErr)...)
		if backend.callCount < failingCall {
			require.NoError(t, err)
			return
		}
		if !errors.Is(err, chainstate.ErrStorage) {
			t.Fatalf("a failure of call %d gives %v, expected ErrStorage", failingCall, err)
		}
	}
}

// newLargeChain imports its validators, which is faster than verifying their registrations. Epoch 1 gives values.
func newLargeChain(t testing.TB, validatorCount, committeeSize int) *chaintest.Chain {
	parameters := chaintest.Parameters
	parameters.CommitteeSize, parameters.RotationBlockCount = committeeSize, 1000
	c, genesis := chaintest.NewEmptyChain(t, parameters), chainstate.NewGenesis(chaintest.ChainID, 1, parameters)
	for index := range validatorCount {
		operator, validator := chaintest.FormatOperator(index), chaintest.DeriveKey(index).Validator()
		genesis.Accounts = append(genesis.Accounts, chainstate.Account{Operator: operator, Validator: &validator})
		c.Stakes[operator] = big.NewInt(100)
	}
	clear(c.Store)
	require.NoError(t, errors.Join(c.Import(genesis), c.ResetSelection(chain.Hash{})))
	c.AdvanceToAnnouncement()
	c.CommitBlock(c.IncludeSuccess, c.IncludeRounds)
	return c
}

func TestCostOfABlockDoesNotGrowWithTheValidators(t *testing.T) {
	measureBlocks := func(validatorCount int) *meteredBackend {
		c := newLargeChain(t, validatorCount, 4)
		c.CommitBlock(func() error { return c.Leave("operator-39") })
		backend := attachMeter(c)
		proof := chaintest.SignShareProof(c.ReadStatus().FindEpoch(1), 1, 1)
		c.CommitBlock(c.IncludeRounds, func() error { return c.ProveShares(c.ReadCommittee().Members[0].Operator, proof) })
		c.CommitBlock(func() error { return c.ReplaceKey("operator-1", chaintest.SignRegistration(t, 5000, "operator-1")) })
		c.AdvanceToTimeout(chainstate.ValueTimeout)
		for index := range 10 {
			c.CommitBlock(c.NewVote(index, chainstate.ValueTimeout))
		}
		return backend
	}
	if small, large := measureBlocks(40), measureBlocks(4000); large.callCount != small.callCount || large.byteCount > small.byteCount*101/100 {
		t.Errorf("4,000 validators take %d calls and %d bytes, but 40 take %d and %d", large.callCount, large.byteCount, small.callCount, small.byteCount)
	}
}

// BenchmarkBlock has a committee of 512, and a store in memory.
func BenchmarkBlock(b *testing.B) {
	for _, validatorCount := range []int{512, 4000} {
		serving := newLargeChain(b, validatorCount, 512)
		due := serving.Fork()
		for due.ReadStatus().Height+1 < due.ReadStatus().NextSelectionHeight {
			due.CommitBlock(due.IncludeRounds)
		}
		due.CommitBlock(due.IncludeRounds)
		announced := due.Fork()
		certificate := chaintest.EncodeCertificate(b, &announced.AdvanceToAnnouncement().Announcement, chain.OutcomeSuccess)
		for _, block := range []struct {
			name  string
			start *chaintest.Chain
			apply func(*chaintest.Chain) error
		}{
			{"empty", serving, func(*chaintest.Chain) error { return nil }},
			{"round", serving, (*chaintest.Chain).IncludeOldestRound},
			{"freeze", serving, func(c *chaintest.Chain) error { return c.ResetSelection(chain.Hash{}) }},
			{"draw", due, (*chaintest.Chain).IncludeOldestRound},
			{"certificate", announced, func(c *chaintest.Chain) error { return c.IncludeCertificate(certificate) }},
		} {
			b.Run(fmt.Sprintf("validators=%d/%s", validatorCount, block.name), func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					fork := block.start.Fork()
					b.StartTimer()
					fork.CommitBlock(func() error { return block.apply(fork) })
				}
			})
		}
	}
}
