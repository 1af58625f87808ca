# Run with `promtool test rules`. Each test lists the alerts that fire before and after a fault.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a stalled partition
    interval: 1m
    input_series:
      - {series: 'epochgraph_node_up{node="n4"}', values: 1x20}
      - {series: 'epochgraph_node_up{node="n6"}', values: 1x9 0x10}
      - {series: 'epochgraph_closed_epoch_age_seconds{node="n4",instance="a"}', values: 0.03x9 30+60x10}
      - {series: 'epochgraph_closed_epoch_age_seconds{node="n4",instance="b"}', values: 0.03x9 30+60x10}
      - {series: 'epochgraph_partition_stalled{node="n4",partition="2"}', values: _x10 1x10}
      - {series: 'epochgraph_replica_impaired{node="n4",replica="n6",partition="2"}', values: _x10 1x10}
      - {series: 'epochgraph_stream_lag_seconds{node="n4",stream="payments"}', values: 0.01x9 30+60x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="EpochgraphStaleEpoch",node="n4"}', value: 1}
          - {labels: '{alertname="EpochgraphBlockingPartition",partition="2"}', value: 1}
          - {labels: '{alertname="EpochgraphReplicaLost",replica="n6"}', value: 1}
          - {labels: '{alertname="EpochgraphNodeDown",node="n6"}', value: 1}
          - {labels: '{alertname="EpochgraphStreamLagging",stream="payments"}', value: 1}

  - name: one gateway is cut off, then all are, then none answers
    interval: 1m
    input_series:
      - {series: 'epochgraph_node_up{node="n4"}', values: 1x9 stale}
      - {series: 'epochgraph_leader_reachable{node="n4"}', values: 0x9 stale}
      - {series: 'epochgraph_leader_reachable{node="n5"}', values: 1x4 0x4 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="EpochgraphNoLeader"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="EpochgraphUnreachable"}', value: 1}]

  - name: a live stream falls silent, and a finished import does not count
    interval: 1m
    input_series:
      - {series: 'epochgraph_node_up{node="n4"}', values: 1x100}
      - {series: 'epochgraph_stream_idle_seconds{node="n4",stream="payments"}', values: 0x79 0+60x20}
      - {series: 'epochgraph_stream_idle_seconds{node="n4",stream="import"}', values: _x65 0x14 0+60x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 83m, exp_samples: []}
      - expr: count by (alertname, stream) (ALERTS{alertstate="firing"})
        eval_time: 87m
        exp_samples: [{labels: '{alertname="EpochgraphStreamSilent",stream="payments"}', value: 1}]

  - name: a halted source
    interval: 1m
    input_series:
      - {series: 'epochgraph_node_up{node="n4"}', values: 1x20}
      - series: epochgraph_source_halt_info{node="n4",source="auth",cause="tombstone",partition="2",offset="12345678"}
        values: _x10 1x10
    promql_expr_test:
      - {expr: 'ALERTS{alertname="EpochgraphSourceHalted"}', eval_time: 9m, exp_samples: []}
    alert_rule_test:
      - alertname: EpochgraphSourceHalted
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, source: auth, cause: tombstone, partition: "2", offset: "12345678"}
            exp_annotations:
              summary: >-
                Source auth is halted (tombstone) at offset 12345678 of partition 2. Correct the schema or the source, or run
                `epochgraph source skip auth 2 12345678`. `epochgraph source show auth` has the details.

  - name: overload and exhausted resources; a client's own errors do not count
    interval: 1m
    input_series:
      - {series: 'epochgraph_node_up{node="n4"}', values: 1x20}
      - {series: 'epochgraph_sequencer_is_throttling{node="n1"}', values: 0x9 1x10}
      - {series: 'epochgraph_queries_total{node="n4"}', values: 0+1000x20}
      - {series: 'epochgraph_query_errors_total{node="n4",code="INVALID_QUERY"}', values: 0+500x20}
      - {series: 'epochgraph_query_errors_total{node="n4",code="THROTTLED"}', values: 0x9 50+50x10}
      - {series: 'epochgraph_source_quarantined_messages{node="n4",source="kafka"}', values: 3x9 4x10}
      - {series: 'epochgraph_sequencer_is_time_unconfirmed{node="n1"}', values: 0x9 1x10}
      - {series: 'epochgraph_certificate_remaining_seconds{node="n4"}', values: 2592600-60x20}
      - {series: 'epochgraph_disk_size_bytes{node="n6"}', values: 100x20}
      - {series: 'epochgraph_disk_available_bytes{node="n6"}', values: 20x9 10x10}
      - {series: 'epochgraph_memory_limit_bytes{node="n6"}', values: 100x20}
      - {series: 'epochgraph_memory_reserve_bytes{node="n6"}', values: 10x20}
      - {series: 'epochgraph_memory_available_bytes{node="n6"}', values: 25x9 15x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="EpochgraphIngestionThrottled"}', value: 1}
          - {labels: '{alertname="EpochgraphQueriesFailing"}', value: 1}
          - {labels: '{alertname="EpochgraphQuarantinedMessages",source="kafka"}', value: 1}
          - {labels: '{alertname="EpochgraphTimeUnconfirmed"}', value: 1}
          - {labels: '{alertname="EpochgraphCertificateExpiring",node="n4"}', value: 1}
          - {labels: '{alertname="EpochgraphDiskLow",node="n6"}', value: 1}
          - {labels: '{alertname="EpochgraphMemoryHigh",node="n6"}', value: 1}
