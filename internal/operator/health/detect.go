package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
)

const (
	maxCommitTime = 15 * time.Second

	// The database grows in steps of up to 16 MiB, and the first write that fails stops the node.
	warningFreeBytes  = 1 << 30
	criticalFreeBytes = 256 << 20

	// Clock skew delays this node's beacon partial signatures by the same time. Beyond the default
	// dealing window, its dealing misses the agreed set.
	warningClockSkew  = time.Second
	criticalClockSkew = 10 * time.Second
	// minClockPeerCount is the smallest number of clocks whose median one peer cannot choose.
	minClockPeerCount = 3

	// certificateDelay covers the arrival of an existing certificate after its announcement.
	certificateDelay = 20 * time.Second
	// A released round is pending after minRoundDelay, which a healthy network stays below, and stalled after stallDelay.
	minRoundDelay = 3 * time.Second
	stallDelay    = 15 * time.Second

	thresholdMarginDivisor = 10
)

func reportIf(holds bool, format string, arguments ...any) finding {
	if !holds {
		return finding{}
	}
	return finding{message: fmt.Sprintf(format, arguments...)}
}

func detectMissingDatabase(f *Facts) finding {
	return reportIf(f.Disk.Err != nil, "nothing that this node stores will survive a restart: %v", f.Disk.Err)
}

func detectStalledDisk(f *Facts) finding {
	return reportIf(f.RunningCommitTime > maxCommitTime, "a database commit has been running for %s", f.RunningCommitTime.Round(time.Second))
}

func describeDiskSpace(f *Facts) string {
	return fmt.Sprintf("%.2f GiB are free in the data directory", float64(f.Disk.FreeBytes)/(1<<30))
}

func detectLowDiskSpace(f *Facts) finding {
	if f.Disk.FreeBytes >= warningFreeBytes {
		return finding{}
	}
	return finding{message: describeDiskSpace(f), isCritical: f.Disk.FreeBytes < criticalFreeBytes}
}

func detectStandby(f *Facts) finding {
	if f.IsStandby && f.IsUndecided {
		return finding{message: "this node takes over unless another process with the same identity answers", isPending: true}
	}
	found := reportIf(f.IsStandby, "this node is in standby, because another process runs with the same identity")
	if f.IsStandby && len(f.Reachability.Addresses) > 0 {
		found.message += " at " + strings.Join(f.Reachability.Addresses, ", ")
	}
	return found
}

func detectNetworkMismatch(f *Facts) finding {
	// A node without any peer has a problem anyway, so a single refusal may name its cause.
	if count := f.ForeignChainPeerCount; count > f.GossipPeerCount {
		return finding{message: fmt.Sprintf("chain_id is %q here, and differs on %d of %d peers", f.Network.ChainID, count, count+f.GossipPeerCount)}
	}
	other := f.Disagreements.BeaconPeriod
	return reportIf(other.PeerCount > 0, "beacon_period is %s here, and %s on %d peers", f.Network.BeaconPeriod, other.Value, other.PeerCount)
}

func detectMissingRegistration(f *Facts) finding {
	return reportIf(!f.IsAdmitted, "validator %s is not in the registry, so peers refuse its connections", f.ID)
}

func detectWrongEncryptionKey(f *Facts) finding {
	return reportIf(f.WrongKeySource != "", "%s lists an encryption_key that is not this node's, so it cannot decrypt its shares", f.WrongKeySource)
}

func detectUnreachableAddress(f *Facts) finding {
	const prefix = "peers cannot connect to, or exchange full-size frames with, "
	if f.NoInbound {
		return finding{}
	}
	published := f.Reachability.Addresses
	if len(published) > 0 && f.Reachability.FailureCount >= minProbeFailures {
		return finding{isCertain: true, message: prefix + strings.Join(published, ", ")}
	}
	var failed []string
	for _, candidate := range f.AutoAddress.Candidates {
		if candidate.FailedCount >= minWitnessCount && f.AutoAddress.FailureCount > 0 {
			failed = append(failed, candidate.Address)
		}
	}
	if len(failed) > 0 {
		return finding{isCertain: f.AutoAddress.FailureCount >= minProbeFailures, message: prefix + strings.Join(failed, ", ") + ", which --advertise auto found"}
	}
	return reportIf(len(published) == 0 && f.GossipPeerCount > 0, "this node has published no address, because it knows none at which peers reach it")
}

func detectFailedAddresses(f *Facts) finding {
	failed := f.Reachability.FailedAddresses
	return reportIf(len(failed) > 0, "peers reach this node, but not at %s", strings.Join(failed, ", "))
}

func detectMissingPeers(f *Facts) finding {
	return reportIf(f.GossipPeerCount == 0 && (f.ValidatorCount > 1 || f.IsDiagnosis), "this node has no gossip peer")
}

func describeClockSkew(f *Facts) string {
	return fmt.Sprintf("the clock differs from the median of the peers by %s", f.ClockSkew.Abs().Round(time.Millisecond))
}

func detectClockSkew(f *Facts) finding {
	if f.ClockSkew.Abs() <= warningClockSkew || (f.GossipPeerCount < minClockPeerCount && !f.IsDiagnosis) {
		return finding{}
	}
	return finding{message: describeClockSkew(f), isCritical: f.ClockSkew.Abs() > criticalClockSkew}
}

func detectAnnouncementMismatch(f *Facts) finding {
	if other := f.Disagreements.CeremonyID; other.PeerCount > 0 {
		return finding{message: fmt.Sprintf("%d peers have another ceremony ID for epoch %d", other.PeerCount, other.Value)}
	}
	other := f.Disagreements.EpochPeriod
	return reportIf(other.PeerCount > 0, "%d peers stored epoch %d with another beacon_period", other.PeerCount, other.Value)
}

func detectMissingAnnouncement(f *Facts) finding {
	missing := f.Disagreements.MissingEpoch
	return reportIf(missing.PeerCount > 0, "%d peers hold epoch %d, which was not announced to this node", missing.PeerCount, missing.Value)
}

func detectUnreachableQuorum(f *Facts) finding {
	epoch := f.findAnnounced((*api.Epoch).LacksQuorum)
	if epoch == nil {
		return finding{}
	}
	return finding{epoch: &epoch.Epoch, message: fmt.Sprintf("this node reaches %d of the %d %s of epoch %d, itself included; the ceremony needs %d",
		epoch.SumWeights().Connected, epoch.GetTotalWeight(), epoch.GetWeightUnit(), epoch.Epoch, epoch.Quorum())}
}

func detectQuorumAtRisk(f *Facts) finding {
	epoch := f.findAnnounced((*api.Epoch).IsQuorumAtRisk)
	if epoch == nil {
		return finding{}
	}
	return finding{epoch: &epoch.Epoch, message: fmt.Sprintf("the ceremony of epoch %d needs %d of its %d %s, and too many have a problem: %s",
		epoch.Epoch, epoch.Quorum(), epoch.GetTotalWeight(), epoch.GetWeightUnit(), epoch.DescribeProblems())}
}

func describeLoad(f *Facts) string {
	return fmt.Sprintf("verifying %d dealings is projected to take %s of the %s timeout; other programs and steal time leave %.1f cores",
		f.Load.DealingCount, f.Load.Duration.Round(time.Millisecond), f.Load.Timeout, f.Host.Cores)
}

func detectInsufficientCPU(f *Facts) finding {
	if !f.Load.IsExcessive() || (!f.Load.IsPending && !f.IsDiagnosis) {
		return finding{}
	}
	return finding{message: describeLoad(f), isCritical: f.Load.Duration >= f.Load.Timeout}
}

func detectCatchUp(f *Facts) finding {
	return reportIf(f.IsCatchingUp, "this node is catching up with the other members of a ceremony")
}

func detectLateCeremony(f *Facts) finding {
	epoch := f.findAnnounced(func(epoch *api.Epoch) bool { return epoch.IsTakingPart() && epoch.IsLate(f.Now.Wall) })
	if epoch == nil {
		return finding{}
	}
	_, sentence := epoch.AssessProgress(f.Now.Wall)
	return finding{epoch: &epoch.Epoch, message: sentence, isCritical: epoch.ProjectedFinish.After(epoch.CeremonyDeadline)}
}

// detectEpochWithoutKey reads the plan, because a later epoch without a key retires an earlier one.
func detectEpochWithoutKey(f *Facts) finding {
	consequence := "there is no beacon"
	if f.Active != nil {
		consequence = fmt.Sprintf("epoch %d stays active", f.Active.Epoch)
	}
	for _, epoch := range slices.Backward(f.Plan.Epochs) {
		switch {
		case epoch.IsActive:
			return finding{}
		case epoch.IsCancelled || epoch.HasKey():
		case epoch.Outcome == chain.OutcomeFailure:
			// A node that catches up can get a retired epoch's certificate before that of its successor.
			return finding{epoch: &epoch.Number, isCertain: epoch.HasMesh, message: fmt.Sprintf("epoch %d failed; %s until a later epoch starts with a key", epoch.Number, consequence)}
		case !f.Now.Wall.Before(epoch.CeremonyDeadline):
			return finding{epoch: &epoch.Number, isCertain: isTimeoutCertain(f.findView(epoch.Number)), message: fmt.Sprintf("epoch %d failed: it timed out; %s until it or a later epoch has a key", epoch.Number, consequence)}
		}
	}
	return finding{}
}

// isTimeoutCertain is false if this process learned of the epoch near or after its deadline: it is then timed out until its
// certificate arrives.
func isTimeoutCertain(epoch *api.Epoch) bool {
	if epoch == nil || len(epoch.Timeline) == 0 {
		return false
	}
	timeout := epoch.CeremonyDeadline.Sub(epoch.CeremonyStart)
	return epoch.CeremonyDeadline.Sub(epoch.Timeline[0].At) >= min(certificateDelay, timeout/2)
}

func detectMissingShare(f *Facts) finding {
	lacksShare := func(epoch *api.Epoch) bool { return epoch.ShareIndex > 0 && epoch.State == api.StateCertified }
	// A chain-paced epoch can start as soon as q members have finished. The others have until the deadline.
	isOnTime := f.Active != nil && f.Active.Phase == api.PhaseVerifying && f.Now.Wall.Before(f.Active.CeremonyDeadline)
	if f.Active != nil && lacksShare(f.Active) && !isOnTime {
		return finding{epoch: &f.Active.Epoch, message: fmt.Sprintf("this node is a member of the active epoch %d and has no share yet", f.Active.Epoch)}
	}
	// Only verification takes long. In any other phase the node waits for messages that it cannot fetch.
	epoch := f.findAnnounced(func(epoch *api.Epoch) bool { return lacksShare(epoch) && epoch.Phase != api.PhaseVerifying })
	if epoch == nil {
		return finding{}
	}
	return finding{epoch: &epoch.Epoch, message: fmt.Sprintf("epoch %d has a key, and this member is not obtaining its share (%s)", epoch.Epoch, epoch.Reason)}
}

// detectStalledBeacon covers a chain-paced epoch that is not active, because the chain waits for its rounds too.
func detectStalledBeacon(f *Facts) finding {
	for _, status := range f.Beacons {
		found := finding{epoch: &status.Epoch}
		switch {
		case status.IsChainPaced && status.MissingFor >= minRoundDelay && f.countStartedSuccessors(status.Epoch) <= 1:
			found.isCertain = status.MissingFor >= stallDelay
			found.message = fmt.Sprintf("the beacon of epoch %d lacks %d of its %d released rounds", status.Epoch, status.MissingCount, status.DueRound)
		case f.Active != nil && f.Active.Epoch == status.Epoch && status.IsStalled(f.Now.Wall):
			found.message = fmt.Sprintf("the beacon of epoch %d is %d rounds behind", status.Epoch, status.DueRound-status.NewestRound)
		default:
			continue
		}
		found.message += describeSigners(f.findView(status.Epoch)) + describeNonSigners(status)
		return found
	}
	return finding{}
}

// describeNonSigners returns a clause about the connected members that have not signed a stalled round.
func describeNonSigners(status beacon.Status) string {
	switch {
	case len(status.NonSigners) > 0 && status.IsChainPaced:
		return fmt.Sprintf("; connected without a signature of round %d, which their chain nodes may not have released: %s",
			status.UnsignedRound, FormatMembers(status.NonSigners))
	case len(status.NonSigners) > 0:
		return fmt.Sprintf("; connected without a signature of round %d: %s", status.UnsignedRound, FormatMembers(status.NonSigners))
	case status.IsChainPaced && !status.IsSigner:
		return "; too few members may be running, or their chain nodes may not have released them"
	}
	return ""
}

// detectThresholdAtRisk requires a margin of the heaviest signer, so that no single failure stops the beacon, and of at least
// a tenth of the threshold. A committee in which all members can sign has no further margin to gain.
func detectThresholdAtRisk(f *Facts) finding {
	members := f.ActiveCommittee
	if members == nil {
		return finding{}
	}
	margin := members.GetThreshold() / thresholdMarginDivisor
	var others []chain.ValidatorID
	for index, member := range f.Active.Members {
		if f.Signers.Contains(index + 1) {
			margin = max(margin, members.GetWeight(index+1))
		} else {
			others = append(others, member.ID)
		}
	}
	if len(others) == 0 || f.Signers.GetWeight() >= members.GetThreshold()+margin {
		return finding{}
	}
	return finding{epoch: &f.Active.Epoch, message: fmt.Sprintf(
		"a round of epoch %d needs %d shares, and the connected members that can sign hold %d; unreachable or without a share: %s",
		f.Active.Epoch, members.GetThreshold(), f.Signers.GetWeight(), FormatMembers(others))}
}

// detectMissingRounds finds nothing while the backfill of any past epoch makes progress.
func detectMissingRounds(f *Facts) (found finding) {
	for _, status := range f.Beacons {
		if status.MissingFor == 0 || f.countStartedSuccessors(status.Epoch) == 0 {
			continue
		}
		if status.MissingFor < stallDelay {
			return finding{}
		}
		found = finding{epoch: &status.Epoch, message: fmt.Sprintf("this node lacks %d rounds of the past epoch %d, and obtains none", status.MissingCount, status.Epoch)}
	}
	return found
}

func detectMissingHandover(f *Facts) finding {
	for _, missing := range f.MissingHandovers {
		if missing.Duration >= stallDelay {
			return finding{epoch: &missing.Epoch, message: fmt.Sprintf("epoch %d has not signed the handover to epoch %d", missing.PreviousEpoch, missing.Epoch)}
		}
	}
	return finding{}
}

// describeSigners returns a clause about the members that this one reaches, or "" on a non-member.
func describeSigners(epoch *api.Epoch) string {
	if epoch == nil || epoch.ShareIndex == 0 {
		return ""
	}
	unreachable := listMembersExcept(epoch, func(member api.MemberProgress) bool { return member.Connected })
	clause := fmt.Sprintf("; a round needs %d of its %d %s, and this node reaches %d, itself included",
		epoch.Threshold, epoch.GetTotalWeight(), epoch.GetWeightUnit(), epoch.SumWeights().Connected)
	if len(unreachable) > 0 {
		clause += "; unreachable: " + FormatMembers(unreachable)
	}
	return clause
}
