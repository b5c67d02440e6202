# Error bounds of the gain check

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_gain_check.py`.

**The problem.** An independent check ran four of [the gain check's](pooling-the-meters-probes.md) tests on other seeds, and three failed on many. A check with the real programs saw a probe stop all charging for 50 s behind slow batteries.

## Causes, and what each fix did

Figures are failures in 40 seeds of `tests/live_loop/feeder_model.py`, unless stated.

| cause | fix | before | after |
|---|---|---|---|
| One figure, the gain less what a liar can fake, both ended awards and limited the correction. It was a running minimum of noisy estimates, so low meters were held under the cap only when the noise fell the right way | Two bounds, two errors either side. The upper ends awards and asks for discharge. The lower limits the correction, by at most 2% more. A test that makes a finding takes all five probes before the correction makes dips shallow | 15% low on 20 farms: 11 | 0 |
| A sum was paired with the latest reading, which could be 5 to 10 s older, so a delay of 60 s was found as 60 or 70 | A sum waits for the reading of its own moment | 10 | see the next row |
| Every signal repeated a cut until late meters showed it, and prompt batteries compounded it | The cut is spread over the delay | 2 in 100 were under 97% of the cap | 0 in 200 under 97.6% |
| Delays under 15 s were ignored, and others rounded to the nearest tick. Five seconds too few swung the draw between 63% and 125% | One tick counts as a delay, and the loop rounds up | 5 s: 40. 10 s: 26 | 0, 0 |
| Probes convicted late meters before their delay was found | No probe is judged while the changes point to another delay | 45 s: 7 | 0 |
| A probe's error took no account of its length, and three probes' scatter was trusted as if it were known | Drift grows with the root of the length. The jackknife, widened for few probes, replaces the scatter and the rule that no finding rests on one probe | | |
| A cut was held until it showed, which takes slow batteries 40 s | Where that is over 20 s, half is cut, once. A probe that is three errors low brings whole cuts | all charging stopped for 40 s: 40 | 0 |
| One routine test of a liar among 30 farms raised `meter_reads_low` | It raises `meters_differ`, with the same correction. A suspicious jump, a later test or an error that is surely gross makes it `meter_reads_low` | 28 | 0 |

**The last row tells no liar from low meters.** Nothing can, since the owner gets the same figures. A farm that goes on faking gets `meter_reads_low` at the next test, half an hour later, and its text names both causes.

## The trade-off that is left

On 20 farms, meters that are 15% low miss 62 kW of a dip, and one battery can fake 55. Five probes measure that to about 3 kW. Holding the cap takes 14% of it, and a liar may take only its connection, 12.5%.
So the probes' error must favour either the cap or the liar's neighbours. It favours the cap. A farm that fakes nearly all of its battery can take up to 2% of the cap beyond its connection, which is a known issue.

## What failed

- **The jackknife alone** convicted sound meters on 2 of 40 harsh feeders, by three probes. Widening it by (n - 1) / (n - 2) ended that.
- **Renewing the lower bound at every probe** ran away. The correction made dips shallow, their error was then a large part of them, and one liar among ten stopped all charging on 32 of 40 seeds.
- **Pairing by time blinded the probes in studies**, where farms' figures are a tick old. The cut ended before the sum showed it, and halved meters breached the cap. Each side now gets more time to show a dip.
- **Half cuts with the old rule for ending a test** missed meters 20% low, behind slow batteries and switching loads, on 10 of 40 seeds in an hour. Going on while the estimate is under 93% left 3 or 4. Whole cuts had missed none, so this is what half cuts cost.

## Not built

Cutting a secret half of the farms would tell a liar from low meters, but needs four times the probes and a signal for each half. Bounding the sum by the increments granted would expose a liar only where every farm uses all of its grant, as in the model and in no real fleet.

## Found on the way

A test takes the meters at their word, since it needs charging to cut. Between probes it had no time limit, so if the live sum stopped just then, meters that were known to be 25% low held the feeder at 115% for good. Every step of a test now has one.

Noise in two single sums hid a first jump's error of 10% on 2 of 100 seeds. The level after the jump is now the mean of two ticks, with a threshold lowered to match, and 300 seeds then had no miss. Those include the two.

## On seeds that no choice was made on

Each of these had no failure in 100 seeds: 15% low on 20 farms, 25% low, one liar among 30, delays of 15, 45 and 60 s, sound meters, and sound meters behind 30 s batteries.
The test that a liar among 30 takes no more than its connection failed on 5 of 80 earlier seeds, against 1 of 40 before. That is the trade-off above.

## Cost

The share of the optimum, on seed 5, against the last release. Other changes of the same day are in these runs too. None had a breach.

| fleet | change |
|---|---|
| 30 homes, two meters | +0.004 |
| 269 homes, one meter that goes silent, sticks and reads half | +0.002 |
| 269 homes, one meter that reads 15% low, loses a phase and reads high | -0.002 |

With the real programs and 30 s batteries, the draw's standard deviation was 4.5% and 4.6% of the cap in two runs.
