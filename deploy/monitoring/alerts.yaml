# Prometheus alert rules. They expect one job for each cluster, named tailwater.
groups:
  - name: tailwater
    rules:
      - alert: TailwaterNodeDown
        expr: up{job="tailwater"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      # Every other rule needs a successful scrape.
      - alert: TailwaterAllNodesDown
        expr: absent(up{job="tailwater"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node can be scraped. The cluster is down, or refuses the scrape token."
      - alert: TailwaterNodeNotReady
        expr: tailwater_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready; /readyz names the cause."
      - alert: TailwaterGroupsWithoutLeader
        expr: max by (job) (tailwater_groups) - sum by (job) (tailwater_leaders) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} groups have no leader among the scraped nodes."
      - alert: TailwaterGroupsUnderReplicated
        expr: sum by (job) (tailwater_under_replicated_groups) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} groups have a voter that is down, unverified or catching up."
      - alert: TailwaterFeedDelayed
        expr: tailwater_feed_delay_seconds > 60
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has been unable to deliver a feed's events for {{ $value | humanizeDuration }}."
      - alert: TailwaterDiskSpaceLow
        expr: tailwater_disk_headroom_bytes < 0.25 * (tailwater_disk_headroom_bytes + tailwater_row_bytes + tailwater_untiered_bytes)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B left, under a quarter of its usable disk space."
      - alert: TailwaterAppendsRefusedSoon
        expr: tailwater_minutes_until_appends_refused < 60
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} will refuse appends in {{ $value | humanize }} minutes; check the object store and the disk."
      - alert: TailwaterAppendsRefused
        expr: rate(tailwater_refused_writes_total[2m]) > 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses writes for lack of storage or memory."
      - alert: TailwaterUploadsStalled
        expr: tailwater_upload_backlog_segments > 0 and rate(tailwater_tiering_commits_total[5m]) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has sealed segments and uploads none."
      - alert: TailwaterServerErrors
        expr: rate(tailwater_http_server_errors_total[5m]) > 0.01 * rate(tailwater_http_requests_total[5m])
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} answers over 1% of requests with 5xx."
      - alert: TailwaterAppendsSlow
        expr: histogram_quantile(0.99, rate(tailwater_append_duration_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 append duration on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: TailwaterDeliverySlow
        expr: histogram_quantile(0.99, rate(tailwater_delivery_delay_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 delivery delay on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: TailwaterReplicasDamaged
        expr: tailwater_damaged_replicas > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has damaged replicas that no peer has repaired."
      - alert: TailwaterReplicasDiverged
        expr: tailwater_diverged_replicas > 0 or increase(tailwater_mismatched_state_checksums_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found replicas whose states differ. Pause any upgrade."
      - alert: TailwaterReplicasQuarantined
        expr: tailwater_quarantined_replicas > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps the state of diverged replicas, which erasure does not cover."
      - alert: TailwaterObjectsCorrupt
        expr: increase(tailwater_tiering_corrupt_responses_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} received object bytes that failed verification."
      - alert: TailwaterBucketConflict
        expr: tailwater_bucket_conflict == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reports that another copy of the cluster has used its bucket."
      - alert: TailwaterBucketUnclaimed
        expr: tailwater_bucket_owned == 0
        for: 25h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not been allowed to erase objects for a day."
      - alert: TailwaterBucketUnverified
        expr: tailwater_bucket_verified == 0 or increase(tailwater_tiering_missing_objects_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not find the cluster's objects in its bucket."
      - alert: TailwaterErasureOverdue
        expr: increase(tailwater_tiering_overdue_erasures_total[2h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} holds removed bytes past streams.erasure_deadline."
      - alert: TailwaterMemoryOverBudget
        expr: tailwater_resident_memory_bytes > tailwater_memory_budget_bytes
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses more than node.memory_budget."
      - alert: TailwaterCredentialsInvalid
        expr: tailwater_invalid_credential_files > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reload a key or certificate, and would not restart."
      - alert: TailwaterCertificateExpiresSoon
        expr: tailwater_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.setting }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: TailwaterCertificateExpiring
        expr: tailwater_certificate_expiry_timestamp_seconds - time() < 86400
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.setting }} of {{ $labels.instance }} expires within a day, or has expired."
      - alert: TailwaterUpgradeUnfinished
        expr: max by (job) (tailwater_node_version) > min by (job) (tailwater_cluster_version)
        for: 7d
        labels: { severity: warning }
        annotations:
          summary: "A node has supported cluster version {{ $value }} for a week, and the upgrade is not finalized."
