# Fixes: drivers

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [A broker that forgot the reserve](a-broker-that-forgot-the-reserve.md)
- 2027-01-10: [A check left solar limited in shadow mode](a-check-left-solar-limited-in-shadow-mode.md)
- 2027-01-10: [A device that was only busy](a-device-that-was-only-busy.md)
- 2027-01-10: [A Huawei never bought power on a default feeder](a-huawei-never-bought-power.md)
- 2027-01-10: [A hybrid that could not discharge](a-hybrid-that-could-not-discharge.md)
- 2027-01-10: [A feeder meter's word that it is prompt](a-meters-word-that-it-is-prompt.md)
- 2027-01-10: [A farm's own profile blocked a rollback](a-profile-that-blocked-a-rollback.md)
- 2027-01-10: [A stop that left grid charging on](a-stop-that-left-grid-charging-on.md)
- 2027-01-10: [A Victron that lost its meter](a-victron-that-lost-its-meter.md)
- 2027-01-10: [Grid charging after a dead or hung computer](grid-charging-after-a-dead-computer.md)
- 2027-01-10: [Meters' own status, and numbers that Home Assistant did not set](meters-status-and-stuck-numbers.md)
- 2027-01-10: [A farm's readings that are delayed before the broker](readings-delayed-before-the-broker.md)
- 2027-01-10: [Solar limits with no timer](solar-limits-with-no-timer.md)
- 2027-01-09: [A broker's restart idled the battery](a-broker-that-forgot-the-charge.md)
- 2027-01-09: [A Huawei dongle was never read](a-dongle-that-was-never-read.md)
- 2027-01-09: [One late MQTT receipt could idle a battery for good](a-late-receipt-that-never-cleared.md)
- 2027-01-09: [One NaN silenced a whole MQTT topic](a-nan-that-silenced-a-topic.md)
- 2027-01-09: [The check let an inverter refill its reserve unwatched](a-reserve-that-was-refilled-unwatched.md)
- 2027-01-09: [A sleeping solar inverter halved the control rate](a-sleeping-solar-inverter.md)
- 2027-01-09: [A slow inverter charged on](a-slow-inverter-charged-on.md)
- 2027-01-09: [A slow SunSpec chain was never read](a-slow-sunspec-chain.md)
- 2027-01-09: [Stamps an hour ahead hid a delay](a-stamp-an-hour-ahead.md)
- 2027-01-09: [A device that never shows a zero was locked out](a-zero-that-was-never-shown.md)
- 2027-01-09: [An inverter in standby was never woken](an-inverter-in-standby.md)
- 2027-01-09: [A farm on an old disk lowered its inverter's reserve](an-old-disk-lowered-the-reserve.md)
- 2027-01-09: [An outside driver's figures were taken as they came](figures-that-are-not-floats.md)
- 2027-01-09: [SunSpec model 124 charged from the grid after its timeout](its-own-programme-after-a-timeout.md)
- 2027-01-09: [Late MQTT readings passed for fresh](late-mqtt-readings.md)
- 2027-01-09: [A farm could go live with no check](live-with-no-check.md)
- 2027-01-09: [Nothing tested the battery's own timeout behind Home Assistant](no-watchdog-behind-home-assistant.md)
- 2027-01-09: [The driver's reads kept a charge alive](reads-that-fed-a-timer.md)
- 2027-01-09: [Victron's grid registers wrapped](registers-that-wrap.md)
- 2027-01-09: [Setpoints queued in Home Assistant](setpoints-queued-in-home-assistant.md)
- 2027-01-09: [Silent solar beside a hybrid counted as no sun](silent-solar-beside-a-hybrid.md)
- 2027-01-09: [Solar that never answered counted as stated](solar-that-never-answered.md)
- 2027-01-09: [A reading that waited through a pause counted as new](the-age-of-a-reading.md)
- 2027-01-06: [An MQTT command expired up to a second late](a-command-that-expired-late.md)
- 2027-01-06: [A farm that woke from a pause did not notice that its broker had hung up](a-reset-with-unread-messages.md)
- 2027-01-06: [The slow start waited although its room was there](a-slow-start-that-waited-for-nothing.md)
- 2027-01-06: [An inverter's standby draw was counted as charge](a-standby-draw-in-the-count.md)
- 2027-01-06: [Slow batteries were counted as back before they could have started](slow-batteries-after-a-fault.md)
- 2027-01-05: [A Modbus device that hung up on a new connection stopped the farm for good](a-modbus-device-that-hangs-up.md)
- 2027-01-05: [A silent solar inverter was recorded as no sun](a-silent-solar-inverter.md)
- 2027-01-04: [Drivers: how a dead controller stops its battery](drivers.md)
