# For "promtool test rules": each alert fires for instance "faulty" and not for "healthy".
# test/health checks the alerts of the health conditions against real nodes.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="faulty",job="tuvara"}', values: 0+0x15}
      - {series: 'up{instance="healthy",job="tuvara"}', values: 1+0x15}
      - {series: 'tuvara_ready{instance="faulty"}', values: 0+0x15}
      - {series: 'tuvara_ready{instance="healthy"}', values: 1+0x15}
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
      - alertname: TuvaraNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The node cannot take part in a ceremony.
              action: Run tuvara status for the reason.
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
