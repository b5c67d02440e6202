# Every replica reports on the whole cluster, so each rule folds their reports into one.
# `page`: someone is needed now. `ticket`: it can wait for office hours.
# The waits suit hourly rounds.
groups:
  # Lowmere says which kinds are alarms and which are notices, so `lowmere status` and these rules agree.
  # Most of the replicas that have a quorum must report one: a single replica may have a wrong clock.
  - name: lowmere-alarms
    rules:
      - alert: LowmereAlarm
        # Two kinds have rules of their own, below, which wait less.
        expr: >-
          count by (kind, feeder) (lowmere_alarms{kind!~"no_quorum|cap_breached"})
          > scalar(sum(lowmere_quorum)) / 2
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Alarm {{ $labels.kind }} {{ $labels.feeder }}. See `lowmere status`, and the runbook under that name."
      - alert: LowmereNotice
        expr: >-
          count by (kind, feeder) (lowmere_notices{kind!~"farm_fault|paused|held_to_shares|farm_software_differs"})
          > scalar(sum(lowmere_quorum)) / 2
        for: 90m  # so that what only one round found opens no ticket
        labels: {severity: ticket}
        annotations: &notice
          summary: "Notice {{ $labels.kind }} {{ $labels.feeder }}. See `lowmere status`, and the runbook under that name."
      - alert: LowmereFarmFault
        expr: count by (kind, feeder) (lowmere_notices{kind="farm_fault"}) > scalar(sum(lowmere_quorum)) / 2
        for: 15m
        labels: {severity: ticket}
        annotations: *notice
      - alert: LowmereOrderForgotten
        expr: count by (kind, feeder) (lowmere_notices{kind=~"paused|held_to_shares"}) > scalar(sum(lowmere_quorum)) / 2
        for: 24h
        labels: {severity: ticket}
        annotations: *notice
      - alert: LowmereFarmSoftwareDiffers
        expr: count by (kind, feeder) (lowmere_notices{kind="farm_software_differs"}) > scalar(sum(lowmere_quorum)) / 2
        for: 7d  # An upgrade of the farms takes days.
        labels: {severity: ticket}
        annotations: *notice

  - name: lowmere-cluster
    rules:
      - alert: LowmereNoQuorum
        # Without a quorum no token can be checked, so the scrapes fail.
        expr: absent(lowmere_quorum == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No replica with a quorum can be scraped. See `lowmere status`; if that is well, check the network and the token.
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
      - alert: LowmereCapBreached
        expr: max by (feeder) (lowmere_feeder_measured_breaches) > 0
        labels: {severity: page}
        annotations:
          summary: "A quarter-hour's measured mean on {{ $labels.feeder }} was over the cap. See `lowmere status`."
      - alert: LowmereDrawUnknown
        expr: max by (feeder) (lowmere_feeder_metered) == 1 unless max by (feeder) (lowmere_feeder_draw_is_live) == 1
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "For 15 minutes there has been no reading of {{ $labels.feeder }}, so a breach would go unseen."
