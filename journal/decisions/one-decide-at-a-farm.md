# One decide() at a farm

Date: 2027-01-10. Area: farm. Test: `tests/control/test_decide.py`.

**Problem.** A battery's setpoint was written in seven places in three files. Four checks each cut it, two kept their own history of commands, and the farmer's reason was guessed afterwards
from the figures. So a battery that a check held back was said to be "waiting for a better time".

**Now.** Checks only report a `Condition`. `core/control/health.py` has one row for each, with what it allows, and the cross-check's states and transitions. `decide.py` takes the lowest
bound, and returns its name. `commands.py` is the one history of commands. A `Sample` has its time.

| option | result |
|---|---|
| Move the compiled step's bounds into `decide` | Studies call that step for each farm and tick, and have no checks. Not built. The step stores two of its bounds, and `decide` names the one that it has reached |
| Give `DeviceSample` a time and a flag for solar | Built first. It changed the documented type's length, failed 11 drivers' tests, and would have changed an MQTT message. The controller has its own `Sample` instead |
| One history of samples too | The checks see different samples: before and after a false figure is removed, and none during a pause. Not built |
| `GuardedDriver` on the same history | It keeps only the last confirmed command, and also serves `farm check`. Left |

**The match.** Seven of the eight reference traces are identical. `metered-export` has two more lines at its last instant, and has them without this change too. Those traces hardly reach the
checks. So I also compared every command, fault, remark, live reading and record of 921 tests of faulty and sound farms. They are identical but for one remark in four tests: where both
figures are frozen, it no longer also says that slow charging waits for the meter. `farm status` now gives the setpoint that was sent, where a late battery's grant ends early.

**Speed.** In twelve alternate runs on a very busy machine, the compiled step took a median of 86 ns before (83 to 124) and 89 ns after (86 to 109), with the two fixes below. So it is about 3% slower.
Single runs of the new step took up to 153. Whole studies were not timed.

**One fault that the history made plain.** On harsh seed 107, five sound batteries were accused of ignoring their commands. After a pause of 216 s, the first command renewed a late battery's
timer before its setpoint arrived, so it ran the old one for 5 s. The cross-check now allows for the setpoint that the device still held.

**A meter that becomes late.** On harsh seed 215, two rises of the battery in a row made the load seem to have fallen for longer than the step remembers, and the farm drew 92 kW of 90.
Behind a late meter, the battery's recent rise now counts against the connection before it may rise again. That seed still fails the checker later, by under 0.05 kW, since a rise in load
that small is put down to lateness. Counting small rises too passed the seed, but made the setpoint swing by 1.2 kW in `test_steering.py`, so it was not kept.

**Size.** Gone are `SampleWithoutSolar`, `knows_solar`, `has_unproved_figure`, `is_meter_doubted`, three flags of the control loop, and the cross-check's own commands and fault.
`can_curtail` stays, since it is a setting. The source did not shrink: it grew by 350 lines, since the table, the names and their words are new, and the checks keep all their rules. The review expected 350 fewer.

**Tests changed.** `GuardedDriver` now passes on a silent solar figure as NaN, and `Sample.of` makes it 0. Six assertions of drivers' tests follow that.
