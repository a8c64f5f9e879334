# A minimal configuration for one node on the same machine.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tuvara # TuvaraNodeDown selects this name.
    static_configs:
      - targets: ["127.0.0.1:7401"]
