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

      - alert: KvfenceStoreUnreachable
        expr: avg by (job) (kvfence_membership_store_unreachable) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Most nodes cannot use the membership store.

      # A compaction is due at least once in 1,024 heartbeats, or in 128 for each member if that is more.
      - alert: KvfenceCompactionFailing
        expr: |
          clamp_min(128 * max by (job) (kvfence_ring_members), 1024)
            * sum by (job) (increase(kvfence_membership_compaction_failures_total[1h]))
            / sum by (job) (increase(kvfence_membership_heartbeats_total[1h])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Nodes cannot compact etcd's history, which grows until etcd refuses heartbeats.

      - alert: KvfenceSecondRing
        expr: max by (job) (kvfence_membership_foreign_rings) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Nodes with different secrets or membership stores have formed separate rings.

      - alert: KvfenceSecretConflict
        expr: kvfence_membership_secret_conflict == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a secret of another ring, and does not accept it."

      - alert: KvfenceMembersLost
        expr: max by (job) (kvfence_ring_lost_members) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} silent members may still serve, and delay every purge."

      # An ordinary purge is pending for about 9 s.
      - alert: KvfencePurgeWaiting
        expr: max by (job) (kvfence_pending_purges > 0 and kvfence_purge_wait_seconds > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} purges wait for nodes that may still serve."

      - alert: KvfenceNodeUnreachableForPeers
        expr: max_over_time(kvfence_membership_address_unreachable[5m]) == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be reached at its advertised address."

      # Nodes are scraped at different times, so their samples differ for as long as the ring keeps changing.
      - alert: KvfenceRingDisagreement
        expr: min by (job) (kvfence_ring_revision and kvfence_serving == 1) < max by (job) (kvfence_ring_revision offset 2m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Serving nodes have different rings.

      # A restart adds an epoch that increase() misses, unless the counter was seen to fall.
      - alert: KvfenceEpochChurn
        expr: |
          increase(kvfence_epochs_total[30m]) + resets(kvfence_uptime_seconds[30m]) - resets(kvfence_epochs_total[30m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} loses its blocks repeatedly."

      # A restore usually repeats the blocks that a lookup found, so those count once.
      - record: kvfence:prefix_requested_blocks:rate5m
        expr: |
          sum by (job, tenant, model_version) (rate(kvfence_prefix_requested_blocks_total[5m]))
            - min by (job, tenant, model_version) (sum by (job, tenant, model_version, purpose) (
                rate(kvfence_prefix_hit_blocks_total{purpose="lookup"}[5m])
                or rate(kvfence_prefix_requested_blocks_total{purpose="restore"}[5m])))

      - record: kvfence:prefix_missed_blocks:rate5m
        expr: |
          sum by (job, tenant, model_version) (
            rate(kvfence_prefix_requested_blocks_total[5m]) - rate(kvfence_prefix_hit_blocks_total[5m]))

      - record: kvfence:prefix_hit_rate:rate5m
        expr: |
          1 - sum by (job, tenant) (kvfence:prefix_missed_blocks:rate5m)
            / (sum by (job, tenant) (kvfence:prefix_requested_blocks:rate5m) > 10)

      - alert: KvfenceHitRateDropped
        expr: kvfence:prefix_hit_rate:rate5m < 0.75 * avg_over_time(kvfence:prefix_hit_rate:rate5m[1h] offset 1h)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The prefix hit rate of {{ $labels.tenant }} fell to {{ $value | humanizePercentage }}."

      - record: kvfence:client_blocks:rate5m
        expr: |
          sum by (job, instance) (rate(kvfence_probe_blocks_total[5m]))
            + sum by (job, instance) (rate(kvfence_lookup_blocks_total[5m]))
            + sum by (job, instance) (rate(kvfence_get_blocks_total[5m]))
            + sum by (job, instance) (rate(kvfence_put_blocks_total[5m]))

      # The node's peers reach it, so it stays in the ring, while clients fail over to the other nodes.
      - alert: KvfenceNodeUnreachableForClients
        expr: |
          kvfence:client_blocks:rate5m < on (job) group_left 0.02 * (avg by (job) (kvfence:client_blocks:rate5m) > 1)
            and on (job, instance) kvfence_serving == 1
            unless on (job, instance) kvfence_draining == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is in the ring, but clients use only the other nodes."

      - record: kvfence:cluster_client_blocks:rate5m
        expr: sum by (job) (kvfence:client_blocks:rate5m)

      # The nodes are healthy and no hit rate exists, so no other rule on their metrics fires.
      - alert: KvfenceClusterUnused
        expr: kvfence:cluster_client_blocks:rate5m < 0.02 * (avg_over_time(kvfence:cluster_client_blocks:rate5m[1d]) > 1)
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Clients have stopped using {{ $labels.job }}."

      - alert: KvfenceMovesFailing
        expr: rate(kvfence_move_failures_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot move blocks to or from another node."

      - alert: KvfenceGetsRefused
        expr: |
          sum by (job, instance) (rate(kvfence_get_blocks_total{result="refused"}[5m]))
            / sum by (job, instance) (rate(kvfence_get_blocks_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot send {{ $value | humanizePercentage }} of its blocks in time."

      - alert: KvfenceNodeBacklogged
        expr: avg_over_time(kvfence_backlog_seconds[10m]) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a standing backlog."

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

      - alert: KvfenceHugePagesDisabled
        expr: kvfence_huge_pages_enabled == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no transparent huge pages."

      - alert: KvfenceZeroCopyLost
        expr: rate(kvfence_zero_copy_fallback_bytes_total[5m]) / rate(kvfence_sent_bytes_total[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} copies payload that it should send by reference."

      - alert: KvfenceChecksumMismatch
        expr: increase(kvfence_refused_puts_total{reason="checksum_mismatch"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused a block whose bytes did not match its checksum."

      - alert: KvfenceFileUnusable
        expr: kvfence_unusable_files > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ignores a changed secret, TLS or configuration file."

      # A token that is renewed automatically stays above a tenth of its lifetime, however short that is.
      - alert: KvfenceTokenExpiring
        expr: |
          min by (job, token_id) (kvfence_token_remaining_seconds)
            < clamp_max(min by (job, token_id) (kvfence_token_lifetime_seconds) / 10, 7 * 86400)
        labels: {severity: warning}
        annotations:
          summary: "Token {{ $labels.token_id }} is in use and expires soon."

      - alert: KvfenceRevocationsDiffer
        expr: max by (job) (kvfence_revoked_tokens_hash) != min by (job) (kvfence_revoked_tokens_hash)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Some nodes accept a token that others have revoked.

      - alert: KvfenceHandshakesRefused
        expr: |
          sum by (job, reason) (
            rate(kvfence_connection_errors_total{reason=~"bad_credential|cluster_mismatch|version_mismatch|tls|connection_limit|token_.*"}[5m])
          ) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Connections fail with {{ $labels.reason }}."

  - name: kvfence-disks
    rules:
      # A failed drive is tried again after 30 s, so it is not unhealthy in every scrape.
      - alert: KvfenceDriveOutOfUse
        expr: min_over_time(kvfence_disk_drive_healthy[5m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Drive {{ $labels.drive }} of {{ $labels.instance }} fails or stalls."

      - alert: KvfenceDiskBehind
        expr: rate(kvfence_disk_dropped_blocks_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Blocks leave the memory of {{ $labels.instance }} before its drives have written them."

      - alert: KvfenceDiskWriteLimitReached
        expr: max by (job, instance) (max_over_time(kvfence_tenant_disk_restriction[5m])) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} leaves blocks off its drives, to stay within its write limit."

  # These rules need the engines' own /metrics; see prometheus.yml.
  - name: kvfence-engines
    rules:
      - alert: KvfenceAdapterDisabled
        expr: max by (job, instance, adapter, reason) (kvfence_adapter_disabled) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.adapter }} adapter of {{ $labels.instance }} has turned itself off: {{ $labels.reason }}."

      # It lasts until the engine restarts, because that engine's own cache can hold the wrong state.
      - alert: KvfenceAuditFailed
        expr: sum by (job, tenant, model_version) (kvfence_adapter_audits_total{result="failed"}) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            An engine loaded wrong state. Stop its writer, and run:
            kvfence purge --tenant {{ $labels.tenant | reReplaceAll "'" `'"'"'` | printf "'%s'" }}
            --model-version {{ $labels.model_version | reReplaceAll "'" `'"'"'` | printf "'%s'" }}

      # A client that never reached the cluster is invisible to the nodes.
      - alert: KvfenceClientFailing
        expr: |
          sum by (job, instance) (rate(kvfence_client_blocks_total{status=~"timeout|unavailable|fenced|corrupt|denied|aborted|unknown"}[5m]))
            / sum by (job, instance) (rate(kvfence_client_blocks_total{status!="skipped"}[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the cache operations of {{ $labels.instance }} fail."
