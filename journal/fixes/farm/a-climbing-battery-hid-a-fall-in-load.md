# A climbing battery hid part of a fall in load, which was exported

Date: 2027-01-09. Area: farm. Test: `tests/control/test_export.py`.

**How it showed.** The promise check found it. A farm with no signal exported up to 49.5 kW for 15 s, on a share of 49. Its record was not kept, so the cause was sought in drawn runs of the same farm, where it gave the same figures.

**Cause.** After a lapse a battery climbs slowly to its allowance. A late meter would not yet show the last 13 s of that climb, so that much of a fall in load was put down to it, for as long as the climb lasted. [The earlier fix](../export/a-fall-in-load-behind-a-moving-limit.md) had ended this only for the solar's figure.

**Fix.** Where the meter has kept up with the solar's figure or the battery's, the battery's rise excuses no fall in demand. The second finding was not enough alone: while solar follows the battery the meter stays flat, which counts as lateness.

**Test.** `test_a_fall_in_load_while_the_battery_climbs_with_no_signal_is_not_exported` in `tests/control/test_export.py`.

**Cost.** A wrong finding can only curtail more. Of 400 drawn quarter-hours with lost signals and a step in load every 100 s, 276 had an excess, and now 11 do. In those that were traced, load had twice stepped in the same sample as the solar, so the figures seemed late. Such an excess is made up within the quarter-hour.

**With late figures it is open.** An independent check of the fix had a battery's figure 6 s late. Export stayed at 32 to 34 kW for 95 s, on a share of about 29, as it had before. The farm can't tell that from a late meter, and taking a late meter at its word makes the limit swing. In the model the excess fades over about two minutes. The same test shows it, as a case that is expected to fail.
