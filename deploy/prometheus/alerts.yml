# The runbook in docs/operations.md has an entry for each alert. One job is one cluster.
groups:
  - name: kvfence
    rules:
      - alert: KvfenceNodeDown
        expr: up{job=~"kvfence.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: KvfenceNodeFenced
        expr: kvfence_serving == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no lease."

      # A node that is down has no kvfence_serving series and counts as not serving.
      - alert: KvfenceClusterDegraded
        expr: |
          avg by (job) (max by (job, instance) (kvfence_serving) or max by (job, instance) (0 * up{job=~"kvfence.*"}))
            < 0.75
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the nodes serve."

      - alert: KvfenceRingDisagreement
        expr: max by (job) (kvfence_ring_revision) != min by (job) (kvfence_ring_revision and kvfence_serving == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Serving nodes have different rings.

      - alert: KvfenceEpochChurn
        expr: increase(kvfence_epochs_total[30m]) + resets(kvfence_uptime_seconds[30m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} loses its blocks repeatedly."

      - alert: KvfenceHitRateDropped
        expr: |
          sum by (job) (rate(kvfence_get_blocks_total{result="hit"}[10m]))
            / (sum by (job) (rate(kvfence_get_blocks_total[10m])) > 10)
          < 0.75 * sum by (job) (rate(kvfence_get_blocks_total{result="hit"}[1h] offset 1h))
            / sum by (job) (rate(kvfence_get_blocks_total[1h] offset 1h))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The block hit rate fell to {{ $value | humanizePercentage }}."

      - alert: KvfenceWritesRefused
        expr: |
          sum by (job) (rate(kvfence_put_blocks_total{result="refused"}[5m]))
            / sum by (job) (rate(kvfence_put_blocks_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the puts are refused."

      - alert: KvfenceNodeOverloaded
        expr: avg_over_time((kvfence_overloaded_threads > bool 0)[10m:30s]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds writes most of the time."

      - alert: KvfenceChecksumMismatch
        expr: increase(kvfence_refused_puts_total{reason="checksum_mismatch"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused a block whose bytes did not match its checksum."

      - alert: KvfenceHandshakesRefused
        expr: |
          sum by (job, reason) (
            rate(kvfence_connection_errors_total{reason=~"bad_credential|cluster_mismatch|version_mismatch|tls|connection_limit"}[5m])
          ) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Connections fail with {{ $labels.reason }}."
