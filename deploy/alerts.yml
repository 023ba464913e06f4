# Prometheus alert rules. Replicas are scraped under the job name "kestrel".
# Each rule uses one replica's own metrics, because a firm may have no access to those of the others.
groups:
  - name: kestrel
    rules:
      - alert: KestrelReplicaDown
        expr: up{job="kestrel"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The replica does not answer. The last line of its log names the cause of a stop.

      - alert: KestrelReplicaNotVoting
        expr: kestrel_state{state="active"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The replica is not active. `kestrel status` shows what it is waiting for.

      - alert: KestrelReplicaImpaired
        expr: kestrel_impairment == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The replica cannot vote because of a fault of its machine: {{ $labels.cause }}."

      # The primary rotates within 9 s even when idle, and each new view adds a final batch.
      - alert: KestrelNoProgress
        expr: changes(kestrel_sequence{stage="final"}[1m]) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No batch has become final. The cluster has no quorum, or this replica is cut off.

      - alert: KestrelPeerMissing
        expr: kestrel_connected_peers < kestrel_expected_peers
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A peer is disconnected. The fast path is unavailable, and one less fault is tolerated.

      - alert: KestrelDiskSpaceLow
        expr: kestrel_is_disk_space_low == 1 or predict_linear(kestrel_disk_free_bytes[30m], 2 * 3600) < 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The disk is nearly full, or will be within two hours. Export the log and prune it.

      # The histogram has a bucket boundary at the threshold, so interpolation cannot cross it.
      - alert: KestrelSlowDisk
        expr: histogram_quantile(0.99, rate(kestrel_stage_seconds_bucket{stage="sync"}[5m])) > 0.02
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: One log sync in 100 takes over 20 ms, which delays the fast path of every client.

      - alert: KestrelCheckpointNotStable
        expr: >
          kestrel_sequence{stage="checkpoint"} offset 5m > ignoring (stage) kestrel_sequence{stage="stable"}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No quorum has confirmed this replica's checkpoint, so a lagging replica cannot fetch it.

      - alert: KestrelArchiveIncomplete
        expr: kestrel_archive_missing_batches > 0 and delta(kestrel_archive_missing_batches[15m]) >= 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: No peer supplies the batches that the archive lacks, so `kestrel audit export` fails here.

      - alert: KestrelEventHistoryIncomplete
        expr: kestrel_is_event_history_incomplete == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Too few peers supply the events that this replica lacks. Replace no other disk meanwhile.

      # A replica halts a view at any conflicting or invalid proposal, also after it has timed the view out for another
      # reason. The alert lasts until a restart.
      - alert: KestrelPrimaryLied
        expr: kestrel_equivocations_total > 0 or sum without (event) (kestrel_events_total{event="halted"}) > 0
        labels: { severity: critical }
        annotations:
          summary: A primary sent conflicting or invalid proposals. Run `kestrel audit export --evidence`.

      # `increase` extrapolates, and misses the first value of a series. A new or reset series counts whole here.
      - alert: KestrelPrimaryUnfair
        expr: >
          sum without (reason) (
            (
              kestrel_suspicions_total{reason=~"censorship|delay"}
              - last_over_time(kestrel_suspicions_total[1d] offset 15m) >= 0
              and resets(kestrel_suspicions_total[15m]) == 0
            )
            or kestrel_suspicions_total{reason=~"censorship|delay"}
          ) > 3
        labels: { severity: warning }
        annotations:
          summary: Primaries are repeatedly replaced for withholding or delaying requests.

      # The series appears with its first increment. The alert lasts until a restart.
      - alert: KestrelInvalidSignature
        expr: kestrel_invalid_signatures_total > 0
        labels: { severity: critical }
        annotations:
          summary: A client of firm {{ $labels.firm }} has an invalid signature in a final batch. The log names it.

  # Gateways are scraped under the job name "kestrel-gateway", and relays under "kestrel-relay". Under another name, a
  # dead one is recognized by its metrics of the last day.
  - name: kestrel-access
    rules:
      - alert: KestrelGatewayDown
        expr: >
          up{job="kestrel-gateway"} == 0
          or up == 0 and on (job, instance) last_over_time(kestrel_gateway_logged_on_sessions[1d])
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The FIX gateway does not answer. The last line of its log names the cause of a stop.

      - alert: KestrelRelayDown
        expr: >
          up{job="kestrel-relay"} == 0
          or up == 0 and on (job, instance) last_over_time(kestrel_relay_quorum_size[1d])
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The relay does not answer, so its clients use other routes.

      - alert: KestrelGatewayNotServing
        expr: >-
          kestrel_gateway_state{state=~"starting|no_quorum|refused|key_replaced|sessions_in_use|disk_stalled|stalled|stopping"}
          == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The FIX gateway is neither active nor a standby: {{ $labels.state }}."

      - alert: KestrelRelayWithoutQuorum
        expr: kestrel_relay_connected_replicas < kestrel_relay_quorum_size
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The relay reaches no quorum, so its clients use other routes.
