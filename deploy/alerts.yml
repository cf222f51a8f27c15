# Example alert rules. docs/runbooks.md has a section for each. An alert of a named study has the label `study`.
groups:
  - name: moefed
    rules:
      - alert: MoefedNoQuorum
        expr: max by (job) (moefed_ledger_has_quorum) == 0 or max by (job) (up{job="moefed"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node reaches a ledger quorum, so nothing is acknowledged or published.

      - alert: MoefedStripesWithoutMajority
        # A node that is cut off from the quorum counts the others as down, so its value is ignored.
        expr: >-
          max by (job, study) (moefed_stripes_without_majority
            unless on (job, instance) (moefed_ledger_has_quorum == 0 and on (job) moefed_ledger_has_quorum == 1)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some stripes have most of their replicas down or unable to write, so submissions that need them wait.

      - alert: MoefedRoundLate
        expr: max by (job, study) (moefed_round_unpublished_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: A closed round has been unpublished for over a minute.

      - alert: MoefedChunksLost
        expr: max by (job, study) (moefed_lost_chunks) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A round needs chunks that no reachable replica holds.

      - alert: MoefedHashMismatch
        expr: increase(moefed_hash_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: A node computed weights that differed from another replica's.

      - alert: MoefedLedgerDiverged
        expr: max by (job) (moefed_diverged_nodes) > 0
        labels: {severity: critical}
        annotations:
          summary: A node's ledger differs from the others' after the same entries.

      - alert: MoefedNodeDown
        expr: up{job="moefed"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node does not answer.

      - alert: MoefedNodeNotReady
        expr: moefed_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A node has been catching up or repairing for 15 minutes.

      - alert: MoefedDiskLow
        expr: moefed_disk_unreserved_bytes < 0.25 * moefed_store_bytes
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node has little disk space for new submissions.

      - alert: MoefedLedgerDiskFull
        expr: moefed_ledger_disk_full > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node cannot write its ledger or its archive.

      - alert: MoefedArchiveRecordsLost
        expr: moefed_archive_lost_records > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: No reachable node has an intact copy of an archive record.

      - alert: MoefedCorruptData
        expr: increase(moefed_corrupt_blobs_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Stored data on a node failed its checksum.

      - alert: MoefedCertificateExpiring
        expr: min by (job, instance) (moefed_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate of a node expires within 30 days.

      - alert: MoefedNoSubmissions
        expr: >
          max by (job, study) (moefed_acknowledged_submissions) == 0
          and max by (job, study) (changes(moefed_version[1h])) == 0
          unless min by (job, study) (min_over_time(moefed_submissions_expected[15m])) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: No site has submitted and no version has been published for a long time.

      - alert: MoefedOverloaded
        expr: >
          sum by (job, instance) (rate(moefed_http_responses_total{status="429"}[5m])) > 1
          or max by (job, study) (moefed_additional_nodes) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The cluster has been limiting or refusing uploads for 10 minutes.

      - alert: MoefedOutlierRefused
        expr: max by (job, study, site) (moefed_outlier_refused) > 0
        labels: {severity: warning}
        annotations:
          summary: A site's submission was refused, because its counts or deltas are far larger than the other sites'.

      - alert: MoefedOutlierMerged
        expr: max by (job, study, site) (moefed_outlier_merged) > 0
        labels: {severity: warning}
        annotations:
          summary: A published version contains a submission that is far larger than the other sites'.

      - alert: MoefedSitesNotTraining
        expr: min by (job, study, state) (moefed_sites_with_problem) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Sites have failed, await an approval, withhold their training or are silent.
