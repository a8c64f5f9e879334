groups:
  - name: tuvara
    rules:
      - alert: TuvaraNodeDown
        expr: up{job="tuvara"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer scrapes.
          action: Read its last log lines with journalctl -u tuvara.

      - alert: TuvaraEpochWithoutKey
        expr: tuvara_epoch_state{state=~"failed|timed_out"} == 1
        labels: {severity: critical}
        annotations:
          summary: A ceremony ended without a key on this node.
          action: Run tuvara ceremony for the reason and the missing members.

      - alert: TuvaraCeremonyLate
        expr: >-
          tuvara_epoch_projected_finish_timestamp_seconds > tuvara_epoch_deadline_timestamp_seconds
          and ignoring (state) tuvara_epoch_state{state="running"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Verification is projected to finish after the deadline.
          action: Free CPU time, or raise --workers or --cpu-limit.

      - alert: TuvaraQuorumUnreachable
        expr: >-
          tuvara_epoch_connected_members < tuvara_epoch_quorum
          and tuvara_epoch_is_member == 1
          and ignoring (state) tuvara_epoch_state{state="running"} == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: This member is connected to less than a quorum of its committee.
          action: Run tuvara doctor and tuvara peers, and check the firewall.

      - alert: TuvaraStandby
        expr: tuvara_standby == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Another process runs with the same key file.
          action: Stop one of the two processes.

      - alert: TuvaraNotReady
        expr: tuvara_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node cannot take part in a ceremony.
          action: Run tuvara status for the reason.

      - alert: TuvaraNoGossipPeers
        expr: tuvara_peers{kind="gossip"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node has no gossip connection.
          action: Check the seeds, the firewall and the registry entry.

      - alert: TuvaraClockSkew
        expr: abs(tuvara_clock_skew_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The clock differs from those of the peers by more than 2 seconds.
          action: Check time synchronization with timedatectl.

      - alert: TuvaraDiskSpaceLow
        expr: tuvara_disk_free_bytes < 2 ^ 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The data directory has less than 1 GiB free.
          action: Free disk space. The node stops when a write fails.

      - alert: TuvaraSlowDisk
        expr: rate(tuvara_store_commit_seconds_total[5m]) / rate(tuvara_store_commits_total[5m]) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A database commit takes more than 2 seconds on average.
          action: Move the data directory to a less busy disk.

      - alert: TuvaraBurnEscalated
        expr: tuvara_pacer_escalated == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Verification runs at normal priority and competes with the chain node.
          action: Add a core or reduce the load on the machine.

      - alert: TuvaraBurnProcessFailing
        expr: increase(tuvara_pacer_fallbacks_total[10m]) > 10
        labels: {severity: warning}
        annotations:
          summary: The node burns in its own process, which delays heartbeats.
          action: Read the error in the log, and check the limits on processes and open files.

      - alert: TuvaraEvidenceStored
        expr: tuvara_epoch_evidence > 0
        labels: {severity: info}
        annotations:
          summary: The node holds proof that a member violated the protocol.
          action: Fetch it from /v1/epochs/EPOCH/evidence.
