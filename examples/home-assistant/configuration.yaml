# A Home Assistant with a pretend meter and a pretend battery of 200 kWh and 100 kW, for practice and for the tests.
# Like many real ones, the battery counts discharging as positive, and its entity keeps the last setpoint.
# The battery itself stops 5 seconds after the last write, as `lowmere farm check` requires.
# Put deploy/home-assistant/lowmere_watchdog.yaml in blueprints/automation/lowmere/, beside this file.

input_number:
  farm_load: {name: Farm load, min: 0, max: 1000, step: 0.01, initial: 20, unit_of_measurement: kW}
  sun: {name: Sun, min: 0, max: 1000, step: 0.01, initial: 0, unit_of_measurement: kW}
  battery_setpoint: {name: Battery setpoint, min: -100000, max: 100000, step: 100, unit_of_measurement: W, initial: 0}
  battery_level: {name: Battery level, min: 0, max: 100, step: 0.000001, initial: 25, unit_of_measurement: "%"}

template:
  - triggers:
      - {trigger: time_pattern, seconds: /1}
    variables:
      level: "{{ states('input_number.battery_level') | float }}"
      silent_s: "{{ (now() - states.input_number.battery_setpoint.last_reported).total_seconds() }}"
      asked_w: "{{ states('input_number.battery_setpoint') | float if silent_s < 4.8 else 0 }}"
      out_w: "{{ 0 if level >= 100 and asked_w < 0 or level <= 0 and asked_w > 0 else asked_w }}"
      net_w: "{{ 1000 * (states('input_number.farm_load') | float - states('input_number.sun') | float) }}"
    actions:
      - action: input_number.set_value
        target: {entity_id: input_number.battery_level}
        data:
          value: "{{ [0, level - out_w * (1 / 0.95 if out_w > 0 else 0.95) / 3600 / 2000, 100] | median | round(6) }}"
    sensor:
      - {name: Grid power, unit_of_measurement: W, state: "{{ net_w - out_w + range(-20, 21) | random }}"}
      - {name: Battery power, unit_of_measurement: W, state: "{{ out_w }}"}
      - {name: Battery charge, unit_of_measurement: "%", state: "{{ level | round(1) }}"}
      - {name: Solar power, unit_of_measurement: kW, state: "{{ states('input_number.sun') }}"}

automation:
  - id: lowmere_watchdog
    alias: Lowmere watchdog
    use_blueprint:
      path: lowmere/lowmere_watchdog.yaml
      input:
        setpoint: input_number.battery_setpoint
