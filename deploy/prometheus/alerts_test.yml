# promtool test rules alerts_test.yml
# Each check lists every alert that fires at that moment, so a false one fails it too.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: nothing can be scraped
    promql_expr_test:
      - expr: &firing ALERTS{alertstate="firing"}
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereUnreachable", severity="page"}'}

  - name: a is cut off and sees nobody; after half an hour b loses the quorum too
    interval: 1m
    input_series:
      - {series: 'lowmere_quorum{instance="a"}', values: 0x60}
      - {series: 'lowmere_replica_voting{instance="a", replica="b"}', values: 0x60}
      - {series: 'lowmere_quorum{instance="b"}', values: 1x30 0x30}
      - {series: 'lowmere_replica_voting{instance="b", replica="a"}', values: 0x60}
      - {series: 'lowmere_replica_workers{instance="b", replica="a"}', values: 0x30 stale}
      - {series: 'lowmere_replica_voting{instance="b", replica="b"}', values: 1x30 0x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereReplicaOut", severity="ticket", replica="a"}'}
      - expr: *firing
        eval_time: 50m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereNoQuorum", severity="page"}'}

  - name: a can't sign; after half an hour b is down too, and rounds stop
    interval: 1m
    input_series:
      - {series: lowmere_quorum, values: 1x60}
      - {series: 'lowmere_replica_voting{replica="a"}', values: 1x60}
      - {series: 'lowmere_replica_signing{replica="a"}', values: 0x60}
      - {series: 'lowmere_replica_voting{replica="b"}', values: 1x30 0x30}
      - {series: 'lowmere_replica_signing{replica="b"}', values: 1x30 0x30}
      - {series: 'lowmere_feeder_lacks_signers{feeder="f"}', values: 0x30 1x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 50m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereReplicaNotSigning", severity="ticket", replica="a"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereReplicaOut", severity="ticket", replica="b"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereRoundUnsigned", severity="page", feeder="f"}'}

  - name: a is in a bad way and b is well, and prices run out
    interval: 1m
    input_series:
      - {series: lowmere_quorum, values: 1x120}
      - {series: lowmere_tariff_left_seconds, values: 25200-60x120}
      - {series: 'lowmere_replica_voting{replica="a"}', values: 1x120}
      - {series: 'lowmere_replica_voting{replica="b"}', values: 1x120}
      - {series: 'lowmere_replica_workers{replica="a"}', values: 0x120}
      - {series: 'lowmere_replica_workers{replica="b"}', values: 2x120}
      - {series: 'lowmere_replica_store_bytes{replica="a"}', values: 7000000000x120}
      - {series: 'lowmere_replica_store_bytes{replica="b"}', values: 6000000000x120}
      - {series: 'lowmere_replica_certificate_expiry_timestamp_seconds{replica="a"}', values: 5000000x120}
      - {series: 'lowmere_replica_certificate_expiry_timestamp_seconds{replica="b"}', values: 6000000x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereNoWorkers", severity="ticket", replica="a"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereStoreLarge", severity="ticket", replica="a"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereCertificateEnding", severity="ticket", replica="a"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereTariffEnding", severity="ticket"}'}

  - name: north is stuck and east has no owner, while south only fails over; two replicas report north
    interval: 1m
    input_series:
      - {series: lowmere_quorum, values: 1x120}
      - {series: 'lowmere_feeder_owned{feeder="north"}', values: 1x120}
      - {series: 'lowmere_feeder_overdue{feeder="north"}', values: 1x120}
      - {series: 'lowmere_feeder_owned{feeder="east"}', values: 0x120}
      - {series: 'lowmere_feeder_overdue{feeder="east"}', values: 0x120}
      - {series: 'lowmere_feeder_owned{feeder="south"}', values: 1x98 0 0 1x20}
      - {series: 'lowmere_feeder_overdue{feeder="south"}', values: 0x120}
      - {series: 'lowmere_feeder_farms{feeder="north"}', values: 900x120}
      - {series: 'lowmere_feeder_farms_in_fallback{feeder="north"}', values: 91x120}
      - {series: 'lowmere_feeder_farms{feeder="south"}', values: 900x120}
      - {series: 'lowmere_feeder_farms_in_fallback{feeder="south"}', values: 90x120}
      - {series: 'lowmere_feeder_clock_problem{instance="a", feeder="north"}', values: 1x120}
      - {series: 'lowmere_feeder_clock_problem{instance="a", feeder="south"}', values: 1x120}
      - {series: 'lowmere_feeder_clock_problem{instance="b", feeder="south"}', values: 0x120}
      - {series: 'lowmere_last_round_alarms{instance="a", feeder="north"}', values: 1x120}
      - {series: 'lowmere_last_round_alarms{instance="b", feeder="north"}', values: 1x120}
      - {series: 'lowmere_last_round_alarms{feeder="south"}', values: 0x120}
      - {series: 'lowmere_last_round_named_farms{feeder="north"}', values: 0x98 2x21}
      - {series: 'lowmere_last_round_named_farms{feeder="south"}', values: 0x30 1x60 0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 100m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereFeederStopped", severity="page", feeder="north"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereFeederStopped", severity="page", feeder="east"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereClockProblem", severity="page", feeder="north"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereFeederAlarm", severity="page", feeder="north"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereFarmsInFallback", severity="ticket", feeder="north"}'}
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereFarmNamed", severity="ticket", feeder="north"}'}

  - name: a meter on north dies for an hour, as two replicas report; a battery on south restarts
    interval: 1m
    input_series:
      - {series: lowmere_quorum, values: 1x90}
      - {series: 'lowmere_feeder_farms_by_fault{instance="a", feeder="north", fault="meter"}', values: 1x60 0x30}
      - {series: 'lowmere_feeder_farms_by_fault{instance="b", feeder="north", fault="meter"}', values: 1x60 0x30}
      - {series: 'lowmere_feeder_farms_by_fault{feeder="north", fault="battery"}', values: 0x90}
      - {series: 'lowmere_feeder_farms_by_fault{feeder="south", fault="battery"}', values: 0x20 1x12 0x57}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereFarmFault", severity="ticket", feeder="north", fault="meter"}'}
      - {expr: *firing, eval_time: 70m, exp_samples: []}

  - name: north breaches its cap, as one replica reports; south's only meter dies; east fails over; west has no meter
    interval: 1m
    input_series:
      - {series: lowmere_quorum, values: 1x90}
      - {series: 'lowmere_feeder_metered{feeder="north"}', values: 1x90}
      - {series: 'lowmere_feeder_draw_is_live{instance="a", feeder="north"}', values: 1x90}
      - {series: 'lowmere_feeder_draw_is_live{instance="b", feeder="north"}', values: 0x90}
      - {series: 'lowmere_feeder_measured_breaches{instance="a", feeder="north"}', values: 0x9 1x59 0x20}
      - {series: 'lowmere_feeder_measured_breaches{instance="b", feeder="north"}', values: 0x90}
      - {series: 'lowmere_feeder_metered{feeder="south"}', values: 1x90}
      - {series: 'lowmere_feeder_draw_is_live{feeder="south"}', values: 1x8 0x50 1x30}
      - {series: 'lowmere_feeder_meter_alarms{feeder="south"}', values: 0x9 1x49 0x30}
      - {series: 'lowmere_feeder_metered{feeder="east"}', values: 1x90}
      - {series: 'lowmere_feeder_draw_is_live{feeder="east"}', values: 1x28 0 0 1x59}
      - {series: 'lowmere_feeder_meter_alarms{feeder="east"}', values: 0x90}
      - {series: 'lowmere_feeder_metered{feeder="west"}', values: 0x90}
      - {series: 'lowmere_feeder_draw_is_live{feeder="west"}', values: 0x90}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - &breached {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereCapBreached", severity="page", feeder="north"}'}
          - &fault {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereFeederMeterFault", severity="ticket", feeder="south"}'}
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - *breached
          - *fault
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereDrawUnknown", severity="page", feeder="south"}'}
      - {expr: *firing, eval_time: 75m, exp_samples: []}

  - name: an upgrade of the farms takes six days on south, and misses one on north
    interval: 4m
    input_series:
      - {series: lowmere_quorum, values: 1x2600}
      - {series: 'lowmere_feeder_farms_on_other_software{feeder="north"}', values: 900x360 1x2240}
      - {series: 'lowmere_feeder_farms_on_other_software{feeder="south"}', values: 900x2160 0x440}
    promql_expr_test:
      - {expr: *firing, eval_time: 5d, exp_samples: []}
      - expr: *firing
        eval_time: 7d1h
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereFarmSoftwareDiffers", severity="ticket", feeder="north"}'}

  - name: north is refused; south is paused for 25 hours, and its next round is half an hour after that
    interval: 1m
    input_series:
      - {series: lowmere_quorum, values: 1x1560}
      - {series: 'lowmere_feeder_refusals_in_a_row{feeder="north"}', values: 2x60 3x60 0x1440}
      - {series: 'lowmere_feeder_paused{feeder="north"}', values: 0x1560}
      - {series: 'lowmere_feeder_to_share{feeder="north"}', values: 0x1560}
      - {series: 'lowmere_feeder_refusals_in_a_row{feeder="south"}', values: 5x1530 0x30}
      - {series: 'lowmere_feeder_paused{feeder="south"}', values: 1x1500 0x60}
      - {series: 'lowmere_feeder_to_share{feeder="south"}', values: 0x1560}
    promql_expr_test:
      - {expr: *firing, eval_time: 50m, exp_samples: []}
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereRefusalsInARow", severity="ticket", feeder="north"}'}
      - expr: *firing
        eval_time: 1450m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertstate="firing", alertname="LowmereOrderForgotten", severity="ticket", feeder="south"}'}
      - {expr: *firing, eval_time: 1520m, exp_samples: []}
