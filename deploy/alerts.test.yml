# Run with: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy replica raises no alert
    interval: 15s
    input_series:
      - { series: 'up{job="kestrel"}', values: 1x200 }
      - { series: 'kestrel_state{state="active"}', values: 1x20 0 1x180 }
      - { series: 'kestrel_sequence{stage="final"}', values: 0+9x200 }
      - { series: 'kestrel_sequence{stage="checkpoint"}', values: 9+9x200 }
      - { series: 'kestrel_sequence{stage="stable"}', values: 0+9x200 }
      - { series: kestrel_connected_peers, values: 6x20 5 6x180 }
      - { series: kestrel_expected_peers, values: 6x200 }
      - { series: kestrel_is_disk_space_low, values: 0x200 }
      - { series: kestrel_is_event_history_incomplete, values: 0x20 1x8 0x170 }
      - { series: kestrel_equivocations_total, values: 0x200 }
      - { series: 'kestrel_impairment{cause="hung_disk"}', values: 0x200 }
      - { series: kestrel_disk_free_bytes, values: 1000000-1x200 }
      - { series: 'kestrel_stage_seconds_bucket{stage="sync", le="0.001"}', values: 0+100x200 }
      - { series: 'kestrel_stage_seconds_bucket{stage="sync", le="+Inf"}', values: 0+100x200 }
      - { series: kestrel_archive_missing_batches, values: 1000-1x200 }
      - { series: 'kestrel_suspicions_total{reason="rotation"}', values: 0+1x200 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[45m])', eval_time: 45m, exp_samples: [] }

  - name: each fault raises its alert
    interval: 15s
    input_series:
      - { series: 'up{job="kestrel"}', values: 0x200 }
      - { series: 'kestrel_state{state="active"}', values: 0x200 }
      - { series: 'kestrel_sequence{stage="final"}', values: 9x200 }
      - { series: 'kestrel_sequence{stage="checkpoint"}', values: 9x200 }
      - { series: 'kestrel_sequence{stage="stable"}', values: 0x200 }
      - { series: kestrel_connected_peers, values: 6 5x200 }
      - { series: kestrel_expected_peers, values: 6x200 }
      - { series: kestrel_is_event_history_incomplete, values: 1x200 }
      - { series: kestrel_disk_free_bytes, values: 1000000-4000x200 }
      - { series: 'kestrel_stage_seconds_bucket{stage="sync", le="0.02"}', values: 0x200 }
      - { series: 'kestrel_stage_seconds_bucket{stage="sync", le="0.032768"}', values: 0+100x200 }
      - { series: 'kestrel_stage_seconds_bucket{stage="sync", le="+Inf"}', values: 0+100x200 }
      - { series: kestrel_archive_missing_batches, values: 5x200 }
      - { series: 'kestrel_events_total{event="halted"}', values: 1x200 }
      - { series: 'kestrel_suspicions_total{reason="censorship"}', values: 0+1x200 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - { labels: '{alertname="KestrelArchiveIncomplete"}', value: 1 }
          - { labels: '{alertname="KestrelCheckpointNotStable"}', value: 1 }
          - { labels: '{alertname="KestrelDiskSpaceLow"}', value: 1 }
          - { labels: '{alertname="KestrelEventHistoryIncomplete"}', value: 1 }
          - { labels: '{alertname="KestrelNoProgress"}', value: 1 }
          - { labels: '{alertname="KestrelPeerMissing"}', value: 1 }
          - { labels: '{alertname="KestrelPrimaryLied"}', value: 1 }
          - { labels: '{alertname="KestrelPrimaryUnfair"}', value: 1 }
          - { labels: '{alertname="KestrelReplicaDown"}', value: 1 }
          - { labels: '{alertname="KestrelReplicaNotVoting"}', value: 1 }
          - { labels: '{alertname="KestrelSlowDisk"}', value: 1 }

  - name: unfair primaries are counted across new series, reasons and restarts
    interval: 15s
    input_series:
      - { series: 'kestrel_suspicions_total{instance="new", reason="delay"}', values: _x100 4x100 }
      - { series: 'kestrel_suspicions_total{instance="mixed", reason="delay"}', values: 7x100 9x100 }
      - { series: 'kestrel_suspicions_total{instance="mixed", reason="censorship"}', values: _x100 2x100 }
      - { series: 'kestrel_suspicions_total{instance="restarted", reason="delay"}', values: 3x90 0x9 4x100 }
      - { series: 'kestrel_suspicions_total{instance="three", reason="delay"}', values: 7x100 10x100 }
      - { series: 'kestrel_suspicions_total{instance="unscraped", reason="delay"}', values: 7x10 stale _x70 7x120 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KestrelPrimaryUnfair"})
        eval_time: 30m
        exp_samples:
          - { labels: '{instance="mixed"}', value: 1 }
          - { labels: '{instance="new"}', value: 1 }
          - { labels: '{instance="restarted"}', value: 1 }
      - { expr: 'ALERTS{alertname="KestrelPrimaryUnfair"}', eval_time: 45m, exp_samples: [] }

  - name: a peer that has never connected is missing
    interval: 15s
    input_series:
      - { series: kestrel_connected_peers, values: 5x20 }
      - { series: kestrel_expected_peers, values: 6x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="KestrelPeerMissing", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a lie is reported once, whatever the view was timed out for
    interval: 15s
    input_series:
      - { series: 'kestrel_suspicions_total{instance="late", reason="no_progress"}', values: 1x20 }
      - { series: 'kestrel_equivocations_total{instance="late"}', values: 0 1x20 }
      - { series: 'kestrel_suspicions_total{instance="invalid", reason="no_progress"}', values: 1x20 }
      - { series: 'kestrel_events_total{instance="invalid", event="halted"}', values: _ 1x20 }
      - { series: 'kestrel_events_total{instance="correct", event="activated"}', values: 1x20 }
      - { series: 'kestrel_events_total{instance="first", event="halted"}', values: 1x20 }
      - { series: 'kestrel_equivocations_total{instance="first"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KestrelPrimaryLied", alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{instance="first"}', value: 1 }
          - { labels: '{instance="invalid"}', value: 1 }
          - { labels: '{instance="late"}', value: 1 }

  - name: syncs of 17 ms are not slow
    interval: 15s
    input_series:
      - { series: 'kestrel_stage_seconds_bucket{stage="sync", le="0.016384"}', values: 0x200 }
      - { series: 'kestrel_stage_seconds_bucket{stage="sync", le="0.02"}', values: 0+100x200 }
      - { series: 'kestrel_stage_seconds_bucket{stage="sync", le="0.032768"}', values: 0+100x200 }
      - { series: 'kestrel_stage_seconds_bucket{stage="sync", le="+Inf"}', values: 0+100x200 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="KestrelSlowDisk"}', eval_time: 45m, exp_samples: [] }

  - name: an impairment names its cause, and an invalid signature its firm
    interval: 15s
    input_series:
      - { series: 'kestrel_impairment{cause="wrong_clock"}', values: 0 1x8 }
      - { series: 'kestrel_impairment{cause="hung_disk"}', values: 0x9 }
      - { series: 'kestrel_invalid_signatures_total{firm="4"}', values: _ 1x8 }
    alert_rule_test:
      - alertname: KestrelReplicaImpaired
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, cause: wrong_clock }
            exp_annotations:
              summary: "The replica cannot vote because of a fault of its machine: wrong_clock."
      - alertname: KestrelInvalidSignature
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, firm: "4" }
            exp_annotations:
              summary: A client of firm 4 has an invalid signature in a final batch. The log names it.

  - name: a standby raises no alert, and a refused gateway and a relay without a quorum do
    interval: 15s
    input_series:
      - { series: 'kestrel_gateway_state{state="standby"}', values: 1x8 }
      - { series: 'kestrel_gateway_state{state="refused"}', values: 1x8 }
      - { series: kestrel_relay_connected_replicas, values: 4x8 }
      - { series: kestrel_relay_quorum_size, values: 5x8 }
    alert_rule_test:
      - alertname: KestrelGatewayNotServing
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, state: refused }
            exp_annotations:
              summary: "The FIX gateway is neither active nor a standby: refused."
      - alertname: KestrelRelayWithoutQuorum
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The relay reaches no quorum, so its clients use other routes.

  - name: a dead gateway or relay raises its alert under any job name, and another target raises none
    interval: 15s
    input_series:
      - { series: 'up{job="kestrel-gateway", instance="never-started"}', values: 0x80 }
      - { series: 'up{job="kestrel-gateway", instance="running"}', values: 1x80 }
      - { series: 'up{job="kestrel-relay", instance="never-started"}', values: 0x80 }
      - { series: 'up{job="access", instance="gateway"}', values: 1x3 0x76 }
      - { series: 'up{job="access", instance="relay"}', values: 1x3 0x76 }
      - { series: 'up{job="access", instance="other"}', values: 1x3 0x76 }
      - { series: 'kestrel_gateway_logged_on_sessions{job="access", instance="gateway"}', values: 0x3 stale }
      - { series: 'kestrel_relay_quorum_size{job="access", instance="relay"}', values: 5x3 stale }
    promql_expr_test:
      - expr: sum by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="KestrelGatewayDown", instance="never-started"}', value: 1 }
          - { labels: '{alertname="KestrelGatewayDown", instance="gateway"}', value: 1 }
          - { labels: '{alertname="KestrelRelayDown", instance="never-started"}', value: 1 }
          - { labels: '{alertname="KestrelRelayDown", instance="relay"}', value: 1 }
