package ceremonysim

import (
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/dkg/sessions"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	simulatedChainID = "tuvara-simulation"
	// fullTimeout is the ceremony timeout for which G3 is stated.
	fullTimeout = 30 * time.Minute
)

// ceremonyStart is the true time at which the main ceremony starts. It leaves time for earlier epochs.
var ceremonyStart = sim.StartTime.Add(24 * time.Hour)

// committeeSpec determines a ceremony ID. Runs with equal values share a committee.
type committeeSpec struct {
	protocolVersion uint32
	memberCount     int
	// weightProfile and dealers apply from version 3.
	weightProfile weightProfile
	dealers       chain.Dealers
	// seats, unless it is empty, replaces weightProfile. It has one byte per member.
	seats string
	// threshold is 0 for the default.
	threshold int
	timeout   time.Duration
	keyFault  keyFault
	// epochIndex is 0 for the main epoch, and startOffset the time from its ceremony_start to this one.
	epochIndex  int
	startOffset time.Duration
}

// committee is safe for concurrent use.
type committee struct {
	committeeSpec
	weightTable
	// dealerOrder holds the members by their rank as dealers.
	dealerOrder  []int
	chainID      string
	positions    map[chain.ValidatorID]int
	announcement *chain.Announcement
	ceremonyID   chain.Hash
	session      *dkg.Session
	// keys is indexed by position.
	keys []*keyfile.Key
	// results holds the checks of honest dealings, which are most of the CPU time of a run.
	results       memo[resultKey, ceremony.VerifyResult]
	tickets       memo[slot, dkg.Ticket]
	dealingBodies memo[int, []byte]
}

type resultKey struct {
	dealing   chain.Hash
	recipient int
}

var committees memo[committeeSpec, *committee]

func getCommittee(spec committeeSpec) *committee {
	return committees.getOrCompute(spec, func() *committee {
		keys, members := make([]*keyfile.Key, spec.memberCount), make([]chain.Validator, spec.memberCount)
		for index := range members {
			keys[index] = keyfile.FromSeed(dkgtest.DeriveSeed(simulatedChainID, "key", index+1))
			members[index] = keys[index].Validator()
		}
		spec.keyFault.applyTo(members)
		start := ceremonyStart.Add(spec.startOffset)
		announcement := chain.Announcement{
			Epoch: uint64(1 + spec.epochIndex), Members: members, Threshold: spec.threshold, ProtocolVersion: spec.protocolVersion,
			CeremonyStart: start, CeremonyDeadline: start.Add(spec.timeout), EpochStart: start.Add(spec.timeout),
		}
		if spec.protocolVersion >= chain.ProtocolVersion2 {
			announcement.BeaconPeriod = chain.ChainPaced
		}
		if spec.protocolVersion >= chain.ProtocolVersion3 {
			announcement.Weights = spec.weightProfile.listWeights(spec.memberCount)
			for index, weight := range []byte(spec.seats) {
				announcement.Weights[index] = int(weight)
			}
			announcement.Dealers = spec.dealers
		}
		return newCommittee(spec, simulatedChainID, mustSucceed(announcement.Normalize()), keys)
	})
}

func newCommittee(spec committeeSpec, chainID string, announcement *chain.Announcement, keys []*keyfile.Key) *committee {
	c := &committee{
		committeeSpec: spec, weightTable: newWeightTable(announcement), chainID: chainID, announcement: announcement,
		ceremonyID: announcement.CeremonyID(chainID), keys: append([]*keyfile.Key{nil}, keys...), positions: map[chain.ValidatorID]int{},
	}
	c.session = c.newSession(c.ceremonyID)
	c.dealerOrder = announcement.RankDealers(c.ceremonyID)
	for index, member := range announcement.Members {
		c.positions[member.ID] = index + 1
	}
	return c
}

func (c *committee) getMemberID(member int) chain.ValidatorID {
	return c.announcement.Members[member-1].ID
}

func (c *committee) newSession(ceremonyID chain.Hash) *dkg.Session {
	return mustSucceed(sessions.New(c.announcement, ceremonyID))
}

// memo caches a pure function across concurrent runs.
type memo[Key comparable, Value any] struct{ entries sync.Map }

func (m *memo[Key, Value]) getOrCompute(key Key, compute func() Value) Value {
	entry, _ := m.entries.LoadOrStore(key, sync.OnceValue(compute))
	return entry.(func() Value)()
}

// mustSucceed panics on an error. The seed runner reports a panic with its seed.
func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
