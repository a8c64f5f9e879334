# For "promtool test rules": every alert fires for instance "faulty" and none for "healthy".
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="faulty",job="tuvara"}', values: 0+0x15}
      - {series: 'up{instance="healthy",job="tuvara"}', values: 1+0x15}
      - {series: 'tuvara_epoch_state{instance="faulty",state="timed_out"}', values: 1+0x15}
      - {series: 'tuvara_epoch_state{instance="healthy",state="succeeded"}', values: 1+0x15}
      - {series: 'tuvara_epoch_state{instance="healthy",state="failed"}', values: 0+0x15}
      - {series: 'tuvara_epoch_projected_finish_timestamp_seconds{instance="faulty",slot="next"}', values: 1900+0x15}
      - {series: 'tuvara_epoch_deadline_timestamp_seconds{instance="faulty",slot="next"}', values: 1800+0x15}
      - {series: 'tuvara_epoch_state{instance="faulty",slot="next",state="running"}', values: 1+0x15}
      - {series: 'tuvara_epoch_projected_finish_timestamp_seconds{instance="healthy",slot="next"}', values: 400+0x15}
      - {series: 'tuvara_epoch_deadline_timestamp_seconds{instance="healthy",slot="next"}', values: 1800+0x15}
      - {series: 'tuvara_epoch_state{instance="healthy",slot="next",state="running"}', values: 1+0x15}
      - {series: 'tuvara_epoch_connected_members{instance="faulty",slot="next"}', values: 100+0x15}
      - {series: 'tuvara_epoch_quorum{instance="faulty",slot="next"}', values: 101+0x15}
      - {series: 'tuvara_epoch_is_member{instance="faulty",slot="next"}', values: 1+0x15}
      - {series: 'tuvara_epoch_connected_members{instance="healthy",slot="next"}', values: 0+0x15}
      - {series: 'tuvara_epoch_quorum{instance="healthy",slot="next"}', values: 101+0x15}
      - {series: 'tuvara_epoch_is_member{instance="healthy",slot="next"}', values: 0+0x15}
      - {series: 'tuvara_standby{instance="faulty"}', values: 1+0x15}
      - {series: 'tuvara_standby{instance="healthy"}', values: 0+0x15}
      - {series: 'tuvara_ready{instance="faulty"}', values: 0+0x15}
      - {series: 'tuvara_ready{instance="healthy"}', values: 1+0x15}
      - {series: 'tuvara_peers{instance="faulty",kind="gossip"}', values: 0+0x15}
      - {series: 'tuvara_peers{instance="healthy",kind="gossip"}', values: 8+0x15}
      - {series: 'tuvara_peers{instance="healthy",kind="mesh"}', values: 0+0x15}
      - {series: 'tuvara_clock_skew_seconds{instance="faulty"}', values: -3+0x15}
      - {series: 'tuvara_clock_skew_seconds{instance="healthy"}', values: 0.1+0x15}
      - {series: 'tuvara_disk_free_bytes{instance="faulty"}', values: 1e9+0x15}
      - {series: 'tuvara_disk_free_bytes{instance="healthy"}', values: 2e9+0x15}
      - {series: 'tuvara_store_commit_seconds_total{instance="faulty"}', values: 0+30x15}
      - {series: 'tuvara_store_commits_total{instance="faulty"}', values: 0+10x15}
      - {series: 'tuvara_store_commit_seconds_total{instance="healthy"}', values: 0+0x15}
      - {series: 'tuvara_store_commits_total{instance="healthy"}', values: 0+0x15}
      - {series: 'tuvara_pacer_escalated{instance="faulty"}', values: 1+0x15}
      - {series: 'tuvara_pacer_escalated{instance="healthy"}', values: 0+0x15}
      - {series: 'tuvara_pacer_fallbacks_total{instance="faulty"}', values: 0+600x15}
      - {series: 'tuvara_pacer_fallbacks_total{instance="healthy"}', values: 1+0x15}
      - {series: 'tuvara_epoch_evidence{instance="faulty",slot="next"}', values: 1+0x15}
      - {series: 'tuvara_epoch_evidence{instance="healthy",slot="next"}', values: 0+0x15}
    alert_rule_test:
      - alertname: TuvaraNodeDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical, job: tuvara}
            exp_annotations:
              summary: The node does not answer scrapes.
              action: Read its last log lines with journalctl -u tuvara.
      - alertname: TuvaraEpochWithoutKey
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical, state: timed_out}
            exp_annotations:
              summary: A ceremony ended without a key on this node.
              action: Run tuvara ceremony for the reason and the missing members.
      - alertname: TuvaraCeremonyLate
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical, slot: next}
            exp_annotations:
              summary: Verification is projected to finish after the deadline.
              action: Free CPU time, or raise --workers or --cpu-limit.
      - alertname: TuvaraQuorumUnreachable
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical, slot: next}
            exp_annotations:
              summary: This member is connected to less than a quorum of its committee.
              action: Run tuvara doctor and tuvara peers, and check the firewall.
      - alertname: TuvaraStandby
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: Another process runs with the same key file.
              action: Stop one of the two processes.
      - alertname: TuvaraNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The node cannot take part in a ceremony.
              action: Run tuvara status for the reason.
      - alertname: TuvaraNoGossipPeers
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning, kind: gossip}
            exp_annotations:
              summary: The node has no gossip connection.
              action: Check the seeds, the firewall and the registry entry.
      - alertname: TuvaraClockSkew
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The clock differs from those of the peers by more than 2 seconds.
              action: Check time synchronization with timedatectl.
      - alertname: TuvaraDiskSpaceLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The data directory has less than 1 GiB free.
              action: Free disk space. The node stops when a write fails.
      - alertname: TuvaraSlowDisk
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: A database commit takes more than 2 seconds on average.
              action: Move the data directory to a less busy disk.
      - alertname: TuvaraBurnEscalated
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: Verification runs at normal priority and competes with the chain node.
              action: Add a core or reduce the load on the machine.
      - alertname: TuvaraBurnProcessFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The node burns in its own process, which delays heartbeats.
              action: Read the error in the log, and check the limits on processes and open files.
      - alertname: TuvaraEvidenceStored
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: info, slot: next}
            exp_annotations:
              summary: The node holds proof that a member violated the protocol.
              action: Fetch it from /v1/epochs/EPOCH/evidence.
