# A sale of bids did not fit the week's worst day

Date: 2027-01-05. Area: cap-check. Test: `tests/secagg/test_sum_room.py`.

**How it showed.** On a metered feeder, farms with batteries had a weekly peak. A sale was published whose draw on that day was 111% of the cap, against P3.
Found by an independent check.

**Cause.** The sum held only the week's mean under the bids. The worst day's excess was estimated from the firm candidates, but a firm limit absorbs all of such a peak, and a bid only part.

**Fix.** For each day, and today, a farm sends the most by which its draw is above its mean at any step of a band of the ladder. The mean at a step, plus the highest day's sum for its band, bounds every day there,
and so at any mix of two steps. "No sale" is a band by itself, so something is sold wherever the worst day leaves room. The estimate is gone.
An excess can be negative, and is at most six sevenths of the connection's span, so it has a range of its own.

Savings in studies of three or four days, one run each. The sum's noise moves them by about 1%. None had a breach.

| | more values | 30 measured homes | 60 spiky farms | 60 smooth farms |
|---|---|---|---|---|
| the estimate | | 984 | 2,773 | 4,123 |
| each farm's own worst day, tried earlier | none | | 31% less | the same |
| one band | 48 | 946 | 2,669 | 4,124 |
| three bands | 144 | 963 | | |
| **four bands** | 192 | 976 | 2,742 | 4,134 |
| each day at each step | 528 | 993 | 2,811 | 4,133 |

The last is exact and saves most, but `go-back` would then need more values than one message holds. So four bands came first, and are now kept [only for such sums](#each-step-where-the-sum-has-room).

**Cost, with four bands.** About 1% of the saving on those spiky fleets. It is more where the worst day is far from the mean: 29 metered factories in January saved 6% less over a whole study
(8,298 against 8,823, with other fixes between the two), as the term rose from 4% of the cap to 10%. A metered feeder's sum had 1,328 values, not 1,080, and a share was 30 KB.
A rule's own candidates, beside the search's, can number five on a metered feeder, where six fitted. `lowmere verify` checks that the reserve holds the summed excess, but not a farm's own, since it knows bids only to within their rounding.

**Tests.** `test_a_sale_of_bids_fits_a_weekly_peak_at_farms_whose_batteries_give_way` in `tests/limits/test_unseen_loads.py`, `test_every_day_of_the_week_fits_under_the_cap` in `tests/live_loop/test_bids.py`, and a planted bug.

## Each step, where the sum has room

On those factories' first week, in the intervals that were sold, the real worst day was on average 14.1% of the cap above the mean. The bands' slack added 2.7%,
noise and rounding in the highest day 2.3%, and in the mean 1.4%. One run each, on seed 0, and none had a breach:

| bands start at steps | values | first week | whole study |
|---|---|---|---|
| 0, 4, 7 and no sale | 192 | 2,781 | 8,246 |
| 0, 1, 2 and no sale | 192 | 2,711 | |
| 0, 1, 4 and no sale | 192 | 2,743 | |
| **each step** | 528 | 2,987 | 8,876 |
| each step, with a day's whole draw in place of its excess, so that noise counts once | 528 | 3,038 | |

Five intervals in six clear between steps 0 and 1. Bands placed there cut the mean slack to 1%, but saved less, as they widen the band of the scarce intervals.
The last form gains little more than the noise moves a study, and the bands could not share its code.

So each step is now its own band, in any check of up to seven candidates. Longer ones, such as that of `go-back`, keep the four. Both are true bounds.
A metered feeder's sum has 1,664 values, a quarter more; turnaround was not measured. [Privacy](#privacy) is slightly worse.
The tests are `test_a_sum_with_room_for_each_step_sells_more_than_one_with_bands` in `tests/live_loop/test_bids.py`, and the last of `tests/secagg/test_sum_room.py`.

## Privacy

The attacks of `benchmarks/privacy` ran on 30 metered farms, for 30 days and one seed, with new clues from the bands and from [the later days](an-early-peak-on-the-first-day.md).
This is the variance recovered from one record, without those clues and with them; and then from another, with each step in place of four bands:

| farm | in all | of its changes from day to day |
|---|---|---|
| typical | 51.8%, 52.1%, 53.0% | 3.8%, 4.8%, 4.9% |
| middling, and made to miss checks | 88.2%, 88.6%, 88.9% | 13%, 17%, 18% |
| largest, likewise | 79%, 84%, 84% | **32%, 47%, 48%** |

Nearly all of the rise is from the bands, so only metered feeders have it. It makes [an open bug](../../decisions/privacy-attacks.md) worse, and is kept because the cap comes first.
Replicas that cheat could [already read single days](../store/single-days-and-cheating-replicas.md); `benchmarks/cheating` was not run again.

## Tests that changed

| test | why it was wrong | now |
|---|---|---|
| `test_a_jump_in_load_leaves_a_sale_wherever_there_is_still_room` | It judged room by the mean day, so it asked for sales where the worst day's load alone was over the cap | There is a sale exactly where the worst day's true load leaves room |
| `test_lies_within_range_pass_unnamed_and_move_the_sum_by_at_most_the_connection` | It measured 63 kW to 10% through noise of 30 kW, which any change of the sum's layout draws afresh | Next to no noise, and to 3% |
| `tests/sim/test_sudden_caps.py` | Its premise, charging in the one interval before the cut, failed by the sum's noise on 2 seeds of 40 before this change, and on 1 after | 25 times that charging, in any of the three intervals before. What must follow the cut is the same |
