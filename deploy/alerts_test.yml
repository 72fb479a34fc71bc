# `promtool test rules` input: after three hours, every rule fires for the faulty instance and none for
# the healthy one.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'fedstore_healthy{instance="faulty"}', values: '0+0x180'}
      - {series: 'fedstore_healthy{instance="healthy"}', values: '1+0x180'}
      - {series: 'fedstore_warning{kind="node_down",critical="false",instance="faulty"}', values: '1+0x180'}
      - {series: 'fedstore_warning{kind="node_down",critical="false",instance="healthy"}', values: '0+0x180'}
      - {series: 'fedstore_warning{kind="disk",critical="true",instance="faulty"}', values: '1+0x180'}
      - {series: 'fedstore_warning{kind="disk",critical="true",instance="healthy"}', values: '0+0x180'}
      - {series: 'fedstore_raft_staleness_seconds{group="access",instance="faulty"}', values: '400+0x180'}
      - {series: 'fedstore_raft_staleness_seconds{group="access",instance="healthy"}', values: '1+0x180'}
      - {series: 'fedstore_request_duration_seconds_count{code="Unknown",method="m",instance="faulty"}', values: '0+60x180'}
      - {series: 'fedstore_request_duration_seconds_count{code="Unknown",method="m",instance="healthy"}', values: '0+0x180'}
      - {series: 'fedstore_certificate_expiry_timestamp_seconds{instance="faulty"}', values: '86400+0x180'}
      - {series: 'fedstore_certificate_expiry_timestamp_seconds{instance="healthy"}', values: '5184000+0x180'}
      - {series: 'fedstore_metadata_copies{instance="faulty"}', values: '1+0x180'}
      - {series: 'fedstore_metadata_copies{instance="healthy"}', values: '2+0x180'}
      - {series: 'fedstore_pending_deletions{instance="faulty"}', values: '3+0x180'}
      - {series: 'fedstore_pending_deletions{instance="healthy"}', values: '0+0x180'}
      - {series: 'fedstore_replica_mismatches{instance="faulty"}', values: '1+0x180'}
      - {series: 'fedstore_replica_mismatches{instance="healthy"}', values: '0+0x180'}
      - {series: 'fedstore_raft_has_leader{group="access",instance="faulty"}', values: '0+0x180'}
      - {series: 'fedstore_raft_has_leader{group="access",instance="healthy"}', values: '1+0x180'}
      - {series: 'fedstore_site_state{peer="east",state="unreachable",instance="faulty"}', values: '1+0x180'}
      - {series: 'fedstore_site_state{peer="west",state="lost",instance="faulty"}', values: '1+0x180'}
      - {series: 'fedstore_site_state{peer="west",state="lost",instance="healthy"}', values: '1+0x180'}
      - {series: 'fedstore_stripes_degraded{instance="faulty"}', values: '3+0x180'}
      - {series: 'fedstore_stripes_degraded{instance="healthy"}', values: '0+0x180'}
      - {series: 'fedstore_stripes_unreadable{instance="faulty"}', values: '3+0x180'}
      - {series: 'fedstore_stripes_unreadable{instance="healthy"}', values: '0+0x180'}
      - {series: 'fedstore_stripes_by_margin{margin="0",instance="faulty"}', values: '3+0x180'}
      - {series: 'fedstore_stripes_by_margin{margin="0",instance="healthy"}', values: '0+0x180'}
      - {series: 'fedstore_repair_remaining_bytes{instance="faulty"}', values: '3+0x180'}
      - {series: 'fedstore_repair_remaining_bytes{instance="healthy"}', values: '3+0x180'}
      - {series: 'fedstore_durable_writes_ready{instance="faulty"}', values: '0+0x180'}
      - {series: 'fedstore_durable_writes_ready{instance="healthy"}', values: '1+0x180'}
      - {series: 'fedstore_site_used_bytes{peer="east",instance="faulty"}', values: '90+0x180'}
      - {series: 'fedstore_site_used_bytes{peer="east",instance="healthy"}', values: '10+0x180'}
      - {series: 'fedstore_site_failed_disks{peer="east",instance="faulty"}', values: '3+0x180'}
      - {series: 'fedstore_site_failed_disks{peer="east",instance="healthy"}', values: '0+0x180'}
      - {series: 'fedstore_site_retired{peer="west",instance="faulty"}', values: '0+0x180'}
      - {series: 'fedstore_site_retired{peer="west",instance="healthy"}', values: '1+0x180'}
      - {series: 'fedstore_repaired_bytes_total{instance="faulty"}', values: '5+0x180'}
      - {series: 'fedstore_repaired_bytes_total{instance="healthy"}', values: '0+1x180'}
      - {series: 'fedstore_site_pledged_bytes{peer="east",instance="faulty"}', values: '100+0x180'}
      - {series: 'fedstore_site_pledged_bytes{peer="east",instance="healthy"}', values: '100+0x180'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="FedstoreNodeDown",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreWarning",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreCriticalWarning",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreReplicaLagging",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreInternalErrors",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreCertificateNotRenewed",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreMetadataDiskFailed",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreDeletionsPending",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreReplicasDiverged",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreNoLeader",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreSiteUnreachable",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreSiteLost",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreStripesDegraded",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreStripesUnreadable",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreStripesWithoutMargin",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreRepairStalled",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreDurableWritesRefused",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstorePledgeNearlyFull",instance="faulty"}', value: 1}
          - {labels: '{alertname="FedstoreFragmentDiskFailed",instance="faulty"}', value: 1}
