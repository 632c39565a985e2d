# Prometheus alert rules. They expect one scrape job for each cluster, named surgepage or
# surgepage-SUFFIX.
groups:
  - name: surgepage
    rules:
      - alert: SurgepageNodeDown
        expr: up{job=~"surgepage(-.+)?"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: SurgepageNodeNotReady
        expr: surgepage_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is still recovering. Its /readyz gives the reason."
      - alert: SurgepageWritesStoppedOrDiverged
        expr: surgepage_cluster_failure == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Writes have stopped or logs have diverged. /readyz of {{ $labels.instance }} gives the cause."
      - alert: SurgepageNoPrimary
        # A primary that crashes or hangs raises SurgepageWritesStoppedOrDiverged instead.
        expr: max by (job) (surgepage_warning{kind="no_primary"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No PostgreSQL primary or stream has been started, or the last one was stopped.
      - alert: SurgepageNoLogLeader
        expr: count by (job) (up{job=~"surgepage(-.+)?"}) unless max by (job) (surgepage_log_leader) == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The log service has no leader, so nothing can be written.
      - alert: SurgepageFrequentElections
        expr: max by (job) (changes(surgepage_log_term[10m])) > 5
        labels: { severity: warning }
        annotations:
          summary: "The log term changed {{ $value }} times in 10 minutes."
      - alert: SurgepageLeaderHandover
        expr: increase(surgepage_log_handovers_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} was slow or partly cut off as the leader. Its log gives the cause."
      - alert: SurgepagePushback
        expr: sum by (job) (rate(surgepage_pushback_seconds_total[1m])) > 0.1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Writers are being slowed. `surgepage top` names the server and the resource.
      - alert: SurgepageApplyLagHigh
        # Replay holds the lag at 85-90% of the bound while it keeps up.
        expr: max by (job, instance) (surgepage_apply_lag_bytes / surgepage_max_apply_lag_bytes) > 0.91
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of the lag bound."
      - alert: SurgepageReadLatencyHigh
        # The warning needs a majority of the readers, so a scan or one bad link does not raise it.
        expr: max by (job) (surgepage_warning{kind="slow_reads"})
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Most clients see a read p99 above 4 ms. `surgepage status` names the server.
      - alert: SurgepageServerReadLatencyHigh
        # For clusters whose clients send no reports.
        expr: >-
          histogram_quantile(0.99, sum by (job, instance, le) (rate(surgepage_read_duration_seconds_bucket[1m]))) > 0.004
          unless on (job) rate(surgepage_client_pages_read_total[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Read p99 inside {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: SurgepageReadsFailing
        expr: sum by (job) (rate(surgepage_client_failed_reads_total[1m])) > 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanize }} reads a second time out. `surgepage clients list` names the clients."
      - alert: SurgepageReadOverload
        expr: surgepage_warning{kind="read_overload"}
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} gets more reads than it can serve. See `surgepage clients list`."
      - alert: SurgepageReadsRefused
        expr: sum by (job, instance) (rate(surgepage_reads_refused_total[1m])) > 1 unless on (job, instance) rate(surgepage_overload_refusals_total[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses reads: it is recovering, or behind the requested positions."
      - alert: SurgepageCommitLatencyHigh
        expr: max by (job) (surgepage_warning{kind="slow_commits"})
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Commit p99 is above 10 ms, because of the log's disks or network.
      - alert: SurgepageLogSyncSlow
        expr: histogram_quantile(0.9, rate(surgepage_log_sync_duration_seconds_bucket[1m])) > 0.01
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "One sync in ten on {{ $labels.instance }} takes over {{ $value | humanizeDuration }}."
      - alert: SurgepageBulkWriter
        expr: max by (job, client) (surgepage_client_bulk_writer) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.client }} is slowed to protect the other writers. `surgepage clients limit` caps it."
      - alert: SurgepageServerBehind
        expr: max by (job, server) (surgepage_server_behind_seconds) > 2
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "page-server:{{ $labels.server }} is {{ $value | humanizeDuration }} behind the log."
      - alert: SurgepageProblem
        expr: max by (job, kind) (max_over_time(surgepage_problem{impact=~"degraded|node unavailable"}[30s]))
        for: 45s
        labels: { severity: warning }
        annotations:
          summary: "A node reports {{ $labels.kind }}. `surgepage status` gives the node and the cause."
      - alert: SurgepageMemoryHigh
        expr: max by (job, instance) (surgepage_pinned_memory_ratio) > 0.7
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The index of {{ $labels.instance }} is near memory_limit."
      - alert: SurgepageDiskAlmostFull
        expr: max by (job, instance) (surgepage_disk_usage_ratio) > 0.85
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
      - alert: SurgepageLogDiskAlmostFull
        expr: surgepage_log_disk_free_bytes < surgepage_log_disk_used_bytes / 4
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has room for only {{ $value | humanize }}B more log."
      - alert: SurgepageArchiveFailing
        expr: max by (job) (surgepage_archive_failing) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The archive cannot be written, so the log cannot be trimmed."
      - alert: SurgepageShardsUnavailable
        expr: max by (job) (surgepage_unavailable_shards) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards have no copy that answers reads."
      - alert: SurgepageShardsNotRedundant
        expr: max by (job) (surgepage_single_copy_shards) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards have a single copy."
      - alert: SurgepageChecksumFailures
        expr: increase(surgepage_checksum_failures_total[1h]) > 0 or increase(surgepage_log_damage_found_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} returned damaged data."
      - alert: SurgepageRedoFailures
        expr: sum by (job) (increase(surgepage_redo_failures_total[1h])) > 0
        labels: { severity: critical }
        annotations:
          summary: "A record could not be applied, so reads of its page fail."
