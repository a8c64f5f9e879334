package ceremonysim

import (
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	chainID = "tuvara-simulation"
	// fullTimeout is the ceremony timeout for which G3 is stated.
	fullTimeout = 30 * time.Minute
)

// ceremonyStart leaves time for the mesh to connect.
var ceremonyStart = sim.StartTime.Add(2 * time.Second)

// committeeSpec determines a ceremony ID. Runs with equal values share a committee.
type committeeSpec struct {
	memberCount int
	// threshold is 0 for the default.
	threshold int
	timeout   time.Duration
	keyFault  keyFault
}

// committee is safe for concurrent use.
type committee struct {
	committeeSpec
	// faultLimit and quorum are computed here, so that the checks do not inherit a mistake of the product.
	faultLimit, quorum int
	announcement       *chain.Announcement
	ceremonyID         chain.Hash
	session            *dkg.Session
	// keys is indexed by share index.
	keys []*keyfile.Key
	// results holds the checks of honest dealings, which are most of the CPU time of a run.
	results memo[resultKey, ceremony.VerifyResult]
}

type resultKey struct {
	dealing   chain.Hash
	recipient int
}

var committees memo[committeeSpec, *committee]

func newCommittee(spec committeeSpec) *committee {
	c := &committee{committeeSpec: spec, faultLimit: (spec.memberCount - 1) / 3, keys: make([]*keyfile.Key, spec.memberCount+1)}
	c.quorum = spec.memberCount - c.faultLimit
	members := make([]chain.Validator, spec.memberCount)
	for index := range members {
		c.keys[index+1] = keyfile.FromSeed(dkgtest.DeriveSeed(chainID, "key", index+1))
		members[index] = c.keys[index+1].Validator()
	}
	spec.keyFault.applyTo(members)
	deadline := ceremonyStart.Add(spec.timeout)
	announcement := chain.Announcement{
		Epoch: 1, Members: members, Threshold: spec.threshold,
		CeremonyStart: ceremonyStart, CeremonyDeadline: deadline, EpochStart: deadline,
	}
	c.announcement = mustSucceed(announcement.Normalize())
	c.ceremonyID = c.announcement.CeremonyID(chainID)
	c.session = c.newSession(c.ceremonyID)
	return c
}

func (c *committee) newSession(ceremonyID chain.Hash) *dkg.Session {
	var encryptionKeys [][48]byte
	for _, member := range c.announcement.Members {
		encryptionKeys = append(encryptionKeys, member.EncryptionKey)
	}
	return mustSucceed(dkg.NewSession(ceremonyID, c.announcement.Threshold, encryptionKeys))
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
