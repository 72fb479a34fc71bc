# Prometheus alert rules for one site's fedstore nodes, scraped as job "fedstore".
# docs/operations/runbooks.md has a section for each `runbook` annotation.
groups:
  - name: fedstore-nodes
    rules:
      - alert: FedstoreNodeDown
        expr: up{job="fedstore"} == 0 or fedstore_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or fails /healthz"
          runbook: a-node-is-unhealthy
      - alert: FedstoreWarning
        expr: fedstore_warning{critical="false"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}; see fedstore status"
          runbook: status-shows-a-warning
      - alert: FedstoreCriticalWarning
        expr: fedstore_warning{critical="true"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}; see fedstore status"
          runbook: status-shows-a-warning
      - alert: FedstoreReplicaLagging
        expr: fedstore_raft_staleness_seconds > 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} at {{ $labels.instance }} is over 5 minutes behind"
          runbook: a-node-is-unhealthy
      - alert: FedstoreInternalErrors
        expr: sum by (instance, method) (rate(fedstore_request_duration_seconds_count{code="Unknown"}[10m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.method }} keeps failing at {{ $labels.instance }}"
          runbook: a-node-is-unhealthy
      - alert: FedstoreCertificateNotRenewed
        expr: fedstore_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has failed to renew its certificate for 30 days"
          runbook: a-certificate-is-not-renewed
      - alert: FedstoreMetadataDiskFailed
        expr: fedstore_state_directory_failing == 1 or fedstore_metadata_copies < 2 or fedstore_key_copies < 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A metadata disk of {{ $labels.instance }} has failed"
          runbook: replace-a-metadata-disk
  - name: fedstore-federation
    rules:
      - alert: FedstoreDeletionsPending
        expr: fedstore_pending_deletions > 0
        labels: {severity: info}
        annotations:
          summary: "Released durable copies will be deleted after the retention period"
          runbook: copies-are-about-to-be-deleted
      - alert: FedstoreReplicasDiverged
        expr: fedstore_replica_mismatches > 0
        labels: {severity: critical}
        annotations:
          summary: "Metadata replicas differ from that of {{ $labels.instance }}; deletions are stopped"
          runbook: replicas-have-diverged
      - alert: FedstoreNoLeader
        expr: fedstore_raft_has_leader == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows no leader of group {{ $labels.group }}"
          runbook: the-core-has-no-majority
      - alert: FedstoreSiteUnreachable
        expr: fedstore_site_state{state="unreachable"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.peer }} is unreachable"
          runbook: a-site-is-unreachable-or-lost
      - alert: FedstoreSiteLost
        expr: fedstore_site_state{state="lost"} == 1 unless ignoring (state) fedstore_site_retired == 1
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.peer }} is lost"
          runbook: a-site-is-unreachable-or-lost
      - alert: FedstoreStripesDegraded
        expr: fedstore_stripes_degraded > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stripes lack a fragment"
          runbook: repair-stalls-or-durable-writes-are-refused
      - alert: FedstoreStripesUnreadable
        expr: fedstore_stripes_unreadable > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} stripes cannot be read"
          runbook: a-site-is-unreachable-or-lost
      - alert: FedstoreStripesWithoutMargin
        expr: fedstore_stripes_by_margin{margin="0"} > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} stripes would not survive the loss of another site"
          runbook: a-site-is-unreachable-or-lost
      - alert: FedstoreRepairStalled
        expr: fedstore_repair_remaining_bytes > 0 and increase(fedstore_repaired_bytes_total[1h]) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Repair has work left and makes no progress"
          runbook: repair-stalls-or-durable-writes-are-refused
      - alert: FedstoreDurableWritesRefused
        expr: fedstore_durable_writes_ready == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Durable writes are refused; 'fedstore status' gives the reason"
          runbook: repair-stalls-or-durable-writes-are-refused
      - alert: FedstoreCompactionOverdue
        expr: fedstore_compaction_overdue_stripes > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stripes have held expired data for more than 7 days"
          runbook: compaction-is-overdue
      - alert: FedstoreJobsFailing
        expr: fedstore_jobs_failing > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} scheduled or detached protects of this site are overdue or have failed"
          runbook: jobs-are-failing
      - alert: FedstoreScheduledSnapshotOld
        expr: fedstore_schedule_success_age_seconds > 2 * fedstore_schedule_interval_seconds + 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.job_id }} has saved no complete snapshot of {{ $labels.collection }} for {{ $value | humanizeDuration }}"
          runbook: jobs-are-failing
      - alert: FedstorePledgeNearlyFull
        expr: fedstore_site_used_bytes > 0.8 * fedstore_site_pledged_bytes
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.peer }} uses over 80% of its pledge"
          runbook: repair-stalls-or-durable-writes-are-refused
      - alert: FedstoreFragmentDiskFailed
        expr: fedstore_site_failed_disks > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.peer }} has {{ $value }} failed fragment disks"
          runbook: replace-a-fragment-disk
