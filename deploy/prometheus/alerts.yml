# Each alert is for one job, and has its id as the label job_id.
groups:
  - name: paceline
    rules:
      # A job is remembered for an hour, so this fires even when all of its nodes are gone.
      - alert: PacelineJobStopped
        expr: >
          max by (job_id) (max_over_time(paceline_node_info[1h]))
          unless on (job_id) (paceline_node_info and on (instance) paceline_can_commit == 1)
        for: 30s
        labels: {severity: page}
      - alert: PacelineNoWorkerAdvances
        expr: >
          max by (job_id) (paceline_node_info
          and on (instance) changes(paceline_min_clock[5m]) == 0
          and on (instance) paceline_workers{state="live"} > 0)
        for: 1m
        labels: {severity: page}
      # Change the 3 if your shards have another number of replicas.
      - alert: PacelineShardLostAReplica
        expr: >
          min by (job_id, shard)
          (paceline_shard_healthy_replicas * on (instance) group_left (job_id) paceline_node_info) < 3
        for: 5m
        labels: {severity: ticket}
      - alert: PacelineWarning
        expr: max by (job_id) (paceline_node_info and on (instance) paceline_warnings > 0)
        for: 5m
        labels: {severity: ticket}
      - alert: PacelineCertificateExpires
        expr: >
          min by (job_id, use)
          (paceline_certificate_expiry_seconds * on (instance) group_left (job_id) paceline_node_info)
          - time() < 30 * 86400
        labels: {severity: ticket}
