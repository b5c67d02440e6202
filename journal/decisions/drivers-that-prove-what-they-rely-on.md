# Drivers that prove what they rely on

Date: 2027-01-08. Area: drivers.

An outside check played nine devices that stray from their standards as real ones are reported to, and all nine cases failed.
All pass now. They are stand-ins: no real hardware was tried.

## The revert timer

The driver trusted a timer that counted down. One firmware counts down and reverts nothing, and its stand-in charged on at 30 kW.

- *The installer's pulled cable* was the old answer. A firmware update comes after it.
- *Prove it whenever the timer is not running* needs no state. But a hold of a second or two often runs out between commands, and
  each proof idles the battery for 2 s. Not built.
- *Prove it at the first command, after a failed one, and when a lapse is seen not to revert.* Chosen. An update restarts the device, and so
  fails a command. The proof is 10 W for 2 s. After a failed proof the next waits a minute, to spare the registers.

Another firmware restarts its timer only when that register is written, and fell to 0 kW for 6 to 11% of the time. Each command now writes
the timer, and then the setpoint. In the other order, a timer that ran out between the two would leave a setpoint with none. One write
can't cover both, since points that a device may lack lie between them. Writes double, to about 58,000 a day.

A command's end is fixed when the driver is called, so a wait for a proof or a broker comes off its hold. A device that gets commands late
and counts `hold_s` from their arrival still runs late. Taking its measured delay off the hold would leave nothing of 15 s for a battery
that is 30 s late, which the fault model allows. So the remedy stays `expires_s`.

## Silent addresses

Trying all three base addresses in one scan would make a sleeping solar inverter cost every reading 6 s, not 2. So a scan tries one silent
address, and leaves the next for the next reading. A base that was found is kept.

## Defaults that hid harm

| default | harm | now | why |
|---|---|---|---|
| `stale_s = 30` for power | 27 s over the connection | 10 s, also as the most | The guide's example wrote 30 out, so a new default would miss most farms |
| no `[driver.solar]` meant no sun | 117% of the cap when the sun went in, against 92% | Counted as a silent inverter, so imported sun stands in; the status asks | A refusal would stop every farm without panels at the upgrade. With no imported sun, the harm stays until the installer answers |
| no `time_path` on a feeder's meter | swings to 135% of the cap | Refused, unless `is_prompt` | A reading of unknown age has no safe use, and a feeder is safe with a meter missing |

The figures for harm are the outside check's, and were not measured again.

## Two controllers with one folder

They took the link from each other 500 times in 95 s. A farm could count its lost connections, but a bad line or failing replicas look the same, and
backing off would then slow failover. So the owner tells the connection that it drops. One such notice can come from a farm's own late greeting;
three in ten minutes raise the fault `duplicate`, and each later one costs a minute's wait. The two then hold the link in turns, and both report it.

## A hang found on the way

One run of the tests hung as it ended. Python 3.11's `wait_for` can lose a cancellation that comes with its answer, and closing a broker's
connection would then wait for ever. That fits, but was not confirmed as the cause. Closing now cancels again until the task ends.
