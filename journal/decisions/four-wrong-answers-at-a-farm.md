# Four wrong answers at a farm's devices

Date: 2027-01-10. Area: farm. Test: `tests/control/test_late_meter_connection.py`, `tests/farm/test_resting_battery.py`, `tests/farm/test_after_a_crash.py`, `tests/timed_caps/test_farm.py`.

Nothing here was tried on hardware.

## The connection, after late figures

**Problem.** Harsh seed 215 passed a connection. Behind a late battery figure, the battery's own rise looks like load, and cutting for it makes the battery swing. So a rise at the meter that a recent command could explain was not counted. One sample can't tell that from a slow battery and a true rise in load.

| option | result |
|---|---|
| Count every rise as load | Tried before. The setpoint swung |
| The same, and rise by half of the room above the lowest recent figure | No swing, since half the room counted twice still fits. But behind a late meter it was still up to 7.5 kW short of 60, a minute after a back-off |
| Halve from the present figure | A late figure that was still high allowed the whole room, so the battery swung between 0 and 40 kW |
| **Halve from the lower of the figure and the setpoint** | Chosen. A late meter is given the whole room in two samples. The last watt is taken whole, or halving would never end |

**Cost.** The mean charging over a quarter-hour, of a 50 kW battery under a connection of 60 kW:

| | battery's figure 12 s late | prompt | meter 12 s late |
|---|---|---|---|
| load of 20 kW | 38.9 → 37.7 | 40.0 → 40.0 | 40.0 → 40.0 |
| 20 and 35 kW by turns | 31.0 → 28.9 | 32.0 → 32.0 | 30.1 → 29.9 |

With a connection of 90 or 150 kW nothing changed. A study of 30 measured farms, whose figures are prompt, saved 0.943 of the optimum before and after.

## A fault that is shown after it has ended

**Problem.** In seeds 413 and 268 a true fault ended while the battery was nearly full and the farm exported. It was never again asked for a step, so the fault was shown for its whole 900 s. No test step is possible there: the battery can't charge, and must not export.

| option | result |
|---|---|
| Show no such fault while the battery rests | Failed five cases of `test_changed_figures.py`: a figure in a wrong sign or unit was then shown for only 37 to 65% of the time |
| **A stall is shown while a recent command is unanswered** | Chosen for 413. The evidence is kept, so the next unanswered command shows it again. A figure that was seen to be 1,000 times too small stays shown; without that, two more cases failed |
| **An overrun is shown until the figure matches a command** | Chosen for 268, where a frozen figure had thawed and followed commands of 1 kW. The trial at a tenth of its power still ends only by a whole step |

A battery that is still stalled is now not shown while it rests. One that overran, was mended and is then asked for nothing is still shown for 900 s, since nothing tells it from a broken one.

**A sound battery accused.** Of 60 new harsh seeds from 1000, seed 1055 failed. After five minutes of refused writes, a late battery resumed the last setpoint that it had taken. The cross-check allowed only for the last that was sent. It now allows for both.

## An inverter with no timer, before a timed cap on export

| option | result |
|---|---|
| Always hold it under the week's lowest cap | Not built. One hour at 0 kW would cost a week's solar |
| Have the farm declare that it doesn't curtail | Not built. Its connection would come off the cap. Where such farms fill the cap all shares become 0, and they can't use leases |
| An alarm when absent farms' shares exceed a later cap | Not built. Under a cap of 0, any late farm would raise it. It would also miss a failure in the last hour |
| **A stop leaves the inverter under every later cap, and the fault `limit` is reported while one lies ahead** | Chosen. A crash is followed by a restart. A computer that fails can limit nothing, which stays a known issue |

The live loop already reserves for an absent farm's share. Under a daily schedule, such a farm reported `limit` for most of the day. Many of them raised `many_farm_faults`, and OpenADR opted out of their sites' limits, which they do hold. `farm status` failed, and the playbook would have undone such a farm's update. So the flag is now `timer`, which counts as no fault and raises only a notice.

## Charging from the grid, after a crash

The systemd unit now runs `lowmere farm stop-battery` after every exit. A restart switched `ChaGriSet` off too, but not if the controller kept crashing. The Huawei profile never switched its register 47087 off at all, even in a clean stop. It is now on only under a command to charge. No specification was found that says whether a forced charge of 0 W, which is its idle, is taken with that switch off.

**Left.** A computer that loses power or its cable in mid-charge, or a controller that hangs. [No register has a timer for this](batteries-with-their-own-programme.md), so that stays a known issue.

## Tests changed

- The test of an inverter with no timer asked for the lower limit while the controller ran, which is the first option above. It now asks for it after a stop, and for the fault beforehand.
- The Huawei profile's test expects 47087 to be 0 under a discharge. The stand-in device takes that switch for no mode.
