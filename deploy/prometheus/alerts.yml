groups:
  - name: tuvara
    rules:
      # The node delays its health conditions and hides their symptoms, so these rules need no "for".
      # A condition whose severity varies has one rule for each severity.
      - alert: TuvaraDatabaseMissing
        expr: tuvara_health_condition{code="database_missing"} == 1
        labels: {severity: critical}
        annotations:
          summary: The database file was deleted or replaced under the running node.
          action: Run tuvara status, check the mount of the data directory, and restart the node.

      - alert: TuvaraDiskStalled
        expr: tuvara_health_condition{code="disk_stalled"} == 1
        labels: {severity: critical}
        annotations:
          summary: A database commit does not finish.
          action: Check the disk with dmesg and iostat, or fail over.

      - alert: TuvaraDiskSpaceLow
        expr: tuvara_health_condition{code="disk_space_low"} == 1 unless tuvara_health_condition_critical == 1
        labels: {severity: warning}
        annotations: &disk_space_low
          summary: The data directory has less than 1 GiB free.
          action: Free disk space. The node stops when a write fails.
      - alert: TuvaraDiskSpaceLow
        expr: tuvara_health_condition_critical{code="disk_space_low"} == 1
        labels: {severity: critical}
        annotations: *disk_space_low

      - alert: TuvaraStandby
        expr: tuvara_health_condition{code="standby"} == 1
        labels: {severity: warning}
        annotations:
          summary: Another process runs with the same key file.
          action: None for a spare. Otherwise stop one of the two processes.

      - alert: TuvaraNetworkMismatch
        expr: tuvara_health_condition{code="network_mismatch"} == 1
        labels: {severity: critical}
        annotations:
          summary: Peers have another chain_id or beacon_period.
          action: Run tuvara status, and restart the node with the chain's network file.

      - alert: TuvaraNotRegistered
        expr: tuvara_health_condition{code="not_registered"} == 1
        labels: {severity: critical}
        annotations:
          summary: The validator is not in the registry.
          action: Check the registration and the chain node.

      - alert: TuvaraEncryptionKeyMismatch
        expr: tuvara_health_condition{code="encryption_key_mismatch"} == 1
        labels: {severity: critical}
        annotations:
          summary: The chain lists another encryption key for this validator.
          action: Register the entry that tuvara identity prints.

      - alert: TuvaraAddressUnreachable
        expr: tuvara_health_condition{code="address_unreachable"} == 1
        labels: {severity: critical}
        annotations:
          summary: Peers cannot use the advertised address.
          action: Check the firewall, the port forward, --advertise and the MTU.

      - alert: TuvaraAddressPartlyUnreachable
        expr: tuvara_health_condition{code="address_partly_unreachable"} == 1
        labels: {severity: warning}
        annotations:
          summary: Peers cannot use one of the advertised addresses.
          action: Open the address that tuvara status names, or stop advertising it.

      - alert: TuvaraHostTooSmall
        expr: tuvara_health_condition{code="host_too_small"} == 1
        labels: {severity: critical}
        annotations:
          summary: The next ceremony needs more memory or file descriptors than the node can have.
          action: Raise the limit that tuvara status names.

      - alert: TuvaraNoGossipPeers
        expr: tuvara_health_condition{code="no_gossip_peers"} == 1
        labels: {severity: critical}
        annotations:
          summary: The node has no gossip connection.
          action: Check the seeds, the firewall and the registry entry.

      - alert: TuvaraClockSkew
        expr: tuvara_health_condition{code="clock_skew"} == 1 unless tuvara_health_condition_critical == 1
        labels: {severity: warning}
        annotations: &clock_skew
          summary: The clock differs from those of the peers by more than a second.
          action: Check time synchronization with timedatectl.
      - alert: TuvaraClockSkew
        expr: tuvara_health_condition_critical{code="clock_skew"} == 1
        labels: {severity: critical}
        annotations: *clock_skew

      - alert: TuvaraAnnouncementMismatch
        expr: tuvara_health_condition{code="announcement_mismatch"} == 1
        labels: {severity: critical}
        annotations:
          summary: Peers hold another announcement of an epoch.
          action: Run tuvara status, and correct the chain node.

      - alert: TuvaraAnnouncementMissing
        expr: tuvara_health_condition{code="announcement_missing"} == 1
        labels: {severity: critical}
        annotations:
          summary: Peers hold an epoch that this node lacks.
          action: Check that the chain node runs and is synced.

      - alert: TuvaraQuorumUnreachable
        expr: tuvara_health_condition{code="quorum_unreachable"} == 1
        labels: {severity: critical}
        annotations:
          summary: This member is connected to less than a quorum of its committee.
          action: Run tuvara doctor and tuvara peers, and check the firewall.

      - alert: TuvaraQuorumAtRisk
        expr: tuvara_health_condition{code="quorum_at_risk"} == 1
        labels: {severity: critical}
        annotations:
          summary: Too many members of a coming or running ceremony have a problem.
          action: Run tuvara ceremony for each member's problem, and contact their operators.

      - alert: TuvaraCatchingUp
        expr: tuvara_health_condition{code="catching_up"} == 1
        labels: {severity: warning}
        annotations:
          summary: This member started during a ceremony, and too few members have answered it.
          action: Run tuvara ceremony to see which members have not answered.

      - alert: TuvaraCPUInsufficient
        expr: tuvara_health_condition{code="cpu_insufficient"} == 1 unless tuvara_health_condition_critical == 1
        labels: {severity: warning}
        annotations: &cpu_insufficient
          summary: Verification needs more than half of the ceremony timeout.
          action: Raise --workers or --cpu-limit, or add a core.
      - alert: TuvaraCPUInsufficient
        expr: tuvara_health_condition_critical{code="cpu_insufficient"} == 1
        labels: {severity: critical}
        annotations: *cpu_insufficient

      - alert: TuvaraCeremonyLate
        expr: tuvara_health_condition{code="ceremony_late"} == 1 unless tuvara_health_condition_critical == 1
        labels: {severity: warning}
        annotations: &ceremony_late
          summary: A ceremony is projected to miss its deadline, or has used half of its timeout.
          action: Run tuvara ceremony to see what it waits for.
      - alert: TuvaraCeremonyLate
        expr: tuvara_health_condition_critical{code="ceremony_late"} == 1
        labels: {severity: critical}
        annotations: *ceremony_late

      - alert: TuvaraEpochWithoutKey
        expr: tuvara_health_condition{code="epoch_without_key"} == 1
        labels: {severity: critical}
        annotations:
          summary: A ceremony ended without a key on this node.
          action: Run tuvara ceremony for the reason and the missing members.

      - alert: TuvaraShareMissing
        expr: tuvara_health_condition{code="share_missing"} == 1
        labels: {severity: warning}
        annotations:
          summary: This member has no share of the active epoch.
          action: Run tuvara ceremony for the progress.

      - alert: TuvaraBeaconStalled
        expr: tuvara_health_condition{code="beacon_stalled"} == 1
        labels: {severity: critical}
        annotations:
          summary: A beacon round that is due or released is missing.
          action: Run tuvara status and tuvara peers.

      - alert: TuvaraThresholdAtRisk
        expr: tuvara_health_condition{code="threshold_at_risk"} == 1
        labels: {severity: warning}
        annotations:
          summary: Few further failures would stop the beacon.
          action: Run tuvara status for the members that cannot sign, and contact their operators.

      - alert: TuvaraRoundsMissing
        expr: tuvara_health_condition{code="rounds_missing"} == 1
        labels: {severity: warning}
        annotations:
          summary: The node cannot obtain rounds of a past epoch.
          action: Run tuvara status. Announce any later epoch that the node lacks, or contact the operators of that epoch's members.

      - alert: TuvaraHandoverMissing
        expr: tuvara_health_condition{code="handover_missing"} == 1
        labels: {severity: warning}
        annotations:
          summary: Light clients cannot follow the chain to an epoch.
          action: Run tuvara status, and contact the operators of the previous epoch's members.

      # These rules need the scrape result or a history.
      - alert: TuvaraNodeDown
        expr: up{job="tuvara"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer scrapes.
          action: Read its last log lines with journalctl -u tuvara.

      - alert: TuvaraNotReady
        expr: tuvara_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node cannot take part in a ceremony.
          action: Run tuvara status for the reason.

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
