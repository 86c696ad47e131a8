# promtool test rules deploy/prometheus/alerts_test.yml
# These check times and texts. crates/kvfence/tests/cli/alerts.rs checks each alert against its real fault.
# Each test has a time or a series for which the alert fires, and one for which it does not.
rule_files:
  - alerts.yml

tests:
  - name: KvfenceNodeDown
    interval: 1m
    input_series:
      - {series: 'up{job="kvfence", instance="a"}', values: 0x10}
      - {series: 'up{job="kvfence", instance="b"}', values: 1x10}
      - {series: 'up{job="other", instance="c"}', values: 0x10}
    alert_rule_test:
      - {alertname: KvfenceNodeDown, eval_time: 4m, exp_alerts: []}
      - alertname: KvfenceNodeDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, instance: a}
            exp_annotations: {summary: a does not answer scrapes.}

  - name: KvfenceNodeFenced
    interval: 1m
    input_series:
      - {series: 'kvfence_serving{job="kvfence", instance="a"}', values: 1 0 1 0x5}
    alert_rule_test:
      - {alertname: KvfenceNodeFenced, eval_time: 2m, exp_alerts: []}
      - alertname: KvfenceNodeFenced
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, instance: a}
            exp_annotations: {summary: a has no lease.}

  - name: KvfenceClusterDegraded
    interval: 1m
    input_series:
      - {series: 'up{job="kvfence", instance="a"}', values: 0x10}
      - {series: 'up{job="kvfence", instance="b"}', values: 1x10}
      - {series: 'up{job="kvfence", instance="c"}', values: 1x10}
      - {series: 'up{job="kvfence", instance="d"}', values: 1x10}
      - {series: 'kvfence_serving{job="kvfence", instance="b"}', values: 1x4 0x5}
      - {series: 'kvfence_serving{job="kvfence", instance="c"}', values: 1x10}
      - {series: 'kvfence_serving{job="kvfence", instance="d"}', values: 1x10}
    alert_rule_test:
      - {alertname: KvfenceClusterDegraded, eval_time: 4m, exp_alerts: []}
      - alertname: KvfenceClusterDegraded
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, job: kvfence}
            exp_annotations: {summary: Only 50% of the nodes serve.}

  - name: KvfenceRingDisagreement
    interval: 1m
    input_series:
      - {series: 'kvfence_ring_revision{job="kvfence", instance="a"}', values: 7x20}
      - {series: 'kvfence_ring_revision{job="kvfence", instance="b"}', values: 9x20}
      - {series: 'kvfence_serving{job="kvfence", instance="a"}', values: 0x9 1x10}
      - {series: 'kvfence_serving{job="kvfence", instance="b"}', values: 1x20}
    alert_rule_test:
      - {alertname: KvfenceRingDisagreement, eval_time: 9m, exp_alerts: []}
      - alertname: KvfenceRingDisagreement
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence}
            exp_annotations: {summary: Serving nodes have different rings.}

  - name: KvfenceRingDisagreement in a rolling restart
    interval: 15s
    input_series:
      # The samples of b are one scrape interval older. c stops following the ring after 10 minutes.
      - {series: 'kvfence_ring_revision{job="kvfence", instance="a"}', values: 10+3x80}
      - {series: 'kvfence_ring_revision{job="kvfence", instance="b"}', values: 7+3x80}
      - {series: 'kvfence_ring_revision{job="kvfence", instance="c"}', values: 10+3x40 130x39}
      - {series: 'kvfence_serving{job="kvfence", instance="a"}', values: 1x80}
      - {series: 'kvfence_serving{job="kvfence", instance="b"}', values: 1x80}
      - {series: 'kvfence_serving{job="kvfence", instance="c"}', values: 1x80}
    alert_rule_test:
      - {alertname: KvfenceRingDisagreement, eval_time: 10m, exp_alerts: []}
      - alertname: KvfenceRingDisagreement
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence}
            exp_annotations: {summary: Serving nodes have different rings.}

  - name: KvfenceEpochChurn
    interval: 1m
    input_series:
      - {series: 'kvfence_epochs_total{job="kvfence", instance="a"}', values: 1x9 2x10}
      - {series: 'kvfence_uptime_seconds{job="kvfence", instance="a"}', values: 0+60x12 0+60x2 0+60x4}
    alert_rule_test:
      - {alertname: KvfenceEpochChurn, eval_time: 14m, exp_alerts: []}
      - alertname: KvfenceEpochChurn
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, instance: a}
            exp_annotations: {summary: a loses its blocks repeatedly.}

  - name: One restart of a new node is no churn
    interval: 1m
    input_series:
      - {series: 'kvfence_epochs_total{job="kvfence", instance="a"}', values: 0 1x8 0 1x9}
      - {series: 'kvfence_uptime_seconds{job="kvfence", instance="a"}', values: 0+60x9 0+60x10}
    alert_rule_test:
      - {alertname: KvfenceEpochChurn, eval_time: 19m, exp_alerts: []}

  - name: KvfenceHitRateDropped
    interval: 1m
    input_series:
      # The hit rate of the lookups falls from 90% to 50%. Every restore of the blocks found succeeds.
      - {series: 'kvfence_prefix_requested_blocks_total{job="kvfence", tenant="acme", purpose="lookup"}', values: 0+1000x160}
      - {series: 'kvfence_prefix_hit_blocks_total{job="kvfence", tenant="acme", purpose="lookup"}', values: 0+900x120 108500+500x40}
      - {series: 'kvfence_prefix_requested_blocks_total{job="kvfence", tenant="acme", purpose="restore"}', values: 0+900x120 108500+500x40}
      - {series: 'kvfence_prefix_hit_blocks_total{job="kvfence", tenant="acme", purpose="restore"}', values: 0+900x120 108500+500x40}
    alert_rule_test:
      - {alertname: KvfenceHitRateDropped, eval_time: 120m, exp_alerts: []}
      - alertname: KvfenceHitRateDropped
        eval_time: 150m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, tenant: acme}
            exp_annotations: {summary: The prefix hit rate of acme fell to 50%.}

  - name: KvfenceWritesRefused
    interval: 1m
    input_series:
      - {series: 'kvfence_put_blocks_total{job="kvfence", instance="a", result="committed"}', values: 0+900x40}
      - {series: 'kvfence_put_blocks_total{job="kvfence", instance="a", result="refused"}', values: 0+1x20 120+100x20}
    alert_rule_test:
      - {alertname: KvfenceWritesRefused, eval_time: 20m, exp_alerts: []}
      - alertname: KvfenceWritesRefused
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence}
            exp_annotations: {summary: 10% of the puts are refused.}

  - name: KvfenceNodeOverloaded
    interval: 1m
    input_series:
      - {series: 'kvfence_overloaded_threads{job="kvfence", instance="a"}', values: 0x10 8 8 0x8 1x20}
    alert_rule_test:
      - {alertname: KvfenceNodeOverloaded, eval_time: 20m, exp_alerts: []}
      - alertname: KvfenceNodeOverloaded
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, instance: a}
            exp_annotations: {summary: a sheds writes most of the time.}

  - name: KvfenceChecksumMismatch
    interval: 1m
    input_series:
      - {series: 'kvfence_refused_puts_total{job="kvfence", instance="a", reason="checksum_mismatch"}', values: 0x5 1x5}
      - {series: 'kvfence_refused_puts_total{job="kvfence", instance="a", reason="overloaded"}', values: 0+5x10}
    alert_rule_test:
      - {alertname: KvfenceChecksumMismatch, eval_time: 5m, exp_alerts: []}
      - alertname: KvfenceChecksumMismatch
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, instance: a, reason: checksum_mismatch}
            exp_annotations: {summary: a refused a block whose bytes did not match its checksum.}

  - name: KvfenceHandshakesRefused
    interval: 1m
    input_series:
      - {series: 'kvfence_connection_errors_total{job="kvfence", instance="a", reason="bad_credential"}', values: 0+60x20}
      - {series: 'kvfence_connection_errors_total{job="kvfence", instance="a", reason="io"}', values: 0+60x20}
    alert_rule_test:
      - {alertname: KvfenceHandshakesRefused, eval_time: 5m, exp_alerts: []}
      - alertname: KvfenceHandshakesRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, reason: bad_credential}
            exp_annotations: {summary: Connections fail with bad_credential.}

  - name: KvfenceTokenExpiring
    interval: 1m
    input_series:
      - {series: 'kvfence_token_remaining_seconds{job="kvfence", instance="a", token_id="hour"}', values: 900-60x14}
      - {series: 'kvfence_token_lifetime_seconds{job="kvfence", instance="a", token_id="hour"}', values: 3600x14}
      - {series: 'kvfence_token_remaining_seconds{job="kvfence", instance="a", token_id="year"}', values: 864000-60x14}
      - {series: 'kvfence_token_lifetime_seconds{job="kvfence", instance="a", token_id="year"}', values: 31536000x14}
    alert_rule_test:
      - {alertname: KvfenceTokenExpiring, eval_time: 8m, exp_alerts: []}
      - alertname: KvfenceTokenExpiring
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, token_id: hour}
            exp_annotations: {summary: Token hour is in use and expires soon.}

  - name: KvfenceCompactionFailing
    interval: 1m
    input_series:
      - {series: 'kvfence_membership_heartbeats_total{job="kvfence", instance="a"}', values: 0+1024x130}
      - {series: 'kvfence_ring_members{job="kvfence", instance="a"}', values: 4x130}
      - {series: 'kvfence_membership_compaction_failures_total{job="kvfence", instance="a"}', values: 0x30 3x38 4+1x60}
    alert_rule_test:
      - {alertname: KvfenceCompactionFailing, eval_time: 60m, exp_alerts: []}
      - alertname: KvfenceCompactionFailing
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence}
            exp_annotations: {summary: "Nodes cannot compact etcd's history, which grows until etcd refuses heartbeats."}

  - name: KvfenceSecondRing
    interval: 1m
    input_series:
      - {series: 'kvfence_membership_foreign_rings{job="kvfence", instance="a"}', values: 0x4 1x5}
    alert_rule_test:
      - {alertname: KvfenceSecondRing, eval_time: 4m, exp_alerts: []}
      - alertname: KvfenceSecondRing
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, job: kvfence}
            exp_annotations: {summary: "Nodes with different secrets or membership stores have formed separate rings."}

  - name: KvfenceSecretConflict
    interval: 1m
    input_series:
      - {series: 'kvfence_membership_secret_conflict{job="kvfence", instance="a"}', values: 0x4 1x5}
    alert_rule_test:
      - {alertname: KvfenceSecretConflict, eval_time: 4m, exp_alerts: []}
      - alertname: KvfenceSecretConflict
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, job: kvfence, instance: a}
            exp_annotations: {summary: "a has a secret of another ring, and does not accept it."}

  - name: KvfenceMembersLost
    interval: 1m
    input_series:
      - {series: 'kvfence_ring_lost_members{job="kvfence", instance="a"}', values: 0x4 2x5}
    alert_rule_test:
      - {alertname: KvfenceMembersLost, eval_time: 4m, exp_alerts: []}
      - alertname: KvfenceMembersLost
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence}
            exp_annotations: {summary: "2 silent members may still serve, and delay every purge."}

  - name: KvfencePurgeWaiting
    interval: 1m
    input_series:
      - {series: 'kvfence_pending_purges{job="kvfence", instance="a"}', values: 3x10}
      - {series: 'kvfence_purge_wait_seconds{job="kvfence", instance="a"}', values: 0x4 290-60x4}
    alert_rule_test:
      - {alertname: KvfencePurgeWaiting, eval_time: 4m, exp_alerts: []}
      - alertname: KvfencePurgeWaiting
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence}
            exp_annotations: {summary: "3 purges wait for nodes that may still serve."}

  - name: KvfenceClusterUnused
    interval: 1m
    input_series:
      # The traffic of one cluster stops, that of another falls to a tenth, and a third never had any.
      - {series: 'kvfence:client_blocks:rate5m{job="kvfence", instance="a"}', values: 30000x120 0x720}
      - {series: 'kvfence:client_blocks:rate5m{job="kvfence-night", instance="b"}', values: 30000x120 3000x720}
      - {series: 'kvfence:client_blocks:rate5m{job="kvfence-new", instance="c"}', values: 0x840}
    alert_rule_test:
      - {alertname: KvfenceClusterUnused, eval_time: 129m, exp_alerts: []}
      - alertname: KvfenceClusterUnused
        eval_time: 135m
        exp_alerts: &unused
          - exp_labels: {severity: critical, job: kvfence}
            exp_annotations: {summary: Clients have stopped using kvfence.}
      - {alertname: KvfenceClusterUnused, eval_time: 840m, exp_alerts: *unused}

  - name: KvfenceAdapterDisabled
    interval: 1m
    input_series:
      - series: 'kvfence_adapter_disabled{job="engines", instance="a", adapter="vllm", reason="untested_release", engine="0"}'
        values: 1x5
      - series: 'kvfence_adapter_disabled{job="engines", instance="a", adapter="vllm", reason="untested_release", engine="1"}'
        values: 1x5
      - series: 'kvfence_adapter_disabled{job="engines", instance="b", adapter="vllm", reason="weights_changed", engine="0"}'
        values: 0x5
    alert_rule_test:
      - {alertname: KvfenceAdapterDisabled, eval_time: 0m, exp_alerts: []}
      - alertname: KvfenceAdapterDisabled
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, job: engines, instance: a, adapter: vllm, reason: untested_release}
            exp_annotations: {summary: "The vllm adapter of a has turned itself off: untested_release."}

  - name: KvfenceClientFailing
    interval: 1m
    input_series:
      - {series: 'kvfence_client_blocks_total{job="engines", instance="a", status="denied"}', values: 0+90x20}
      - {series: 'kvfence_client_blocks_total{job="engines", instance="a", status="hit"}', values: 0+10x20}
      - {series: 'kvfence_client_blocks_total{job="engines", instance="a", status="skipped"}', values: 0+900x20}
      - {series: 'kvfence_client_blocks_total{job="engines", instance="b", status="miss"}', values: 0+90x20}
      - {series: 'kvfence_client_blocks_total{job="engines", instance="b", status="timeout"}', values: 0+10x20}
    alert_rule_test:
      - {alertname: KvfenceClientFailing, eval_time: 9m, exp_alerts: []}
      - alertname: KvfenceClientFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: engines, instance: a}
            exp_annotations: {summary: 90% of the cache operations of a fail.}

  - name: KvfenceMovesFailing
    interval: 1m
    input_series:
      # A peer of b crashes once during a move.
      - {series: 'kvfence_move_failures_total{job="kvfence", instance="a"}', values: 0+10x20}
      - {series: 'kvfence_move_failures_total{job="kvfence", instance="b"}', values: 0 0 6x18}
    alert_rule_test:
      - {alertname: KvfenceMovesFailing, eval_time: 14m, exp_alerts: []}
      - alertname: KvfenceMovesFailing
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, instance: a}
            exp_annotations: {summary: a cannot move blocks to or from another node.}

  - name: A draining node needs no clients
    interval: 1m
    input_series:
      - {series: 'kvfence:client_blocks:rate5m{job="kvfence", instance="a"}', values: 0x20}
      - {series: 'kvfence:client_blocks:rate5m{job="kvfence", instance="b"}', values: 1000x20}
      - {series: 'kvfence_serving{job="kvfence", instance="a"}', values: 1x20}
      - {series: 'kvfence_draining{job="kvfence", instance="a"}', values: 1x10 0x10}
    alert_rule_test:
      - {alertname: KvfenceNodeUnreachableForClients, eval_time: 10m, exp_alerts: []}
      - alertname: KvfenceNodeUnreachableForClients
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, job: kvfence, instance: a}
            exp_annotations: {summary: "a is in the ring, but clients use only the other nodes."}

  - name: KvfenceAuditFailed
    interval: 1m
    input_series:
      # The series begins with the first failure, and ends with a restart of the engine.
      - {series: 'kvfence_adapter_audits_total{job="engines", instance="a", tenant="acme", model_version="it''s v1", result="failed"}', values: _x5 1x60 stale}
      - {series: 'kvfence_adapter_audits_total{job="engines", instance="a", tenant="acme", model_version="v2", result="passed"}', values: 0+9x70}
      - {series: 'kvfence_adapter_audits_total{job="engines", instance="a", tenant="acme", model_version="v2", result="skipped"}', values: 0+9x70}
    alert_rule_test:
      - {alertname: KvfenceAuditFailed, eval_time: 4m, exp_alerts: []}
      - alertname: KvfenceAuditFailed
        eval_time: 5m
        exp_alerts: &audit_alerts
          - exp_labels: {severity: critical, job: engines, tenant: acme, model_version: it's v1}
            exp_annotations:
              summary: >-
                An engine loaded wrong state. Stop its writer, and run:
                kvfence purge --tenant 'acme' --model-version 'it'"'"'s v1'
      - {alertname: KvfenceAuditFailed, eval_time: 60m, exp_alerts: *audit_alerts}
      - {alertname: KvfenceAuditFailed, eval_time: 68m, exp_alerts: []}

  - name: Disk alerts
    interval: 1m
    input_series:
      # Each condition lasts on a, and is brief on b.
      - {series: 'kvfence_disk_drive_healthy{job="kvfence", instance="a", drive="0"}', values: 1x30}
      - {series: 'kvfence_disk_drive_healthy{job="kvfence", instance="a", drive="1"}', values: 0x3 1 0x3 1 0x3 1 0x15}
      - {series: 'kvfence_disk_drive_healthy{job="kvfence", instance="b", drive="0"}', values: 1x8 0 1x20}
      - {series: 'kvfence_disk_dropped_blocks_total{job="kvfence", instance="a"}', values: 0+10x30}
      - {series: 'kvfence_disk_dropped_blocks_total{job="kvfence", instance="b"}', values: 0x14 9000x15}
      - {series: 'kvfence_tenant_disk_restriction{job="kvfence", instance="a", tenant="acme"}', values: 1x9 0 2x20}
      - {series: 'kvfence_tenant_disk_restriction{job="kvfence", instance="b", tenant="acme"}', values: 0x14 1x9 0x5}
    alert_rule_test:
      - {alertname: KvfenceDriveOutOfUse, eval_time: 9m, exp_alerts: []}
      - alertname: KvfenceDriveOutOfUse
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, instance: a, drive: "1"}
            exp_annotations: {summary: Drive 1 of a fails or stalls.}
      - alertname: KvfenceDiskBehind
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, instance: a}
            exp_annotations: {summary: Blocks leave the memory of a before its drives have written them.}
      - alertname: KvfenceDiskWriteLimitReached
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning, job: kvfence, instance: a}
            exp_annotations: {summary: "a leaves blocks off its drives, to stay within its write limit."}
