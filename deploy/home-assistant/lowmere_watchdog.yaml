blueprint:
  name: Lowmere watchdog
  description: >-
    Stops the battery when Lowmere's commands lapse. Lowmere announces each command, with how long it holds,
    and runs the battery only while this automation is counting that time down. While the automation is on,
    nothing else can keep the setpoint away from zero: turn it off to run the battery in another way.
  domain: automation
  input:
    setpoint:
      name: Battery setpoint
      description: The same entity as `driver.setpoint.entity` in Lowmere's farm.toml. Or that of `driver.solar_limit`.
      selector:
        entity:
          filter:
            domain: [number, input_number]
    resting:
      name: Resting value
      description: What it is set to when commands lapse. Leave it at 0 for a battery.
      default: 0
      selector:
        number: {min: 0, max: 1000000, step: any, mode: box}

# Each command starts the countdown again.
mode: restart

variables:
  setpoint: !input setpoint
  resting: !input resting

triggers:
  - id: command
    trigger: event
    event_type: lowmere_command
    event_data:
      entity_id: !input setpoint
  - id: restart
    trigger: homeassistant
    event: shutdown
  - id: restart
    trigger: homeassistant
    event: start
  # For a zero that did not get through, a command that arrived late, or a countdown that was interrupted.
  - id: sweep
    trigger: time_pattern
    seconds: /5

conditions:
  - >-
    {{ trigger.id != 'sweep'
       or (state_attr(this.entity_id, 'current') == 0 and states(setpoint) | float(resting) != resting) }}
  # It takes on no command whose fallback is lower than its resting value.
  - "{{ trigger.id != 'command' or resting <= trigger.event.data.fallback | default(0) | float(0) }}"

actions:
  - delay:
      seconds: "{{ [trigger.event.data.hold_s | float(0), 60] | min if trigger.id == 'command' else 0 }}"
  - action: "{{ setpoint.split('.')[0] }}.set_value"
    target:
      entity_id: !input setpoint
    data:
      value: !input resting
