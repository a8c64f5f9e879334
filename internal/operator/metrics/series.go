package metrics

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

var states = []api.State{api.StateRunning, api.StateSucceeded, api.StateFailed, api.StateTimedOut, api.StateCertified}

var problems = []api.MemberProblem{
	api.ProblemUnreachable, api.ProblemAnnouncementMissing, api.ProblemAnnouncementMismatch, api.ProblemEncryptionKeyMismatch, api.ProblemCPUInsufficient,
	api.ProblemNotVoting,
}

// Snapshot is the state of a node at one scrape.
type Snapshot struct {
	Status api.Status
	// ActiveEpoch and NextEpoch are nil if there is no such epoch.
	ActiveEpoch, NextEpoch *api.Epoch
	// Beacon is nil without an active epoch.
	Beacon         *beaconservice.Status
	BeaconCounters beaconservice.Counters
	Store          store.Stats
	Pacer          pacer.Stats
	Transport      transport.Stats
	Traffic        map[string]transport.Traffic
	DiskFreeBytes  uint64
	WorkerCount    int
}

func (s Snapshot) writeSeries(w seriesWriter) {
	writeStatus(w, s.Status)
	writeConditions(w, s.Status.Conditions)
	writeBeacon(w, s.Beacon, s.BeaconCounters)
	writeTransport(w, s.Transport)
	writeTraffic(w, s.Traffic)
	writeStore(w, s.Store)
	w.writeGauge("disk_free_bytes", "Free space on the file system of the data directory.", float64(s.DiskFreeBytes))
	w.writeGauge("pacer_workers", "Size of the verification pool.", float64(s.WorkerCount))
	writePacer(w, s.Pacer)
	writeEpoch(w.withLabel("slot", "active"), s.ActiveEpoch)
	writeEpoch(w.withLabel("slot", "next"), s.NextEpoch)
}

func writeStatus(w seriesWriter, status api.Status) {
	w.withLabel("version", status.Version).writeGauge("build_info", "Always 1; the label holds the version.", 1)
	w.writeFlag("ready", "1 if /readyz replies 200.", status.Ready)
	w.writeFlag("on_time", "1 if the node is ready and has no health condition.", status.OnTime)
	w.writeFlag("standby", "1 while another process runs with the same identity.", status.Standby)
	w.writeFlag("catching_up", "1 while the node syncs with other members before it signs.", status.CatchingUp)
	w.writeGauge("clock_skew_seconds", "Median difference between the node's clock and those of its peers.", status.ClockSkewSeconds)
	w.writeGauge("registry_height", "Height of the validator registry.", float64(status.RegistryHeight))
	w.writeGauge("validators", "Validators in the registry.", float64(status.ValidatorCount))
	w.writeGauge("address_records", "Durable address records.", float64(status.RecordCount))
	w.withLabel("kind", "mesh").writeGauge("peers", "Open connections.", float64(status.MeshPeerCount))
	w.withLabel("kind", "gossip").writeGauge("peers", "Open connections.", float64(status.GossipPeerCount))
	w.writeGauge("mesh_expected_peers", "Other members of the node's active and announced committees.", float64(status.ExpectedMeshPeerCount))
	w.writeCounter("mesh_dials_total", "Mesh dials.", float64(status.DialCount))
}

func writeConditions(w seriesWriter, conditions []api.Condition) {
	for _, code := range health.ListCodes() {
		index := slices.IndexFunc(conditions, func(condition api.Condition) bool { return condition.Code == code })
		w := w.withLabel("code", string(code))
		w.writeFlag("health_condition", "1 while /v1/health lists the condition.", index >= 0)
		w.writeFlag("health_condition_critical", "1 while /v1/health lists the condition as critical.", index >= 0 && conditions[index].Severity == api.SeverityCritical)
	}
}

func writeBeacon(w seriesWriter, status *beaconservice.Status, counters beaconservice.Counters) {
	const roundsHelp = "Rounds that this node aggregated, or received from a peer."
	w.withLabel("source", "aggregated").writeCounter("beacon_rounds_total", roundsHelp, float64(counters.Aggregated))
	w.withLabel("source", "received").writeCounter("beacon_rounds_total", roundsHelp, float64(counters.Received))
	w.writeCounter("beacon_partial_signatures_total", "Partial signatures that this node made.", float64(counters.Signed))
	w.writeCounter("beacon_invalid_signatures_total", "Invalid signatures from peers.", float64(counters.InvalidSignatures))
	w.writeCounter("beacon_requests_total", "Requests to peers for missing rounds.", float64(counters.Requests))
	if status == nil {
		return
	}
	if !status.IsChainPaced {
		w.writeGauge("beacon_period_seconds", "Time between the active epoch's rounds; absent if it is chain-paced.", status.Period.Seconds())
	}
	w.writeGauge("beacon_missing_rounds", "Due or released rounds of the active epoch that this node lacks.", float64(status.MissingCount))
	w.writeGauge("beacon_round", "Newest round of the active epoch; 0 if there is none.", float64(status.NewestRound))
	w.writeGauge("beacon_due_round", "Highest round of the active epoch that is due or released.", float64(status.DueRound))
	if status.NewestRound > 0 {
		writeTime(w, "beacon_round_timestamp_seconds", "Due time of the newest round.", status.NewestDueAt)
		w.writeGauge("beacon_round_delay_seconds", "Time from the last round's due time until this node held it.", counters.LastRoundDelay.Seconds())
	}
}

func writeTransport(w seriesWriter, stats transport.Stats) {
	writeDirection := func(w seriesWriter, byteCount, frameCount uint64) {
		w.writeCounter("transport_bytes_total", "TCP payload of peer connections, with TLS overhead.", float64(byteCount))
		w.writeCounter("transport_frames_total", "Frames on peer connections.", float64(frameCount))
	}
	writeDirection(w.withLabel("direction", "sent"), stats.BytesSent, stats.FramesSent)
	writeDirection(w.withLabel("direction", "received"), stats.BytesReceived, stats.FramesReceived)
	w.writeCounter("transport_timeouts_total", "Established connections that timed out.", float64(stats.TimeoutCount))
	w.writeCounter("transport_throttles_total", "Frames that waited because their sender had exhausted its budget.", float64(stats.ThrottleCount))
	w.writeCounter("transport_refused_handshakes_total", "Inbound connections that did not complete a handshake.", float64(stats.RefusedHandshakeCount))
}

func writeTraffic(w seriesWriter, byKind map[string]transport.Traffic) {
	writeDirection := func(w seriesWriter, byteCount, frameCount uint64) {
		w.writeCounter("frame_bytes_total", "Payload bytes of the frames of one kind.", float64(byteCount))
		w.writeCounter("frames_total", "Frames of one kind.", float64(frameCount))
	}
	for kind, traffic := range byKind {
		w := w.withLabel("kind", kind)
		writeDirection(w.withLabel("direction", "sent"), traffic.BytesSent, traffic.FramesSent)
		writeDirection(w.withLabel("direction", "received"), traffic.BytesReceived, traffic.FramesReceived)
		w.writeCounter("budget_charged_seconds_total", "Estimated CPU time charged to the peers' budgets, before refunds.", traffic.Charged.Seconds())
	}
}

func writeStore(w seriesWriter, stats store.Stats) {
	w.writeCounter("store_commits_total", "Synced database commits.", float64(stats.CommitCount))
	w.writeCounter("store_commit_seconds_total", "Time spent in database commits.", stats.CommitTime.Seconds())
	w.writeGauge("store_running_commit_seconds", "Age of the running commit; 0 if there is none.", stats.RunningCommitTime.Seconds())
	w.writeGauge("store_size_bytes", "Used part of the database file.", float64(stats.SizeBytes))
}

func writePacer(w seriesWriter, stats pacer.Stats) {
	w.writeGauge("pacer_running_jobs", "Verification jobs that hold a worker.", float64(stats.RunningCount))
	w.writeGauge("pacer_queued_jobs", "Verification jobs that wait for a worker.", float64(stats.QueuedCount))
	w.writeCounter("pacer_jobs_total", "Completed verification jobs.", float64(stats.CompletedCount))
	w.writeCounter("pacer_burn_cpu_seconds_total", "CPU time burned.", stats.BurnCPU.Seconds())
	w.writeGauge("pacer_speed_ratio", "CPU time per wall time of one worker, as last measured.", stats.Speed)
	w.writeFlag("pacer_escalated", "1 while the burn runs at normal instead of idle priority.", stats.Escalated && stats.RunningCount > 0)
	w.writeCounter("pacer_fallbacks_total", "Burn slices that ran inside the node because no child process was available.", float64(stats.FallbackCount))
}

func writeEpoch(w seriesWriter, epoch *api.Epoch) {
	if epoch == nil {
		return
	}
	w.writeGauge("epoch_number", "Number of the epoch in this slot.", float64(epoch.Epoch))
	for _, state := range states {
		w.withLabel("state", string(state)).writeFlag("epoch_state", "1 for the epoch's state, 0 for the others.", epoch.State == state)
	}
	w.withLabel("phase", string(epoch.Phase)).writeGauge("epoch_phase", "Always 1; the label holds the node's phase.", 1)
	w.writeFlag("epoch_is_member", "1 if the node is a member of the committee.", epoch.ShareIndex > 0)
	w.writeGauge("epoch_members", "Size of the committee.", float64(epoch.MemberCount))
	w.writeGauge("epoch_total_weight", "Shares of all members.", float64(epoch.GetTotalWeight()))
	w.writeGauge("epoch_quorum", "Weight of the confirmations that a success certificate needs.", float64(epoch.Quorum()))
	w.writeGauge("epoch_connected_members", "Members that this member is connected to, itself included.", float64(epoch.CountMembers().Connected))
	w.writeGauge("epoch_connected_weight", "Weight of the connected members, this one included.", float64(epoch.SumWeights().Connected))
	problemCounts, problemWeights := epoch.CountProblems(), epoch.SumProblemWeights()
	for _, problem := range problems {
		w.withLabel("problem", string(problem)).writeGauge("epoch_member_problems", "Members that have this problem.", float64(problemCounts[problem]))
	}
	for _, problem := range problems {
		w.withLabel("problem", string(problem)).writeGauge("epoch_problem_weight", "Weight of the members that have this problem.", float64(problemWeights[problem]))
	}
	w.writeGauge("epoch_dealings", "Dealings to verify.", float64(epoch.DealingCount))
	w.writeGauge("epoch_verified_dealings", "Dealings verified.", float64(epoch.VerifiedCount))
	w.writeGauge("epoch_disqualified_members", "Dealers disqualified by proof.", float64(len(epoch.Disqualified)))
	w.writeGauge("epoch_evidence", "Stored proofs of misbehaviour.", float64(epoch.EvidenceCount))
	writeTime(w, "epoch_ceremony_start_timestamp_seconds", "Start of the ceremony.", epoch.CeremonyStart)
	writeTime(w, "epoch_deadline_timestamp_seconds", "Deadline of the ceremony.", epoch.CeremonyDeadline)
	writeTime(w, "epoch_projected_finish_timestamp_seconds", "Projected end of verification; absent without a projection.", epoch.ProjectedFinish)
}

func writeTime(w seriesWriter, name, help string, value time.Time) {
	if !value.IsZero() {
		w.writeGauge(name, help, float64(value.UnixMilli())/1000)
	}
}
