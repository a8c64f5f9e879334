# The reproductions of earlier bugs, after the redesign

The reports in [bugs](bugs) and the [faults of 32be1b4](faults-of-the-release.md) came with scripts that show each bug on real processes. They are not in this repository.
A model that wrote none of the product ran all 110 cases, eight at a time on eight cores. Group B4, and the second run of `slow_uplink`, had four cores to themselves.

Sections A and D, groups B1, B4, C2, C4, C6, E1, E3 and E5, and the faults must hold. The other groups may assert a rule that the redesign replaced.
95 cases held as written, among them both failovers in a partition, which gave one outcome.

## The 15 that did not hold

| Script | Cause | Adapted copy |
|---|---|---|
| `slow_uplink` | **The product:** 31 and 35 connections timed out, and 2 may. The member got its share. It stays open as [network-13](bugs/network-13-local-drops-close-connections.md). | None. It holds with the queue on a router, but that is another case. |
| `restore_by_runbook`, twice, and `skipped_epoch_extends_predecessor` | A member signs up to the end in its own plan, so a returning node needs every retained epoch. **The runbook and `api.ChainState` still asked only for the active and later ones,** and `rounds_missing` blamed other operators. All three are corrected. | The script's control, which also sends the ended epoch |
| `no_abort_after_restart` | A disk that may be a backup [does not abort](bugs/ceremony-4-no-abort-after-late-start.md), so the members stay `timed_out`. 32be1b4 gives the same result. The manual misstated the rule. | The script's control, which restarts before `ceremony_start` |
| `stalled_announcement_stops_gossip` | A stalled disk serves no new round. | It requires 503 during the stall. The node is then cut off, and must serve all three rounds once its disk works. |
| `auto_keeps_removed_ipv6_address` | The setup gave `--listen` twice. | It gives it once. |
| `unknown_dealer_lists` | The setup expected `failed` from 2 of 4 members. | 4 of 7 abort. |
| `last_round_after_heal` | The chain replaced the lost committee during the outage. | `--value-timeout 20m` |
| `k5_wrong_period_on_empty_disk` | A wrong period is a health condition, and no 503. | It requires `network_mismatch`. |
| `standby_failover`, `standby_hung_active` | The setup expected a second process to displace a working one. | The second process waits, and the first one fails. The limits are the same. |
| `standby_backoff`, `failover_after_wrong_clock`, `failover_with_auto` | The same | The second process must wait, and take over when the first stops. The limits are the same. |

I first blamed the shared cores for `slow_uplink`. Its run alone disproved that.

## The second run

c293a379 has the release's final product code. The scripts above ran in their adapted form, except `slow_uplink`, which failed again. Three others now failed in their setup:

| Script | Cause | Adapted copy |
|---|---|---|
| `ticket_flood`, `ticket_flood_no_key` | Their malicious member no longer compiled: the field `Round` is now `View`. | The new name |
| `damaged_key` | It looks for a round's key in `tuvara.db`. In the first run it had found those bytes in another record. | It flips a bit of that round's number in the round file. The reply must be unchanged, or 503. |

K11's key came after 45 s in the first run and 63 s in the second, on a busy machine.

## Limits

- Scripts that damage or measure `tuvara.db` do not reach the round and transcript files.
- The reference chain was built with the version of the library that its `go.mod` names, and ran beside sidecars of the table's commit.
- network-8, network-9, operator-16 and clients-2 depend on chance, so a pass proves little. network-8 is still a known issue.

## All results

In the order of the runs.

| Group | Bug | Script | 2c0d2847 | c293a379 |
|---|---|---|---|---|
| A1 | system-9 | `repeated_meta_failure` | holds | holds |
| A1 | system-1 | `failed_meta_sync` | holds | holds |
| A1 | system-1 | `failed_meta_sync --call=registry` | holds | holds |
| A2 | K2 | `k2_meta_page_undoes_commit` | holds | holds |
| A3 | clients-1 | `client_redirect` | holds | holds |
| A4 | K1 | `k1_served_round_lost` | holds | holds |
| A4 | beacon-14 | `chain_paced_rounds_lost_after_crash` | holds | holds |
| A4 | chain-5 | `served_round_lost` | holds | holds |
| A5 | ceremony-3 | `pruned_before_certificate` | holds | holds |
| A5 | beacon-11 | `failed_epochs_prune_uncertified_epoch` | holds | holds |
| A5 | beacon-5 | `schedule_failed_epochs_hide_keys` | holds | holds |
| A5 | record-7 | `retained_epoch_outside_gossip_window` | holds | holds |
| A5 | beacon-4 | `pruned_predecessor_never_resumes` | holds | holds |
| A5 | clients-13 | `pruned_predecessor` | holds | holds |
| A5 | beacon-7 | `cancelled_epoch_rounds_not_spread` | holds | holds |
| A5 | beacon-13 | `expired_epoch_answers_503` | holds | holds |
| A6 | ceremony-5 | `late_share_after_leaving` | holds | holds |
| A6 | network-3 | `former_member_gets_no_share` | holds | holds |
| A6 | beacon-3 | `departed_members_last_rounds` | holds | holds |
| B1 | ceremony-1 | `ticket_flood` | holds | **setup fails**; adapted holds |
| B1 | ceremony-1 | `ticket_flood_no_key` | holds | **setup fails**; adapted holds |
| B2 | operator-1 | `failover_in_partition` | holds | holds |
| B2 | K3 | `k3_k4_failover_gives_both_outcomes` | holds | holds |
| B2 | clients-14 | `embedded_spare_abort` | holds | holds |
| B2 | operator-16 | `failover_with_auto` | **setup fails**; adapted holds | adapted holds |
| B3 | ceremony-2 | `confirmation_after_deadline` | holds | holds |
| B3 | ceremony-6 | `false_clocks` | holds | holds |
| B4 | record-1 | `beacon_never_recovers` | holds | holds |
| B4 | K11 | `k11_ceremony_beside_fast_beacon` | holds | holds |
| B4 | K12 | `k12_release_burst` | holds | holds |
| C1 | beacon-10 | `skipped_epoch_extends_predecessor` | **fails**; adapted with --control holds | adapted with --control holds |
| C1 | operator-2 | `restore_by_runbook` | **fails**; adapted with --control holds | adapted with --control holds |
| C1 | operator-2 | `restore_by_runbook --restored=3` | **fails**; adapted with --control holds | adapted with --control holds |
| C1 | beacon-6 | `superseded_epoch_keeps_signing` | holds | holds |
| C2 | operator-8 | `damaged_key_at_run_time` | holds | holds |
| C2 | system-6 | `damaged_key` | holds | **setup fails**; adapted holds |
| C2 | operator-12 | `overwritten_database` | holds | holds |
| C2 | system-12 | `relative_data_path` | holds | holds |
| C2 | system-7 | `read_error_at_start` | holds | holds |
| C3 | operator-3 | `two_active_stalled_disk` | holds | holds |
| C3 | operator-4 | `two_active_port_forward` | holds | holds |
| C3 | operator-17 | `standby_with_stalled_log` | holds | holds |
| C3 | operator-18 | `failover_after_wrong_clock` | **fails**; adapted holds | adapted holds |
| C4 | clients-2 | `event_order` | holds | holds |
| C4 | clients-4 | `cancelled_epoch_event` | holds | holds |
| C4 | operator-9 | `missing_members_change` | holds | holds |
| C4 | clients-8 | `unknown_dealer_lists` | **setup fails**; adapted holds | adapted holds |
| C4 | system-8 | `half_closed_request` | holds | holds |
| C4 | clients-12 | `reconciler_stale_acceptance` | holds | holds |
| C4 | clients-9 | `client_error_kinds` | holds | holds |
| C5 | K5 | `k5_wrong_period_on_empty_disk` | **fails**; adapted holds | adapted holds |
| C5 | operator-11 | `upgrade_after_period_change` | holds | holds |
| C6 | network-4 | `auto_keeps_unproven_addresses` | holds | holds |
| C6 | network-5 | `auto_republishes_stale_address` | holds | holds |
| C6 | network-10 | `auto_keeps_removed_ipv6_address` | **setup fails**; adapted holds | adapted holds |
| C6 | operator-13 | `auto_fail_back_address` | holds | holds |
| C7 | beacon-12 | `backfill_raises_beacon_stalled` | holds | holds |
| C7 | beacon-2 | `replay_burns_for_ended_epochs` | holds | holds |
| C7 | chain-10 | `catch_up_burns` | holds | holds |
| D1 | beacon-1 | `ended_epoch_round_after_heal` | holds | holds |
| D1 | chain-2 | `last_round_after_heal` | **setup fails**; adapted holds | adapted holds |
| D1 | clients-3 | `reconciler_release` | holds | holds |
| D1 | chain-6 | `release_behind_disk` | holds | holds |
| D2 | system-4 | `oversized_address_table` | holds | holds |
| D3 | chain-1 | `sidecar_host_name` | holds | holds |
| D3 | chain-4 | `full_block_panic` | holds | holds |
| D3 | chain-7 | `restart_after_state_sync` | holds | holds |
| D3 | chain-12 | `crash_in_first_block` | holds | holds |
| D4 | chain-3 | `rejected_leave_replay` | holds | holds |
| D5 | system-3 | `stalled_disk_log` | holds | holds |
| D5 | system-3 | `blocked_log_pipe` | holds | holds |
| D5 | system-3 | `blocked_log_pipe --closed` | holds | holds |
| D5 | operator-5 | `log_on_stalled_disk` | holds | holds |
| D5 | system-2 | `stalled_disk_page_fault` | holds | holds |
| D5 | operator-10 | `cancel_during_pruning` | holds | holds |
| D5 | beacon-8 | `stalled_announcement_stops_gossip` | **fails**; adapted holds | adapted holds |
| D5 | record-8 | `stalled_commit_blocks_reads` | holds | holds |
| D6 | system-5 | `process_limit` | holds | holds |
| D6 | system-10 | `descriptor_limit` | holds | holds |
| D6 | clients-11 | `reconciler_dead_connection` | holds | holds |
| D6 | clients-7 | `embedded_lifecycle` | holds | holds |
| D6 | system-13 | `reopen_after_fault` | holds | holds |
| D7 | network-1 | `private_record_poisons_gossip` | holds | holds |
| D7 | network-2 | `outbound_only_nodes_storm` | holds | holds |
| D7 | network-6 | `refused_node_dial_rate` | holds | holds |
| D7 | network-9 | `stale_table_starves_seed_dials` | holds | holds |
| D8 | operator-14 | `foreign_token_file` | holds | holds |
| D8 | network-7 | `nat64_prefix_reaches_private_ip` | holds | holds |
| D8 | network-11 | `relayed_records_exhaust_honest_budgets` | holds | holds |
| D8 | clients-5 | `scrape_lockout` | holds | holds |
| D8 | clients-6 | `subscriber_lockout` | holds | holds |
| D8 | clients-10 | `share_formatting` | holds | holds |
| E1 | network-8 | `isolated_pair_exceeds_mesh_limit` | holds | holds |
| E1 | system-11 | `slow_ipv4_answer` | holds | holds |
| E2 | operator-6 | `standby_hung_active` | **setup fails**; adapted with --drop holds; adapted holds | adapted holds |
| E2 | operator-7 | `standby_backoff` | **setup fails**; adapted holds | adapted holds |
| E3 | ceremony-7 | `slow_recovery` | holds | holds |
| E4 | ceremony-4 | `no_abort_after_restart` | **fails**; with --control holds | adapted with --control holds |
| E5 | K19 | `k19_signers_behind_non_member` | holds | holds |
| E5 | beacon-9 | `latest_round_waits_11_s` | holds | holds |
| E5 | chain-9 | `report_after_many_epochs` | holds | holds |
| E5 | operator-15 | `ceremony_exit_code` | holds | holds |
| Faults |  | `beacon_margin` | holds | holds |
| Faults |  | `hidden_non_voter` | holds | holds |
| Faults |  | `pod_on_empty_volume` | holds | holds |
| Faults |  | `sentry_hides_address` | holds | holds |
| Faults |  | `slow_uplink` | **fails**; **fails** | **fails** |
| Faults |  | `spare_warm_up` | holds | holds |
| Faults |  | `standby_failover` | **setup fails**; adapted holds | adapted holds |
| Faults |  | `stray_process` | holds | holds |
