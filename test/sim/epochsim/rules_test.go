package epochsim

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
)

// maxWaitingMeshCount is the number of last chain-paced epochs that have a mesh while they wait for their first round.
const maxWaitingMeshCount = 16

// expectedRole is what docs/integrate/handover.md says of one epoch. It is derived from all epochs, without package handover's plan.
type expectedRole struct {
	lifecycle.Record
	hasStarted, isSuperseded, isActive, hasMesh bool
	keepsTranscript, keepsRounds                bool
}

// computeRoles returns the role at wall of each of records, newest first.
func computeRoles(records map[uint64]lifecycle.Record, wall time.Time, retainCount int) []expectedRole {
	var roles []expectedRole
	var startedCount, uncancelledCount, eligibleCount, waitingCount int
	for _, record := range slices.SortedFunc(maps.Values(records), func(a, b lifecycle.Record) int { return b.Compare(a.Epoch) }) {
		role := expectedRole{Record: record, isSuperseded: eligibleCount > 0, keepsTranscript: true, keepsRounds: true}
		isEligible, startsByRound := record.HasKey() && !record.IsCancelled, record.HasKey() && record.IsChainPaced()
		role.hasStarted = role.isSuperseded || record.HasVerifiedRound || (!startsByRound && !record.Start.After(wall))
		switch {
		case !role.hasStarted && startsByRound && isEligible:
			waitingCount++
			role.hasMesh = waitingCount <= maxWaitingMeshCount
		case !role.hasStarted:
			role.hasMesh = !record.IsCancelled && record.IsAnnounced(wall)
		default:
			role.isActive = isEligible && !role.isSuperseded
			role.hasMesh = role.isActive || (!record.IsCancelled && uncancelledCount == 0)
			laterCount := eligibleCount
			if record.Outcome == chain.OutcomeFailure {
				laterCount = startedCount
			}
			role.keepsTranscript = role.hasMesh || laterCount < retainCount
			role.keepsRounds = role.hasMesh || laterCount <= retainCount
			startedCount++
			uncancelledCount += countIf(!record.IsCancelled)
			eligibleCount += countIf(isEligible)
		}
		roles = append(roles, role)
	}
	return roles
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// findRole returns an epoch's role at wall, by what the machine has been told.
func (p *process) findRole(number uint64, wall time.Time) expectedRole {
	roles := computeRoles(p.known, wall, p.retainCount)
	return roles[slices.IndexFunc(roles, func(role expectedRole) bool { return role.Number == number })]
}
