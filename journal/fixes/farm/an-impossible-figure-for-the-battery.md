# One impossible figure counted the battery empty

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** Found by its author while tracing a report of a farm that discharged after impossible readings. One sample gave the battery's power as −30,000 kW. It was refused, but a battery with 30 kWh to give then stayed idle in fallback (FRM-1).

**Cause.** The count of discharge since the gauge's last report took the figure before it was validated. An idle battery's gauge doesn't change, so nothing ended the count.

**Fix.** A figure of over ten times the battery's kW is counted as the last setpoint. No cost is known.

**Test.** `test_an_impossible_figure_for_the_batterys_power…` in `tests/farm/test_doubts.py`.

**The report itself** has another cause, which stays. An impossible *import* that lasts over 15 s is recorded, since the listing may be what is wrong. It is then in the quarter-hour's mean.
Once the meter is sound again, the battery makes up for that mean as for a real one: on the tests' rig it gave back what it had charged or, in fallback, carried the load until the quarter-hour ended.
