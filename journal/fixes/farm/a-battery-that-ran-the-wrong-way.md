# A battery that ran the wrong way was driven on

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_cross_check.py`.

**How it showed.** After its setpoint's sign changed, a farm drew 300 kW on a connection of 250, for 135 s of 135. Found by an independent check that
tried other projects' public bug reports.

**Cause.** Signs were tested only by `farm check`. A live mismatch set a sentence, and changed no command.

**Fix.** `core/control/cross_check.py` watches each step: the setpoint, the battery's figure and the meter must move together. If not, the battery
stops, and is later tried at a tenth of its power. The first rule convicted on one mirrored step, and accused 8 of 30 sound farms with switching loads
within 50 minutes. Now a mirrored step only stops the battery, and that stop is the next test. A second version accused an empty battery whose refused
steps the load happened to match, so a match must now be prompt. Withdrawing the farm's pass was considered, and not built: a false verdict would need
a visit.
A third forgot the setpoints that were sent while the meter was silent, and accused sound batteries 8 times in 30 hours of such gaps.

**Test.** `tests/farm/test_cross_check.py`. None of its 30 sound farms is accused. On the real programs the farm is now over its connection for 0 s.

**Cost.** In 180 simulated hours of sound farms with switching loads, it still gave three false verdicts, all with figures polled every 5 to 10 s.
After a repair, a battery may wait five minutes. A load that switches against a step can stop it for one turn. The effect on saving was not
measured.
