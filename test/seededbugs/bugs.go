package main

import "strings"

const (
	runnerDirectory   = "internal/service/ceremonyrunner/"
	ceremonyDirectory = "internal/protocol/ceremony/"
	beaconDirectory   = "internal/protocol/beacon/"
	planFile          = "internal/protocol/handover/plan.go"
	epochFile         = "internal/protocol/handover/epoch.go"
	detectorFile      = "internal/protocol/standby/detector.go"
)

var bugs = []bug{
	{"runtime/sends_before_sync", runnerDirectory + "effects.go", "envelope.IsImmediate || config.Queue.IsSynced()", "true"},
	{"runtime/ignores_must_sync", runnerDirectory + "effects.go", "output.Records, output.MustSync", "output.Records, false"},
	{"runtime/reports_before_sync", runnerDirectory + "effects.go", "r.submitted = result", "r.submitted = result; r.durable.Store(result)"},
	{"runtime/shows_status_before_sync", runnerDirectory + "results.go", "r.machine.State() != durable.State", "false"},
	{"runtime/exports_before_sync", runnerDirectory + "results.go", "!queue.IsSynced()", "false"},
	{"runtime/does_not_forward_standby", runnerDirectory + "runtime.go", "HandleStandby(now, isStandby)", "HandleTimer(now)"},
	{"runtime/starts_outside_standby", runnerDirectory + "runner.go", "HandleStandby(now, runtime.isStandby)", "HandleTimer(now)"},
	{"runtime/uses_early_started_at", runnerDirectory + "load.go", "runner.startedAt,", "runner.startedAt - time.Hour,"},
	{"runtime/keeps_started_at_after_standby", runnerDirectory + "runtime.go", "r.isStandby && !isStandby", "false"},
	{"runtime/continues_useless_burns", runnerDirectory + "effects.go", "output.CancelledJobs", "nil"},
	{"runtime/queue_forgets_running_sync", "internal/service/commitqueue/queue.go", " && !q.isFlushing", ""},
	{"runtime/manager_does_not_forward_standby", "internal/service/epochs/manager.go", "m.runtime.SetStandby(isStandby)", ""},
	{"runtime/share_signs_in_standby", "internal/service/epochs/window.go", "w.isStandby = isStandby", ""},

	{"ceremony/signs_in_standby", ceremonyDirectory + "signing.go", "g.isStandby || !g.isStarted()", "!g.isStarted()"},
	{"ceremony/signs_without_sync", ceremonyDirectory + "steps.go", "&message)\n\tc.outbox.output.MustSync = true", "&message)"},
	{"ceremony/reports_share_without_sync", ceremonyDirectory + "steps.go", "\t\tc.outbox.output.MustSync = true", ""},
	{"ceremony/stores_no_results", ceremonyDirectory + "ceremony.go", "c.outbox.storeResult(result)", ""},
	{"ceremony/takes_no_lock_after_catch_up", ceremonyDirectory + "signing.go", "g.dealings.agreement.LockHighestQuorum()", ""},
	{"ceremony/takes_no_report_lock_after_catch_up", ceremonyDirectory + "signing.go", "g.reports.agreement.LockHighestQuorum()", ""},
	{"ceremony/forwards_no_lock", ceremonyDirectory + "repair.go", "if !isNeeded ||", "if true || !isNeeded ||"},
	{"ceremony/forwards_no_decision", ceremonyDirectory + "steps.go", "stage.forwarder.forwardDecision(stage, &c.outbox)", ""},
	{"ceremony/stores_no_leaderless_value", ceremonyDirectory + "stage.go", "sign(s.buildMessage(KindProposal, statement.Ballot))", ""},
	{"ceremony/never_objects", ceremonyDirectory + "stage.go", "return len(omitted) > 0 &&", "return false &&"},
	{"ceremony/disqualifies_without_proof", ceremonyDirectory + "stage_rules.go", "(dealing) && r.transcript.proofs[dealing.Hash] != nil", "(dealing)"},
	{"ceremony/accepts_any_ticket", ceremonyDirectory + "admission.go", "ticket != nil {", "false {"},
	{"ceremony/relays_nothing", ceremonyDirectory + "frames.go", "c.relays.forwardMessages(sender)", ""},
	{"ceremony/round_trip_needs_quorum", ceremonyDirectory + "peers.go", "max(t.faultLimit, t.connectedCount-t.faultLimit)", "t.quorum-1"},
	{"agreement/objection_outranks_quorum", "internal/protocol/agreement/voting.go", "(hasQuorum || !conditions", "(!conditions"},
	{"ceremony/aborts_without_redial", ceremonyDirectory + "abort.go", "case now < redialEnd:", "case false:"},
	{"ceremony/aborts_on_own_clock", ceremonyDirectory + "abort.go", "case g.memberClocks.computeMedian(g.clock.Instant).Wall", "case g.clock.Wall"},
	{"ceremony/expires_on_own_clock", ceremonyDirectory + "member_clocks.go", "return highest", "return 0"},
	{"ceremony/forgets_disconnected_clocks", ceremonyDirectory + "member_clocks.go", "max(lowest, ", "max(0*lowest, "},
	{"ceremony/aborts_in_isolation", ceremonyDirectory + "abort.go", "case g.sync.GetSyncedCount() >= g.faultLimit:", "default:"},
	{"ceremony/aborts_on_empty_disk", ceremonyDirectory + "abort.go", "case !mayAbort && isEarly:", "case mayAbort || isEarly: mayAbort = true; case false:"},
	{"sync/stops_after_first_page", "internal/protocol/transcriptsync/pass.go", "len(p.pass.cursor) == 0", "true"},

	{"order/late_share_before_ceremony", runnerDirectory + "order.go", "return 0", "return 3"},
	{"order/never_pauses_a_burn", runnerDirectory + "jobqueue.go", "length-laxity < minSlice", "true"},
	{"order/first_slice_completes_the_burn", runnerDirectory + "workers.go", " && result.BurnCPU >= p.config.Verifier.Burn()", ""},
	{"order/escalates_without_gain", "internal/system/pacer/policy.go", ">= minEscalationGain", "> 0"},
	{"order/backfill_competes_with_burns", "internal/system/pacer/background.go", "case !hasCapacity:", "case false:"},
	{"order/ignores_active_epoch", runnerDirectory + "order.go", "return 1", "return 2"},
	{"order/latest_deadline_first", runnerDirectory + "order.go", "!first.isUndecided(now)", "true"},

	{"budget/ceremony_frames_are_free", runnerDirectory + "runner.go", "r.runtime.config.Charge(peer, output.Cost)", ""},
	{"budget/answers_backlogged_peer", runnerDirectory + "effects.go", " || r.runtime.config.IsBacklogged(r.getMemberID(member))", ""},
	{"budget/reads_from_throttled_peer", "internal/system/transport/receive.go", "; delay > 0;", "; delay < 0;"},
	{"budget/pool_has_no_quota", "internal/system/budget/pool.go", " || p.usedByPeer[peer] >= p.quota", ""},

	{"handover/cancelled_epoch_is_eligible", epochFile, "e.HasKey() && !e.IsCancelled", "e.HasKey()"},
	{"handover/orders_by_number", epochFile, "e.Start.Compare(other.Start), ", ""},
	{"handover/failed_epoch_ends_beacon", planFile, "epoch.IsEligible() {\n\t\t\tend =", "true {\n\t\t\tend ="},
	{"handover/active_epoch_leaves_mesh", planFile, "planned.HasMesh = planned.IsActive || ", "planned.HasMesh = "},
	{"handover/prunes_on_own_clock", "internal/service/epochs/pruning.go", "readPruningCandidates(confirmedWall)", "readPruningCandidates(now.Wall)"},
	{"handover/chain_paced_epoch_starts_by_clock", epochFile, "e.IsChainPaced() && e.HasKey()", "false"},
	{"handover/keyless_epoch_supersedes", planFile, "IsSuperseded: later.eligible > 0", "IsSuperseded: later.uncancelled > 0"},
	{"handover/start_is_not_stored", "internal/service/epochs/starts.go", "m.writeRecords(record.encodeMarker(tagVerifiedRound))", "m.writeRecords()"},
	{"handover/overdue_round_gets_no_share", "internal/service/epochs/shares.go", " && !m.config.HasOverdueRound(planned.Number)", ""},
	{"handover/format_is_not_raised", "internal/service/epochs/announcements.go", "stored.ProtocolVersion >= chain.ProtocolVersion2", "false"},

	{"beacon/signs_on_own_clock", beaconDirectory + "signing.go", "e.clock.Update(m.now, offsets, e.Announcement.FaultLimit())", "m.now.Wall"},
	{"beacon/accepts_unverified_round", beaconDirectory + "jobs.go", "j.keys.Verify(j.candidate.shareIndex, j.round, j.candidate.signature)", "true"},
	{"beacon/forgets_unsynced_round", "internal/service/beaconservice/archive.go", "return maps.Clone(a.unsynced)", "defer clear(a.unsynced)\n\treturn maps.Clone(a.unsynced)"},
	{"beacon/cancelled_epoch_signs", beaconDirectory + "epoch.go", "case e.IsCancelled:", "case false:"},
	{"beacon/ended_epoch_signs", beaconDirectory + "epoch.go", "e.ShareIndex != 0 && round <= e.getLastRound()", "e.ShareIndex != 0"},
	{"beacon/signs_at_the_successors_start", beaconDirectory + "epoch.go", ".Add(-time.Nanosecond)", ""},
	{"beacon/signs_for_non_members", beaconDirectory + "pending.go", "case e.isMemberRoute(from):", "case from.IsMesh:"},
	{"beacon/signs_in_standby", "internal/service/beaconservice/epochs.go", "snapshot.IsStandby", "false"},
	{"beacon/accepts_unverified_aggregate", beaconDirectory + "jobs.go", " && j.keys.Verify(0, j.round, signature)", ""},
	{"beacon/serves_early", beaconDirectory + "epoch.go", "&& round > e.schedule.GetCurrentRound(wall)", "&& round > e.schedule.GetCurrentRound(wall)+1"},
	{"beacon/pushes_nothing", beaconDirectory + "pending.go", "link.IsTree && !isCatchingUp", "false && !isCatchingUp"},
	{"beacon/has_no_reserve_collectors", beaconDirectory + "constants.go", "reserveCollectorCount = 9", "reserveCollectorCount = 0"},
	{"beacon/has_no_backfill", beaconDirectory + "machine.go", "m.advanceBackfill(e, lastPastRound)", "_ = lastPastRound"},
	{"beacon/dials_no_departed_member", beaconDirectory + "requests.go", "m.dialMembers(e, len(e.Announcement.Members))", ""},
	{"beacon/heal_waits_for_backoff", beaconDirectory + "machine.go", "m.repeatRequests(e, route)", ""},
	{"beacon/requests_do_not_back_off", beaconDirectory + "limits.go", "g.openingCount == 0 ||", "true ||"},
	{"beacon/extra_signatures_are_free", beaconDirectory + "pending.go", "m.chargePeer(from.Peer, signingCost)", ""},
	{"beacon/peer_has_no_quota", beaconDirectory + "slots.go", "t[class] >= maxPeerSlots", "false"},
	{"beacon/signs_above_the_release_mark", beaconDirectory + "signing.go", "p.Round > e.getSignableRound()", "(!e.IsChainPaced() && p.Round > e.getSignableRound())"},
	{"beacon/verified_round_proves_no_release", beaconDirectory + "epoch.go", "max(e.releasedRound, e.Rounds.GetHighest())", "e.releasedRound"},
	{"beacon/forgets_release_before_the_key", beaconDirectory + "machine.go", "m.config.Self, m.releases[epoch.Number])", "m.config.Self, 0)"},
	{"beacon/backfills_a_mistaken_release", beaconDirectory + "requests.go", "purpose != purposeBackfill || !e.hasMistakenRelease()", "true"},
	{"beacon/compares_only_on_connect", beaconDirectory + "machine.go", "m.advanceComparison(e)", ""},
	{"beacon/relays_nothing", beaconDirectory + "pending.go", "m.startRelay(p, from, message.Unconnected)", ""},
	{"beacon/relays_unverified_partial", beaconDirectory + "relay.go", "if !partial.isVerified {", "if false {"},
	{"beacon/admits_no_departed_member", beaconDirectory + "machine.go", "m.output.HaveSourcesChanged = true", ""},
	{"beacon/backfill_precedes_the_burn", beaconDirectory + "jobqueue.go", "if p == priorityBackfill {", "if false {"},
	{"beacon/retires_unsynced_rounds", beaconDirectory + "machine.go", "e.HasMesh && !epoch.HasMesh", "false"},

	{"health/late_reply_checks_nobody", "internal/operator/health/members.go", "hasLateReply && m.tick", "false && m.tick"},
	{"health/full_checks_are_unlimited", "internal/operator/health/members.go", "m.tick + fullCheckTicks", "0"},
	{"health/peer_without_report_is_faulty", "internal/operator/health/members.go", "report == nil || len(report.Epochs)", "len(report.GetEpochs())"},

	{"standby/contested_disk_starts_active", detectorFile, "d.isStandby = true\n\t\td.Deadline", "d.Deadline"},
	{"standby/old_disk_signs_clock_version", detectorFile, "d.signRecord(addresses, 0)", "d.signRecord(addresses, computeClockVersion(now))"},
	{"standby/isolated_instance_takes_over", detectorFile, "r.GetResult().AskedCount == 0", "false"},
	{"standby/old_machine_ignores_relay", detectorFile, "d.isStandby || d.isContested() || (isLower", "d.isStandby || (!isLower"},
	{"addresses/unproven_is_published", "internal/protocol/addressvote/attempt.go", "return c.ReachedCount == 0\n", "return false\n"},
	{"addresses/member_checks_rarely", "internal/protocol/addressvote/tracker.go", "case t.isMember:", "case false:"},
}

// selectSimulator returns the package of the simulator that runs the bug's file.
func selectSimulator(seeded bug) string {
	switch area, _, _ := strings.Cut(seeded.name, "/"); area {
	case "beacon", "handover":
		return "./test/sim/beaconsim"
	case "standby", "addresses":
		return "./test/sim/gossipsim"
	default:
		return "./test/sim/ceremonysim"
	}
}
