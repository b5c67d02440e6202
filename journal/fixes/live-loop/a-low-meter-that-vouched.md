# A lone meter that read a third low went on vouching

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_checking_meters.py`.

**How it showed.** It was a stated cost of [letting one meter vouch](../../decisions/one-meter-vouches.md). Such a meter was never named, so the guard stayed free for months, with nothing to catch a farm that hid load.

**Cause.** A meter counted as low only under the least that the sum allows, which excuses one farm's whole range. But under that excuse too, either the meter or a farm is wrong, and the guard should not be freed.

**Fix.** The question leaves out that excuse. In the model, a meter that reads 75% of the draw or less is named within ten minutes, and frees nothing. Under an export cap the question is as it was, since the answers steer the export.

**Cost.** A farm that overstates its draw now also takes back the guard, as on a feeder with no meter.

**Still open.** A low meter and a farm that hides just as much agree with each other. That is limit L3.
