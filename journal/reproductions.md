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

## Limits

- Scripts that damage or measure `tuvara.db` do not reach the round and transcript files.
- The reference chain was built with the version of the library that its `go.mod` names, and ran beside sidecars of the table's commit.
- network-8, network-9, operator-16 and clients-2 depend on chance, so a pass proves little. network-8 is still a known issue.

## All results

In the order of the runs.

| Group | Bug | Script | 2c0d2847 |
|---|---|---|---|
| A1 | system-9 | `repeated_meta_failure` | holds |
| A1 | system-1 | `failed_meta_sync` | holds |
| A1 | system-1 | `failed_meta_sync --call=registry` | holds |
| A2 | K2 | `k2_meta_page_undoes_commit` | holds |
| A3 | clients-1 | `client_redirect` | holds |
| A4 | K1 | `k1_served_round_lost` | holds |
| A4 | beacon-14 | `chain_paced_rounds_lost_after_crash` | holds |
| A4 | chain-5 | `served_round_lost` | holds |
| A5 | ceremony-3 | `pruned_before_certificate` | holds |
| A5 | beacon-11 | `failed_epochs_prune_uncertified_epoch` | holds |
| A5 | beacon-5 | `schedule_failed_epochs_hide_keys` | holds |
| A5 | record-7 | `retained_epoch_outside_gossip_window` | holds |
| A5 | beacon-4 | `pruned_predecessor_never_resumes` | holds |
| A5 | clients-13 | `pruned_predecessor` | holds |
| A5 | beacon-7 | `cancelled_epoch_rounds_not_spread` | holds |
| A5 | beacon-13 | `expired_epoch_answers_503` | holds |
| A6 | ceremony-5 | `late_share_after_leaving` | holds |
| A6 | network-3 | `former_member_gets_no_share` | holds |
| A6 | beacon-3 | `departed_members_last_rounds` | holds |
| B1 | ceremony-1 | `ticket_flood` | holds |
| B1 | ceremony-1 | `ticket_flood_no_key` | holds |
| B2 | operator-1 | `failover_in_partition` | holds |
| B2 | K3 | `k3_k4_failover_gives_both_outcomes` | holds |
| B2 | clients-14 | `embedded_spare_abort` | holds |
| B2 | operator-16 | `failover_with_auto` | **setup fails**; adapted holds |
| B3 | ceremony-2 | `confirmation_after_deadline` | holds |
| B3 | ceremony-6 | `false_clocks` | holds |
| B4 | record-1 | `beacon_never_recovers` | holds |
| B4 | K11 | `k11_ceremony_beside_fast_beacon` | holds |
| B4 | K12 | `k12_release_burst` | holds |
| C1 | beacon-10 | `skipped_epoch_extends_predecessor` | **fails**; adapted with --control holds |
| C1 | operator-2 | `restore_by_runbook` | **fails**; adapted with --control holds |
| C1 | operator-2 | `restore_by_runbook --restored=3` | **fails**; adapted with --control holds |
| C1 | beacon-6 | `superseded_epoch_keeps_signing` | holds |
| C2 | operator-8 | `damaged_key_at_run_time` | holds |
| C2 | system-6 | `damaged_key` | holds |
| C2 | operator-12 | `overwritten_database` | holds |
| C2 | system-12 | `relative_data_path` | holds |
| C2 | system-7 | `read_error_at_start` | holds |
| C3 | operator-3 | `two_active_stalled_disk` | holds |
| C3 | operator-4 | `two_active_port_forward` | holds |
| C3 | operator-17 | `standby_with_stalled_log` | holds |
| C3 | operator-18 | `failover_after_wrong_clock` | **fails**; adapted holds |
| C4 | clients-2 | `event_order` | holds |
| C4 | clients-4 | `cancelled_epoch_event` | holds |
| C4 | operator-9 | `missing_members_change` | holds |
| C4 | clients-8 | `unknown_dealer_lists` | **setup fails**; adapted holds |
| C4 | system-8 | `half_closed_request` | holds |
| C4 | clients-12 | `reconciler_stale_acceptance` | holds |
| C4 | clients-9 | `client_error_kinds` | holds |
| C5 | K5 | `k5_wrong_period_on_empty_disk` | **fails**; adapted holds |
| C5 | operator-11 | `upgrade_after_period_change` | holds |
| C6 | network-4 | `auto_keeps_unproven_addresses` | holds |
| C6 | network-5 | `auto_republishes_stale_address` | holds |
| C6 | network-10 | `auto_keeps_removed_ipv6_address` | **setup fails**; adapted holds |
| C6 | operator-13 | `auto_fail_back_address` | holds |
| C7 | beacon-12 | `backfill_raises_beacon_stalled` | holds |
| C7 | beacon-2 | `replay_burns_for_ended_epochs` | holds |
| C7 | chain-10 | `catch_up_burns` | holds |
| D1 | beacon-1 | `ended_epoch_round_after_heal` | holds |
| D1 | chain-2 | `last_round_after_heal` | **setup fails**; adapted holds |
| D1 | clients-3 | `reconciler_release` | holds |
| D1 | chain-6 | `release_behind_disk` | holds |
| D2 | system-4 | `oversized_address_table` | holds |
| D3 | chain-1 | `sidecar_host_name` | holds |
| D3 | chain-4 | `full_block_panic` | holds |
| D3 | chain-7 | `restart_after_state_sync` | holds |
| D3 | chain-12 | `crash_in_first_block` | holds |
| D4 | chain-3 | `rejected_leave_replay` | holds |
| D5 | system-3 | `stalled_disk_log` | holds |
| D5 | system-3 | `blocked_log_pipe` | holds |
| D5 | system-3 | `blocked_log_pipe --closed` | holds |
| D5 | operator-5 | `log_on_stalled_disk` | holds |
| D5 | system-2 | `stalled_disk_page_fault` | holds |
| D5 | operator-10 | `cancel_during_pruning` | holds |
| D5 | beacon-8 | `stalled_announcement_stops_gossip` | **fails**; adapted holds |
| D5 | record-8 | `stalled_commit_blocks_reads` | holds |
| D6 | system-5 | `process_limit` | holds |
| D6 | system-10 | `descriptor_limit` | holds |
| D6 | clients-11 | `reconciler_dead_connection` | holds |
| D6 | clients-7 | `embedded_lifecycle` | holds |
| D6 | system-13 | `reopen_after_fault` | holds |
| D7 | network-1 | `private_record_poisons_gossip` | holds |
| D7 | network-2 | `outbound_only_nodes_storm` | holds |
| D7 | network-6 | `refused_node_dial_rate` | holds |
| D7 | network-9 | `stale_table_starves_seed_dials` | holds |
| D8 | operator-14 | `foreign_token_file` | holds |
| D8 | network-7 | `nat64_prefix_reaches_private_ip` | holds |
| D8 | network-11 | `relayed_records_exhaust_honest_budgets` | holds |
| D8 | clients-5 | `scrape_lockout` | holds |
| D8 | clients-6 | `subscriber_lockout` | holds |
| D8 | clients-10 | `share_formatting` | holds |
| E1 | network-8 | `isolated_pair_exceeds_mesh_limit` | holds |
| E1 | system-11 | `slow_ipv4_answer` | holds |
| E2 | operator-6 | `standby_hung_active` | **setup fails**; adapted with --drop holds; adapted holds |
| E2 | operator-7 | `standby_backoff` | **setup fails**; adapted holds |
| E3 | ceremony-7 | `slow_recovery` | holds |
| E4 | ceremony-4 | `no_abort_after_restart` | **fails**; with --control holds |
| E5 | K19 | `k19_signers_behind_non_member` | holds |
| E5 | beacon-9 | `latest_round_waits_11_s` | holds |
| E5 | chain-9 | `report_after_many_epochs` | holds |
| E5 | operator-15 | `ceremony_exit_code` | holds |
| Faults |  | `beacon_margin` | holds |
| Faults |  | `hidden_non_voter` | holds |
| Faults |  | `pod_on_empty_volume` | holds |
| Faults |  | `sentry_hides_address` | holds |
| Faults |  | `slow_uplink` | **fails**; **fails** |
| Faults |  | `spare_warm_up` | holds |
| Faults |  | `standby_failover` | **setup fails**; adapted holds |
| Faults |  | `stray_process` | holds |
