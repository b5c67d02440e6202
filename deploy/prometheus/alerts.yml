# Every replica reports on the whole cluster, so each rule folds their reports into one.
# `page`: farms are falling back, or the cap is in doubt. `ticket`: it can wait until morning.
# The waits suit hourly rounds.
groups:
  - name: lowmere-cluster
    rules:
      - alert: LowmereUnreachable
        expr: absent(lowmere_quorum)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No replica can be scraped. Check the replicas, the network and the token.
      - alert: LowmereNoQuorum
        expr: max(lowmere_quorum) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The store has no quorum, so no rounds run. See `lowmere status`.
      - alert: LowmereReplicaOut
        expr: min by (replica) (lowmere_replica_voting and on (instance) lowmere_quorum == 1) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.replica }} is not voting, or is cut off. See `lowmere status`."
      - alert: LowmereNoWorkers
        expr: max by (replica) (lowmere_replica_workers) == 0 and max by (replica) (lowmere_replica_voting) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.replica }} can own no feeder. Check its clock, its disk and its log."
      - alert: LowmereReplicaNotSigning
        expr: max by (replica) (lowmere_replica_signing) == 0 and max by (replica) (lowmere_replica_voting) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.replica }} is not signing outcomes. Stop no other replica, and check its log, disk and clock."
      - alert: LowmereStoreLarge
        expr: max by (replica) (lowmere_replica_store_bytes) > 0.75 * 8 * 2^30
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The store on {{ $labels.replica }} is three quarters full. When it is full, rounds stop."
      - alert: LowmereCertificateEnding
        expr: min by (replica) (lowmere_replica_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.replica }} ends within 60 days. Run `lowmere replicas renew`."
      - alert: LowmereTariffEnding
        expr: max(lowmere_tariff_left_seconds) < 6 * 3600
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Prices run out within six hours. Run `lowmere tariff load`.

  - name: lowmere-feeders
    rules:
      - alert: LowmereFeederStopped
        expr: max by (feeder) (lowmere_feeder_owned * (1 - lowmere_feeder_overdue)) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "No rounds are being decided on {{ $labels.feeder }}. See `lowmere status`."
      - alert: LowmereRoundUnsigned
        expr: min by (feeder) (lowmere_feeder_lacks_signers) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Rounds on {{ $labels.feeder }} have stopped, since too few replicas are signing. See `lowmere status`."
      - alert: LowmereClockProblem
        expr: min by (feeder) (lowmere_feeder_clock_problem) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Rounds on {{ $labels.feeder }} have stopped, and a clock may be wrong. See `lowmere status`."
      - alert: LowmereFeederAlarm
        expr: max by (feeder) (lowmere_last_round_alarms) > 0
        labels: {severity: page}
        annotations:
          summary: "The check on {{ $labels.feeder }} has raised an alarm. See `lowmere why`."
      - alert: LowmereCapBreached
        expr: max by (feeder) (lowmere_feeder_measured_breaches) > 0
        labels: {severity: page}
        annotations:
          summary: "The meter on {{ $labels.feeder }} measured a quarter-hour's mean over the cap. See `lowmere status`."
      - alert: LowmereFeederMeterFault
        expr: max by (feeder) (lowmere_feeder_meter_alarms) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A feeder meter on {{ $labels.feeder }} is silent or wrong, and is not used. See `lowmere status`."
      - alert: LowmereDrawUnknown
        expr: max by (feeder) (lowmere_feeder_metered) == 1 unless max by (feeder) (lowmere_feeder_draw_is_live) == 1
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "For 15 minutes there has been no reading of {{ $labels.feeder }}, so a breach would go unseen."
      - alert: LowmereFarmsInFallback
        expr: max by (feeder) (lowmere_feeder_farms_in_fallback / lowmere_feeder_farms) > 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the farms on {{ $labels.feeder }} are in fallback."
      - alert: LowmereFarmFault
        expr: max by (feeder, fault) (lowmere_feeder_farms_by_fault) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Farms on {{ $labels.feeder }} with a {{ $labels.fault }} fault: {{ $value }}. `lowmere status --feeder` names them."
      - alert: LowmereFarmSoftwareDiffers
        expr: max by (feeder) (lowmere_feeder_farms_on_other_software) > 0
        for: 7d
        labels: {severity: ticket}
        annotations:
          summary: "For a week, farms on {{ $labels.feeder }} have run other software than the replicas. See `lowmere farms list`."
      - alert: LowmereRefusalsInARow
        expr: >-
          max by (feeder) (lowmere_feeder_refusals_in_a_row) >= 3
          unless max by (feeder) (max_over_time(lowmere_feeder_paused[90m])) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} rounds in a row were refused on {{ $labels.feeder }}. See `lowmere why`."
      - alert: LowmereOrderForgotten
        expr: max by (feeder) (lowmere_feeder_paused + lowmere_feeder_to_share) > 0
        for: 24h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.feeder }} has been paused or held to its shares for a day. See `lowmere changes`."
      - alert: LowmereFarmNamed
        expr: max by (feeder) (lowmere_last_round_named_farms) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Farms on {{ $labels.feeder }} that the last round found at fault: {{ $value }}. `lowmere why` says who and why."
