# Timeouts that outlast a grant

Date: 2027-01-08. Area: live-loop. Test: `tests/farm/test_check.py`.

## The problem

A review of the promises found FRM-3 reworded to allow a device's fixed watchdog of a minute, and SIG-1 false for such a device. `farm check` passed it.

A grant is used for 25 s from its signal, and must be over in 30. The controller keeps that by shortening its last commands. A fixed watchdog ignores their length,
so it can be 5 s at most. The first guess, that 15 s would do, meets FRM-3 but not SIG-1: the SMA profile, fixed at 15 s, could charge until 40 s.

## The options

| option | verdict |
|---|---|
| Reword the promises | No: the owner shares a grant's room out again after 30 s |
| Set the timeout lower | Done for SMA, whose profile writes it: now 5 s, with commands every 3 s. A late command makes the battery pause. Huawei's counts whole minutes, and no setting was found for Victron's |
| Let a slow device charge only by its fallback allowance | It would meet SIG-1, but not FRM-3 |
| Refuse to go live | Chosen. A slow profile opens only in shadow mode, for the controller and `farm check` alike |

On MQTT and Home Assistant the controller can't know the battery's timeout. So `farm check` now ends its charging with a command of 5 s, and gives no second try of a minute.
It waits the measured response time and 3 s more, so it can miss a watchdog that is a few seconds too long. None of this was tried on hardware.

## Tests that changed

| test | change |
|---|---|
| `farm/test_check.py` | A timeout of 60 s passed, and now fails, as does one of 10 s. One of 5 s passes |
| `drivers/test_modbus.py` | SMA's timeout is written as 5, not 15. The tests of Victron's and Huawei's registers lift the refusal, and assert what they did. A new test holds the refusal |

## Victron and Huawei through Home Assistant

That route was [closed later](../drivers/no-watchdog-behind-home-assistant.md), and we looked for a safe way to open it again. If Home Assistant dies, such a battery
keeps its setpoint for a minute. With no award that would meet SIG-1, but for that minute it could neither back off from the farm's connection (P8), nor stop
within 15 s if both computers lose power (FRM-3). So they stay in shadow mode.
