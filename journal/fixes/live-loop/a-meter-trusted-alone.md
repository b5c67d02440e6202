# A meter that was trusted alone

Date: 2027-01-05. Area: live-loop.

**How it showed.** With `meters` set to 1, a meter that read half, lost a phase, was reversed or read a thousandth held the test plant at 115% of
its cap, in 32 cases of 32. The tests that forbade this had been given a second meter.
Found by an independent review of 2ad6c1b.

**Cause.** That setting let one meter release the bold allowance, and [one meter can't show that it reads low](../../decisions/two-meters.md).

**Fix.** The bold allowance needs two meters that report, whatever the setting. A stored roster or a `feeders.csv` with `meters` = 1 still loads,
and its meter still withholds charging and asks for discharge. `init`, `meters add` and `feeders set-loop` say that farms keep to their firm limits,
and `status` has the notice `second_meter_missing`.

**Cost.** A feeder with one meter loses what the bold allowance earned, until it has a second.
The notice `one_meter_trusted` is gone; in a stored round it keeps its text, and is read as `second_meter_missing`.

**Tests.** In `tests/live_loop`, `test_a_lone_failing_meter_sends_farms_to_firm_before_any_breach` and `test_a_lone_meter_fails_in_the_cheap_hours_of_a_cold_day`.
They allow no breach in any interval. The first also requires that the fault misleads the loop, so it fails if there is none.
