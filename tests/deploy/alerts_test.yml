# For `promtool test rules`. Job "well" is healthy throughout, and must mask nothing.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - {series: 'paceline_node_info{instance="w", job_id="well"}', values: 1x30}
      - {series: 'paceline_can_commit{instance="w"}', values: 1x30}
      - {series: 'paceline_min_clock{instance="w"}', values: 0+9x30}
      - {series: 'paceline_workers{instance="w", state="live"}', values: 8x30}
      - {series: 'paceline_shard_healthy_replicas{instance="w", shard="0"}', values: 3x30}
      - {series: 'paceline_warnings{instance="w"}', values: 0x30}
      - {series: 'paceline_certificate_expiry_seconds{instance="w", use="job"}', values: 9000000x30}
      - {series: 'paceline_node_info{instance="s", job_id="sick"}', values: 1x30}
      - {series: 'paceline_can_commit{instance="s"}', values: 1x9 0x20}
      - {series: 'paceline_min_clock{instance="s"}', values: 0+9x9 81x20}
      - {series: 'paceline_workers{instance="s", state="live"}', values: 8x30}
      - {series: 'paceline_shard_healthy_replicas{instance="s", shard="0"}', values: 3x9 1x20}
      - {series: 'paceline_warnings{instance="s"}', values: 0x9 1x20}
      - {series: 'paceline_certificate_expiry_seconds{instance="s", use="job"}', values: 90000x30}
      - {series: 'paceline_node_info{instance="g", job_id="gone"}', values: 1x9 stale}
      - {series: 'paceline_can_commit{instance="g"}', values: 1x9 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: PacelineJobStopped, exp_alerts: []}
      - eval_time: 12m
        alertname: PacelineJobStopped
        exp_alerts:
          - exp_labels: {job_id: sick, severity: page}
          - exp_labels: {job_id: gone, severity: page}
      - eval_time: 20m
        alertname: PacelineNoWorkerAdvances
        exp_alerts: [exp_labels: {job_id: sick, severity: page}]
      - eval_time: 20m
        alertname: PacelineShardLostAReplica
        exp_alerts: [exp_labels: {job_id: sick, shard: "0", severity: ticket}]
      - eval_time: 20m
        alertname: PacelineWarning
        exp_alerts: [exp_labels: {job_id: sick, severity: ticket}]
      - eval_time: 20m
        alertname: PacelineCertificateExpires
        exp_alerts: [exp_labels: {job_id: sick, use: job, severity: ticket}]
