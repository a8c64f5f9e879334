package ceremonysim

import (
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// Coverage paths. Faults and strategies add their names to their prefixes.
const (
	pathAbort                = "path/abort"
	pathAbsentMemberSucceeds = "path/absent_member_succeeds"
	pathBothCertificates     = "path/both_certificates"
	pathBudgetExhausted      = "path/budget_exhausted"
	pathCatchUp              = "path/catch_up"
	pathDisqualification     = "path/disqualification"
	pathKeyFromParts         = "path/key_from_parts"
	pathLockChange           = "path/lock_change"
	pathMissingLinks         = "fault/permanently_missing_links"
	pathNoCertificate        = "path/no_certificate"
	pathNonVoter             = "path/non_voter"
	pathRecovery             = "path/recovery"
	pathRetiredRecovery      = "path/recovery_in_retired_epoch"
	pathViewChange           = "path/view_change"
	pathStandby              = "path/standby"
	pathSubstitute           = "path/substitute_dealer"
	pathSuccessAfterDeadline = "path/success_after_deadline"
	pathUnsyncedDataLost     = "path/unsynced_data_lost"
	pathWorkerContention     = "path/worker_contention"

	evidencePathPrefix = "evidence/"
	faultPathPrefix    = "fault/"
	statePathPrefix    = "state/"
	strategyPathPrefix = "strategy/"
)

// ListPaths returns every fault, strategy and rare path that [RunSeed] counts. A count is a number of runs.
func ListPaths() []string {
	paths := []string{
		pathAbort, pathAbsentMemberSucceeds, pathCatchUp, pathDisqualification, pathLockChange, pathNoCertificate,
		pathRecovery, pathRetiredRecovery, pathViewChange, pathStandby, pathSuccessAfterDeadline, pathUnsyncedDataLost,
		pathMissingLinks, pathBudgetExhausted, pathNonVoter, pathWorkerContention, pathSubstitute, pathKeyFromParts,
	}
	for _, kind := range []string{"invalid_dealing", "false_complaint", "conflicting_signatures"} {
		paths = append(paths, evidencePathPrefix+kind)
	}
	for _, state := range []api.State{api.StateSucceeded, api.StateFailed, api.StateTimedOut, api.StateCertified} {
		paths = append(paths, statePathPrefix+string(state))
	}
	for _, point := range crashPoints {
		paths = append(paths, string(point))
	}
	for _, fault := range slices.Concat(transientFaults, byzantineFaults, []fault{lateAnnouncement}) {
		paths = append(paths, faultPathPrefix+fault.name)
	}
	for _, name := range ListStrategies(chain.ProtocolVersion3) {
		paths = append(paths, strategyPathPrefix+name)
	}
	return paths
}

func (p *participant) markSuccessPaths(status ceremony.Status) {
	if slices.Contains(status.Absent, p.keys[p.member].ID()) {
		p.markReached(pathAbsentMemberSucceeds)
	}
	if p.clock.Now().After(p.announcement.CeremonyDeadline) {
		p.markReached(pathSuccessAfterDeadline)
	}
	if !p.partsEnd.IsZero() && p.countParts() > 0 {
		p.markReached(pathKeyFromParts)
	}
	for _, id := range status.Qualified {
		dealer := p.getNode(p.announcement.Position(id))
		if dealer.isHonest() || dealer.attacker.dealing == nil {
			continue
		}
		complaint := slot{statement{kind: ceremony.KindComplaint, subject: dealer.attacker.dealing.Hash}, p.member}
		reveal := statement{kind: ceremony.KindReveal, subject: complaint.subject}
		if p.ledger.sentBySlot[complaint] != nil && p.ledger.sentWeights[reveal] > 0 {
			p.markReached(pathRecovery)
			if p.role.IsRetired {
				p.markReached(pathRetiredRecovery)
			}
		}
	}
}
