# Each alert is silent at 10 minutes and fires at 20. Run `promtool test rules deploy/alerts-test.yml`.
rule_files:
  - alerts.yml
evaluation_interval: 15s

tests:
  - interval: 15s
    input_series:
      - {series: 'up{job="moefed", instance="a"}', values: 0x40 0x40}
      - {series: 'up{job="moefed", instance="b"}', values: 1x40 0x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedNoQuorum, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedNoQuorum
        exp_alerts:
          - exp_labels: {job: moefed, severity: critical}
            exp_annotations:
              summary: No node reaches a ledger quorum, so nothing is acknowledged or published.

  - interval: 15s
    input_series:
      - {series: 'moefed_ledger_has_quorum{job="moefed", instance="a"}', values: 1x40 0x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedNoQuorum, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedNoQuorum
        exp_alerts:
          - exp_labels: {job: moefed, severity: critical}
            exp_annotations:
              summary: No node reaches a ledger quorum, so nothing is acknowledged or published.

  - interval: 15s
    input_series:
      - {series: 'moefed_stripes_without_majority{job="moefed", instance="a"}', values: 0x40 3x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedStripesWithoutMajority, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedStripesWithoutMajority
        exp_alerts:
          - exp_labels: {job: moefed, severity: critical}
            exp_annotations:
              summary: Some stripes have most of their replicas down or unable to write, so submissions that need them wait.

  # Node a is cut off throughout. Its count applies only once no node has a quorum.
  - interval: 15s
    input_series:
      - {series: 'moefed_stripes_without_majority{job="moefed", instance="a"}', values: 3x81}
      - {series: 'moefed_ledger_has_quorum{job="moefed", instance="a"}', values: 0x81}
      - {series: 'moefed_ledger_has_quorum{job="moefed", instance="b"}', values: 1x40 0x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedStripesWithoutMajority, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedStripesWithoutMajority
        exp_alerts:
          - exp_labels: {job: moefed, severity: critical}
            exp_annotations:
              summary: Some stripes have most of their replicas down or unable to write, so submissions that need them wait.

  - interval: 15s
    input_series:
      - {series: 'moefed_round_unpublished_seconds{job="moefed", instance="a"}', values: 5x40 20+15x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedRoundLate, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedRoundLate
        exp_alerts:
          - exp_labels: {job: moefed, severity: critical}
            exp_annotations:
              summary: A closed round has been unpublished for over a minute.

  - interval: 15s
    input_series:
      - {series: 'moefed_lost_chunks{job="moefed", instance="a"}', values: 0x40 1x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedChunksLost, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedChunksLost
        exp_alerts:
          - exp_labels: {job: moefed, severity: critical}
            exp_annotations:
              summary: A round needs chunks that no reachable replica holds.

  - interval: 15s
    input_series:
      - {series: 'moefed_hash_mismatches_total{job="moefed", instance="a"}', values: 0x40 1x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedHashMismatch, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedHashMismatch
        exp_alerts:
          - exp_labels: {job: moefed, instance: a, severity: critical}
            exp_annotations:
              summary: A node computed weights that differed from another replica's.

  - interval: 15s
    input_series:
      - {series: 'moefed_diverged_nodes{job="moefed", instance="a"}', values: 0x40 1x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedLedgerDiverged, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedLedgerDiverged
        exp_alerts:
          - exp_labels: {job: moefed, severity: critical}
            exp_annotations:
              summary: A node's ledger differs from the others' after the same entries.

  - interval: 15s
    input_series:
      - {series: 'up{job="moefed", instance="a"}', values: 1x40 0x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedNodeDown, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedNodeDown
        exp_alerts:
          - exp_labels: {job: moefed, instance: a, severity: warning}
            exp_annotations:
              summary: A node does not answer.

  - interval: 15s
    input_series:
      - {series: 'moefed_ready{job="moefed", instance="a"}', values: 1x10 0x70}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedNodeNotReady, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedNodeNotReady
        exp_alerts:
          - exp_labels: {job: moefed, instance: a, severity: warning}
            exp_annotations:
              summary: A node has been catching up or repairing for 15 minutes.

  - interval: 15s
    input_series:
      - {series: 'moefed_disk_unreserved_bytes{job="moefed", instance="a"}', values: 900x40 100x40}
      - {series: 'moefed_store_bytes{job="moefed", instance="a"}', values: 1000x80}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedDiskLow, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedDiskLow
        exp_alerts:
          - exp_labels: {job: moefed, instance: a, severity: warning}
            exp_annotations:
              summary: A node has little disk space for new submissions.

  - interval: 15s
    input_series:
      - {series: 'moefed_corrupt_blobs_total{job="moefed", instance="a"}', values: 0x40 2x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedCorruptData, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedCorruptData
        exp_alerts:
          - exp_labels: {job: moefed, instance: a, severity: warning}
            exp_annotations:
              summary: Stored data on a node failed its checksum.

  - interval: 15s
    input_series:
      - {series: 'moefed_certificate_expiry_timestamp_seconds{job="moefed", instance="a"}', values: 2592900x80}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedCertificateExpiring, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedCertificateExpiring
        exp_alerts:
          - exp_labels: {job: moefed, instance: a, severity: warning}
            exp_annotations:
              summary: A certificate of a node expires within 30 days.

  - interval: 15s
    input_series:
      - {series: 'moefed_acknowledged_submissions{job="moefed", instance="a"}', values: 0x80}
      - {series: 'moefed_version{job="moefed", instance="a"}', values: 4x80}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedNoSubmissions, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedNoSubmissions
        exp_alerts:
          - exp_labels: {job: moefed, severity: warning}
            exp_annotations:
              summary: No site has submitted and no version has been published for a long time.

  # A pause or the time between two campaigns lasts for 30 minutes, and no site submits afterwards.
  - interval: 15s
    input_series:
      - {series: 'moefed_acknowledged_submissions{job="moefed", instance="a"}', values: 0x280}
      - {series: 'moefed_version{job="moefed", instance="a"}', values: 4x280}
      - {series: 'moefed_submissions_expected{job="moefed", instance="a"}', values: 0x120 1x159}
    alert_rule_test:
      - {eval_time: 29m, alertname: MoefedNoSubmissions, exp_alerts: []}
      - {eval_time: 55m, alertname: MoefedNoSubmissions, exp_alerts: []}
      - eval_time: 65m
        alertname: MoefedNoSubmissions
        exp_alerts:
          - exp_labels: {job: moefed, severity: warning}
            exp_annotations:
              summary: No site has submitted and no version has been published for a long time.

  - interval: 15s
    input_series:
      - {series: 'moefed_http_responses_total{job="moefed", instance="a", status="429"}', values: 0x20 0+150x60}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedOverloaded, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedOverloaded
        exp_alerts:
          - exp_labels: {job: moefed, instance: a, severity: warning}
            exp_annotations:
              summary: The cluster has been limiting or refusing uploads for 10 minutes.

  - interval: 15s
    input_series:
      - {series: 'moefed_additional_nodes{job="moefed", instance="a"}', values: 0x20 2x60}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedOverloaded, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedOverloaded
        exp_alerts:
          - exp_labels: {job: moefed, severity: warning}
            exp_annotations:
              summary: The cluster has been limiting or refusing uploads for 10 minutes.

  - interval: 15s
    input_series:
      - {series: 'moefed_outlier_refused{job="moefed", instance="a", site="north"}', values: _x20 1x20}
      - {series: 'moefed_outlier_merged{job="moefed", instance="a", site="south"}', values: _x20 1x20}
    alert_rule_test:
      - {eval_time: 2m, alertname: MoefedOutlierRefused, exp_alerts: []}
      - eval_time: 8m
        alertname: MoefedOutlierRefused
        exp_alerts:
          - exp_labels: {job: moefed, site: north, severity: warning}
            exp_annotations:
              summary: A site's submission was refused, because its counts or deltas are far larger than the other sites'.
      - {eval_time: 2m, alertname: MoefedOutlierMerged, exp_alerts: []}
      - eval_time: 8m
        alertname: MoefedOutlierMerged
        exp_alerts:
          - exp_labels: {job: moefed, site: south, severity: warning}
            exp_annotations:
              summary: A published version contains a submission that is far larger than the other sites'.

  - interval: 15s
    input_series:
      - {series: 'moefed_ledger_disk_full{job="moefed", instance="a"}', values: 0x40 1x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedLedgerDiskFull, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedLedgerDiskFull
        exp_alerts:
          - exp_labels: {job: moefed, instance: a, severity: warning}
            exp_annotations:
              summary: A node cannot write its ledger or its archive.

  - interval: 15s
    input_series:
      - {series: 'moefed_archive_lost_records{job="moefed", instance="a"}', values: 0x40 1x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedArchiveRecordsLost, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedArchiveRecordsLost
        exp_alerts:
          - exp_labels: {job: moefed, instance: a, severity: warning}
            exp_annotations:
              summary: No reachable node has an intact copy of an archive record.

  # A node whose table is out of date raises no alert by itself.
  - interval: 15s
    input_series:
      - {series: 'moefed_sites_with_problem{job="moefed", instance="a", state="failed"}', values: 0x40 2x40}
      - {series: 'moefed_sites_with_problem{job="moefed", instance="b", state="failed"}', values: 0x40 2x40}
      - {series: 'moefed_sites_with_problem{job="moefed", instance="a", state="silent"}', values: 0x80}
      - {series: 'moefed_sites_with_problem{job="moefed", instance="b", state="silent"}', values: 5x80}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedSitesNotTraining, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedSitesNotTraining
        exp_alerts:
          - exp_labels: {job: moefed, state: failed, severity: warning}
            exp_annotations:
              summary: Sites have failed, await an approval, withhold their training or are silent.

  # The default study publishes throughout, which must not hide the other study's state.
  - interval: 15s
    input_series:
      - {series: 'moefed_acknowledged_submissions{job="moefed", instance="a"}', values: 3x80}
      - {series: 'moefed_version{job="moefed", instance="a"}', values: 0+1x80}
      - {series: 'moefed_acknowledged_submissions{job="moefed", instance="a", study="sepsis"}', values: 0x80}
      - {series: 'moefed_version{job="moefed", instance="a", study="sepsis"}', values: 4x80}
    alert_rule_test:
      - {eval_time: 10m, alertname: MoefedNoSubmissions, exp_alerts: []}
      - eval_time: 20m
        alertname: MoefedNoSubmissions
        exp_alerts:
          - exp_labels: {job: moefed, study: sepsis, severity: warning}
            exp_annotations:
              summary: No site has submitted and no version has been published for a long time.
