# An overload that the floors hid

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_what_is_said.py`.

**How it showed.** Found by an independent check of the caps, on the real programs. With no meter and one large connection, the feeder ran at 114% with charged batteries idle, no alarm, and a green page.

**Cause.** A large farm's reports start at a floor, which may lift the sum. Discharge and alarms went by the sum less all that floors can add: 22% of the cap there.

**Fix.** Both now go by the measured figure. That needs a figure with no bias, and a sum with floors is the same for a real overload as for an idle large farm. One study each, on seed 7:

| design | saving, 30 homes | saving, `quarter` | what is wrong with it |
|---|---|---|---|
| as it was | 928 | 18,415 | It misses overloads. |
| no floors | 848 | 13,152 | The guard took 95% of one spiky feeder's cap. The sum showed 69% of a large farm's day-to-day variance, and a privacy test failed. |
| floors, and believe the sum | 929 | not run | It pages someone and empties batteries for a lift. On that spiky feeder the lift alone put 0.6% of quarter-hours over the cap. |
| **floors, dropped while the sum is over the cap** | not run alone | | Each change of ranges shows as a step. |

The last is built. After two sums in a row over a cap, the owner deals whole ranges. Discharge waits up to 30 s for them, and then goes by whatever sum there is. Floors return after an hour in which they could not have put the sum over the cap. The guard and the bounds follow from each reading's own ranges.

My wrong guess was that floors were only an economy. I had deleted them before the privacy test showed otherwise. A second masked value for the lift was not built: with one large farm, it is that farm's draw.

**Test.** `test_beside_one_large_connection_only_a_real_overload_gets_discharge_and_an_alarm` in `tests/live_loop/test_what_is_said.py`.

**Cost.** A larger guard for an hour or more after the sum has been over the cap. Replicas then see what a feeder's meters would show, and two steps, each the large farms' summed lift at one moment.

**The step was a leak,** so [the change of ranges is gone again](a-change-of-ranges-showed-a-large-farm.md). The third design is built.
