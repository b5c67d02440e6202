# A battery in shadow mode began a programme that no history showed

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_records.py`.

**How it showed.** Found by an independent check, and left by [the first fix](a-battery-with-its-own-programme.md). Of 12 farms under a cap of 750 kW, with no meter, four were in shadow mode.
Their batteries charged 100 kW each by themselves, which their imported history lacked. The others charged too, and the feeder drew 803 to 875 kW (RND-10).

**Cause.** A farm in shadow mode replayed its battery as if it kept to the allowance. Nothing holds it to that.

**Fix.** In its part of the sum, such a farm has no import limit: its battery charges in full in every open slot, on every day and in the design event. That power is also added to its highest demand,
which sizes the fallback, and the reserve for the farm while it is absent. It is the larger of the listed and the installed power. Closed slots are as they were, so no round is refused for it.
So are bids, since a live signal answers for the real draw. No format changes, and a farm that is live sends what it did.

Reserving only once the battery has been seen to charge would be cheaper, but leaves the breach from a programme's start until the next round. It was not built.

The case that showed it was run again on the real programs: 640 kW in four rounds of four, all published, with the other batteries idle.

**Tests.** `tests/limits/test_shadow_mode.py`, and `test_a_battery_in_shadow_mode_is_in_the_sum_at_its_full_power` in `tests/farm/test_records.py`.
That one replaces `test_a_battery_that_charges_by_itself_is_expected_to_go_on`, which was expected to fail. It asked for the programme in the farm's history, where this fix does not put it.

**What it does not cover.** The check learns of shadow mode from the sum. Until a farm has been in one, it is a farm that was never heard; and one that is put back into shadow mode is a load that jumps, until the next round.
Both are [open bugs](../../../docs/known-issues.md#the-cap).

## Cost

The room is kept whether or not the battery has a programme. In that case, with the programmes off, the feeder drew 240 kW and nothing charged, where it drew 470 kW before.
The make-believe plan has the same limits, so it shows less saving, or none where many of a feeder's farms are in shadow mode together.
A programme that the history does show is counted twice, within the farm's connection.

This is one night of a model with 200 farms, 160 batteries of 65 kW that are never full, a cap of 10,000 kW and the design event's rise. Each pair is before the fix, and after it:

| in shadow mode | highest draw if they all charge, kW | the others' mean charging, kW | all batteries' fallback, kW |
|---|---|---|---|
| 0 | 9,805; 9,805 | 6,215; 6,215 | 935; 935 |
| 4 | 9,913; 9,809 | 6,062; 5,958 | 935; 604 |
| 16 | 10,228; 9,811 | 5,594; 5,177 | 935; 0 |
| 40 | 10,857; 9,809 | 4,660; 3,615 | 935; 0 |
| 80 | 11,906; 9,832 | 3,108; 1,020 | 935; 0 |

The studies have no farm in shadow mode, so their savings can't show this cost.
