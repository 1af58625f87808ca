# Prometheus alert rules. docs/monitoring.md has a runbook for each, under the alert's name.
# Every expression aggregates away `instance`, so scraping several gateways raises one alert.
groups:
  - name: epochgraph
    rules:
      - alert: EpochgraphUnreachable
        expr: absent(epochgraph_node_up)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No gateway answers /metrics.

      - alert: EpochgraphStaleEpoch
        expr: max by (job, node) (epochgraph_closed_epoch_age_seconds) > 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The closed epoch on gateway {{ $labels.node }} is more than 2 s old.

      - alert: EpochgraphNoLeader
        expr: max by (job) (epochgraph_leader_reachable) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No gateway reaches a sequencer leader; nothing can be ingested.

      - alert: EpochgraphBlockingPartition
        expr: max by (job, partition) (epochgraph_partition_stalled) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Partition {{ $labels.partition }} blocks closing.

      - alert: EpochgraphReplicaLost
        expr: max by (job, replica) (epochgraph_replica_impaired) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Replicas on {{ $labels.replica }} are down, recovering or lagging.

      - alert: EpochgraphNodeDown
        expr: max by (job, node) (epochgraph_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} does not answer.

      # A stream counts as live if it advanced in at least half of the minutes of the hour before,
      # which a finished import did not. The alert ends by itself after about half an hour.
      - alert: EpochgraphStreamSilent
        expr: >
          min by (job, stream) (epochgraph_stream_idle_seconds) > 300
          and avg_over_time(
            (min by (job, stream) (epochgraph_stream_idle_seconds) < bool 60)[1h:1m] offset 5m
          ) > 0.5
          and count_over_time(
            min by (job, stream) (epochgraph_stream_idle_seconds)[1h:1m] offset 5m
          ) >= 55
        labels: {severity: warning}
        annotations:
          summary: Stream {{ $labels.stream }} has sent no event for 5 minutes.

      - alert: EpochgraphStreamLagging
        expr: min by (job, stream) (epochgraph_stream_lag_seconds) > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Events of stream {{ $labels.stream }} wait more than 2 s to be acknowledged.

      - alert: EpochgraphSourceHalted
        expr: max by (job, source, cause, partition, offset) (epochgraph_source_halt_info) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            Source {{ $labels.source }} is halted ({{ $labels.cause }}){{ if $labels.offset }} at offset
            {{ $labels.offset }} of partition {{ $labels.partition }}. Correct the schema or the source, or run
            `epochgraph source skip {{ $labels.source }} {{ $labels.partition }} {{ $labels.offset }}`{{ end }}.
            `epochgraph source show {{ $labels.source }}` has the details.

      - alert: EpochgraphQuarantinedMessages
        expr: max by (job, source) (delta(epochgraph_source_quarantined_messages[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Source {{ $labels.source }} has skipped invalid messages.

      - alert: EpochgraphIngestionThrottled
        expr: >
          max by (job) (epochgraph_sequencer_is_throttling) > 0
          or max by (job) (rate(epochgraph_ingest_errors_total{code="THROTTLED"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Producers are being throttled.

      - alert: EpochgraphQueriesFailing
        expr: >
          sum by (job) (rate(epochgraph_query_errors_total{
            code=~"THROTTLED|UNAVAILABLE|STALE_SNAPSHOT|DEADLINE_EXCEEDED|INTERNAL"}[2m]))
          / sum by (job) (rate(epochgraph_queries_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of queries fail for a cause on the server.

      - alert: EpochgraphTimeUnconfirmed
        expr: max by (job) (epochgraph_sequencer_is_time_unconfirmed) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Epoch time differs from the sequencers' clocks, and either may be wrong.

      - alert: EpochgraphCertificateExpiring
        expr: min by (job, node) (epochgraph_certificate_remaining_seconds) < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.node }} expires within 30 days, or has expired.

      - alert: EpochgraphDiskLow
        expr: min by (job, node) (epochgraph_disk_available_bytes / epochgraph_disk_size_bytes) < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 15% of the disk of {{ $labels.node }} is free.

      - alert: EpochgraphMemoryHigh
        expr: >
          min by (job, node) (
            (epochgraph_memory_available_bytes - epochgraph_memory_reserve_bytes)
            / epochgraph_memory_limit_bytes
          ) < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 10% of the memory of {{ $labels.node }} is left above its reserve.
