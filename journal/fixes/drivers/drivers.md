# Drivers: how a dead controller stops its battery

Date: 2027-01-04. Area: drivers.

A battery that goes on charging after its controller has died is outside every allowance and reserve. So a
command is a lease: `command(battery_kw, hold_s)`. **No real hardware was tried**, nor Home Assistant itself.

## SunSpec

Options for model 704:

- *Write the setpoint and the revert time, and read them back.* This was the first plan. Then we read an
  owner's [notes on a real battery](https://david2069.github.io/franklinwh-modbus/DER_CONTROL_REFERENCE):
  it accepts `WSetRvrtTms`, keeps it, and never counts down. It would pass that read-back.
- *Start the timer at 0 W, and ask for power only while `WSetRvrtRem` shows time left.* Chosen. It costs
  three more writes when the timer isn't running, and a steady command is still one write. A device that
  shows time left and then fails to revert would still fool it, hence the installer's pulled cable.

[What starts the timer again is unclear](https://github.com/sunspec/models/issues/215). The first draft
wrote the setpoint and then the enable. If the timer ran out just before, and the controller died between
the two, a device that restarts it only on the enable would charge for ever. The enable, mode and setpoint
are adjacent, so they are now one write. The stand-in device takes that strictest reading, starts with
another master's charging setpoint in its registers, and a test looks at its state after every write.

On reverting, control stays on at 0 W. Switching it off would hand the battery to its own programme, which
may charge at the cheap hour like all its neighbours. The price is an idle battery until someone comes.
A battery with no timer is not discharged either: it could never be refilled, and one rule is simpler.

pysunspec2 would have given us the layouts, but its client blocks, and a farm needs only a few points. It
lays out the stand-in device instead, so the driver's table is checked by something that it doesn't share.

## MQTT

A last will alone fails when the broker dies. An expiry alone is slow, and rests on whatever obeys the
setpoint. We use both. A polite disconnect cancels the will, so the driver sends the zero itself whenever
it leaves. The expiry is given both as a duration and as a time, since a frozen broker delivers late.
A client has one will, so Home Assistant's sensors use `expire_after` instead of an availability topic.

## Measured

Seconds from the fault until the stand-in battery stopped, with `hold_s` = 15, a command every 0.2 s, and
five runs each on loopback (Mosquitto 2.0.11):

| driver | fault | least | most | stopped by |
|---|---|---|---|---|
| SunSpec | controller killed | 14.8 | 15.0 | revert timer |
| SunSpec | controller frozen | 14.8 | 14.9 | revert timer |
| MQTT | controller killed | 0.02 | 0.02 | will |
| MQTT | controller frozen | 8.2 | 11.1 | will |
| MQTT | broker killed | 14.8 | 15.0 | expiry |

We planted 19 bugs by hand, five of them wrong offsets. The tests caught 17. They missed a failed command
that leaves the last one running, and readings kept across a lost connection; each now has a test.

## A wrong guess

At first silent solar was NaN, like any other figure, and so stopped charging. But solar inverters sleep at
night, which is when batteries charge, and the meter sees the whole draw anyway. It now counts as 0. A solar
inverter that takes requests and doesn't answer still adds 2 s to each reading.
