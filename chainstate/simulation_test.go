package chainstate_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const (
	simulatedOperatorCount = 9
	simulatedBlockCount    = 250
)

var (
	simulationSeedCount = flag.Uint64("simulation.seeds", 4, "seeds of TestRandomChainsKeepThePromises")
	blockIntervals      = []time.Duration{time.Nanosecond, time.Second, time.Second, time.Minute, 2 * time.Minute, 2 * time.Minute, 2 * time.Minute, time.Hour}
)

// simulation draws transactions and faults. Two with one seed make the same calls while their states are equal.
type simulation struct {
	*checkedChain
	random *rand.Rand
	// Epochs up to lostEpoch give no rounds. It can fall again, when a committee returns.
	lostEpoch uint64
	keyCount  int
}

func newSimulation(t *testing.T, seed uint64, protocolVersion uint32) *simulation {
	parameters := searchParameters
	if parameters.ProtocolVersion = protocolVersion; protocolVersion == chain.ProtocolVersion3 {
		parameters.CommitteeSize = 13
		parameters.Dealers = []chain.Dealers{chain.DealersAll, chain.DealersThreshold}[seed%2]
	}
	parameters.ProofBlockCount = 4
	return &simulation{checkedChain: newCheckedChain(chaintest.NewChain(t, 7, parameters)), random: rand.New(rand.NewPCG(seed, 0)), keyCount: 100}
}

func (s *simulation) isRoundAvailable() bool { return s.ReadStatus().Spans[0].Epoch > s.lostEpoch }

func (s *simulation) commitRandomBlock() {
	switch spans := s.ReadStatus().Spans; s.random.IntN(40) {
	case 0, 1:
		s.lostEpoch = spans[s.random.IntN(len(spans))].Epoch
	case 2:
		s.lostEpoch = 0
	}
	s.commitCheckedBlock(blockIntervals[s.random.IntN(len(blockIntervals))], slices.Repeat([]func() error{s.applyRandomTransaction}, s.random.IntN(8))...)
}

func (s *simulation) applyRandomTransaction() error {
	index := s.random.IntN(simulatedOperatorCount)
	operator := chaintest.FormatOperator(index)
	switch choice := s.random.IntN(40); {
	case choice < 12 && !s.isRoundAvailable():
		return s.newHonestVote(index)()
	case choice < 8:
		return s.IncludeOldestRound()
	case choice < 12:
		return s.IncludeRounds()
	case choice < 15:
		return s.IncludeSuccess()
	case choice < 16:
		return s.IncludeFailure()
	case choice < 22:
		return s.NewVote(index, chainstate.CeremonyTimeout)()
	case choice < 25:
		s.Stakes[operator] = new(big.Int).Lsh(big.NewInt(1+s.random.Int64N(1000)), 70)
		if s.ReadStatus().Parameters.ProtocolVersion == chain.ProtocolVersion3 {
			s.Stakes[operator] = big.NewInt(1 + s.random.Int64N(400)) // Some of these allow no committee.
		}
	case choice < 26:
		delete(s.Stakes, operator) // A jailing.
	case choice < 27:
		return s.Leave(operator)
	case choice < 32:
		return s.Register(operator, chaintest.SignRegistration(s.T, index, operator))
	case choice < 33:
		s.keyCount++
		return s.ReplaceKey(operator, chaintest.SignRegistration(s.T, s.keyCount, operator))
	case choice < 38:
		return s.applyRandomProof()
	default:
		return s.applyInvalidTransaction(operator)
	}
	return nil
}

// applyRandomProof requires a credit exactly for a member's first answer to the current challenge.
func (s *simulation) applyRandomProof() error {
	epoch := s.ReadStatus().FindEpoch(s.ReadStatus().Spans[0].Epoch)
	if epoch == nil || epoch.Challenge == nil {
		return nil
	}
	committee, err := s.GetCommittee(epoch.Number)
	require.NoError(s.T, err)
	position := s.random.IntN(len(committee.Members))
	operator := committee.Members[position].Operator
	before := readCredits(s.Chain, operator).ShareCount
	shareIndex, weight := committee.ListShareIndexes()[position], committee.Members[position].Weight
	err = s.ProveShares(operator, chaintest.SignShareProofAtThreshold(epoch, committee.Announcement.Threshold, shareIndex, weight))
	isFirst := !slices.Contains(epoch.Challenge.ProvenShareIndexes, shareIndex)
	if after := readCredits(s.Chain, operator).ShareCount; (err == nil) != isFirst || (after == before+uint64(weight)) != isFirst {
		s.reportViolation("a proof gives %v and changes the credits from %d to %d, but is the first: %t", err, before, after, isFirst)
	}
	return err
}

func (s *simulation) applyInvalidTransaction(operator string) (err error) {
	data := make([]byte, s.random.IntN(300))
	for index := range data {
		data[index] = byte(s.random.Uint32())
	}
	epoch := s.ReadStatus().Spans[0].Epoch
	switch s.random.IntN(6) {
	case 0:
		err = s.IncludeCertificate(data)
	case 1:
		err = s.ReplaceKey(operator, data)
	case 2:
		err = s.Register(string(data), chaintest.SignRegistration(s.T, 99, operator))
	case 3:
		_, err = s.IncludeRound(chaintest.SignRound(chainstate.RoundID{Epoch: epoch + 1, Round: 1}))
	case 4:
		err = s.VoteForTimeout(operator, chainstate.Timeout{Kind: []chainstate.TimeoutKind{"", chainstate.ValueTimeout, chainstate.CeremonyTimeout}[len(data)%3], Subject: 1 << 40})
	case 5:
		err = s.ProveShares(operator, chainstate.ShareProof{Epoch: epoch, ChallengeHeight: s.ReadStatus().Height, ShareIndex: len(data)%7 - 1})
	}
	if err == nil {
		s.reportViolation("an invalid transaction is accepted")
	}
	return err
}

// restartFromGenesisFile exports the state, and imports it into an empty store.
func (s *simulation) restartFromGenesisFile() {
	genesis := exportGenesis(s.Chain)
	clear(s.Store)
	require.NoError(s.T, s.Import(genesis))
}

func exportGenesis(c *chaintest.Chain) (decoded *chainstate.Genesis) {
	genesis, err := c.Export()
	require.NoError(c.T, err)
	data, err := json.Marshal(genesis)
	require.NoError(c.T, err)
	require.NoError(c.T, json.Unmarshal(data, &decoded))
	return decoded
}

// recoverWithHonestProposers leaves the lost committees lost. All blocks must get their values, and the committee must change.
func (s *simulation) recoverWithHonestProposers() {
	start := s.ReadStatus()
	for blockIndex := 0; s.ReadStatus().SettledHeight <= start.Height || s.ReadStatus().Spans[0].Epoch <= start.Epochs[len(start.Epochs)-1].Number; blockIndex++ {
		if blockIndex == 60 {
			s.reportViolation("the chain has not recovered; the status is %+v", s.ReadStatus())
		}
		index := blockIndex % simulatedOperatorCount
		s.commitCheckedBlock(time.Minute, func() error { return s.Join(index, 100) }, s.IncludeSuccess, func() error {
			if s.isRoundAvailable() {
				return s.IncludeRounds()
			}
			return s.newHonestVote(index)()
		})
	}
}

func TestRandomChainsKeepThePromises(t *testing.T) { runRandomChains(t, chain.ProtocolVersion2) }

func TestRandomChainsWithWeightsKeepThePromises(t *testing.T) {
	runRandomChains(t, chain.ProtocolVersion3)
}

func runRandomChains(t *testing.T, protocolVersion uint32) {
	for seed := range *simulationSeedCount {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			s, replica := newSimulation(t, seed, protocolVersion), newSimulation(t, seed, protocolVersion)
			for blockIndex := range simulatedBlockCount {
				s.commitRandomBlock()
				replica.commitRandomBlock()
				if blockIndex%3 == 0 {
					replica.restartFromGenesisFile()
				}
				if !reflect.DeepEqual(s.Store, replica.Store) {
					s.reportViolation("the state is\n%s\nbut that of a node that restarts from exports is\n%s", s.Store, replica.Store)
				}
			}
			s.recoverWithHonestProposers()
			t.Logf("%d epochs, %d replacements, %d reassigned blocks", s.announcedNumber, s.replacementCount-1, s.reassignedCount)
		})
	}
}
