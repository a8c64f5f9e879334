package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
)

// maxClockError is how much earlier than its release, on its own host's clock, a node may report a round.
const maxClockError = 250 * time.Millisecond

// Checks counts what was verified. The run is right only if Problems is empty.
type Checks struct {
	// KeyCount counts pairs of a node and an epoch, ShareCount those of members, and RoundCount pairs of a node and a round.
	KeyCount           int      `json:"key_count"`
	ShareCount         int      `json:"share_count"`
	RoundCount         int      `json:"round_count"`
	AddressChangeCount int64    `json:"address_change_count"`
	Problems           []string `json:"problems"`
}

// verifyRun requires one key per epoch on every node, a share on every member, and every round on every node.
func (r *run) verifyRun() Checks {
	checks := Checks{AddressChangeCount: r.addressChangeCount}
	if len(r.nodes) != r.header.NodeCount {
		r.addProblem("the records cover %d of %d nodes", len(r.nodes), r.header.NodeCount)
	}
	for _, name := range slices.Sorted(maps.Keys(r.hosts)) {
		if !r.hosts[name].hasCompleted {
			r.addProblem("host %s has not completed the run", name)
		}
	}
	for _, epoch := range r.epochs {
		r.verifyEpoch(epoch, &checks)
	}
	checks.Problems = append([]string{}, r.problems...)
	return checks
}

func (r *run) verifyEpoch(epoch plan.Epoch, checks *Checks) {
	var groupKey chain.Point
	var keylessCount, missingRoundCount int
	for _, n := range r.listNodes(func(*node) bool { return true }) {
		observed := n.getEpoch(epoch)
		groupKey = cmp.Or(groupKey, observed.groupKey)
		switch observed.groupKey {
		case chain.Point{}:
			keylessCount++
		case groupKey:
			checks.KeyCount++
			if n.IsMember(epoch.Number) {
				checks.ShareCount++
			}
		default:
			r.addProblem("epoch %d has two keys: %s, and %s on %s", epoch.Number, groupKey, observed.groupKey, n.Name)
		}
		for _, isHeld := range observed.isHeld {
			if isHeld {
				checks.RoundCount++
			} else {
				missingRoundCount++
			}
		}
	}
	if keylessCount > 0 || missingRoundCount > 0 {
		r.addProblem("epoch %d: %d nodes lack a verified key or share, and the nodes lack %d rounds in all", epoch.Number, keylessCount, missingRoundCount)
	}
	for signed := range r.signatures {
		if signed.epoch != epoch.Number || groupKey == (chain.Point{}) {
			continue
		}
		if err := beacon.Verify(groupKey, beacon.RoundMessage(signed.round), signed.signature); err != nil {
			r.addProblem("round %d of epoch %d: %v", signed.round, epoch.Number, err)
		}
	}
}
