# Attacking the private sum

Date: 2027-01-04. Area: cap-check.

**Problem.** The noise (100 kW on 45 MW, in proportion below) was a guess, and nobody had tried to read a farm.
`benchmarks/privacy` now does. The last two sections define the figures, and have those for the noise that was chosen.
They were written down at 341b86c; the exact commits that the studies ran on were not noted.

**How these were run.** One 30-day study each of 30, 100 and 900 farms was tapped under the old defaults. Higher
noise was then added to the recorded sums (nothing with probability old/new, else an exponential of the new mean,
which gives exactly the new distribution), and the recorded peaks were rounded. That leaves out any effect of the
noise on later candidates. The command itself runs the real defaults, and has been run only on small cases.

## What leaked

**Exact peaks, which I had not expected to be the worst.** A peak of a 7-day mean moves once a day, by a seventh of
one reading less that of a week before. About 115 such differences per farm and month could be read to 5 W, with
no mask in the way. Peaks are now rounded to a power of 1.1, and none can. For the typical one of 900 farms, what
peaks explain fell from 26% to 12%. I first rounded up. But a farm that never reports is taken to fill what the
others' peaks leave of the cap, so overstating theirs shrinks its reserve. Rounding to the nearest has no such bias.

**Sums over changing sets.** A slot's value holds for 24 rounds, so the least of the sums over one set has a 24th of
the noise. The attack takes those minima, and regresses on who was present. Variance recovered by all attacks,
and then day to day; the first row of each size has exact peaks:

| farms | noise, kW | typical | middling target | largest | saving in 4 days |
|---|---|---|---|---|---|
| 30 | 3.3 (old) | 69%, 9% | 91%, 34% | 89%, 62% | 2,609 |
| | **22.5** | 52%, 2% | 87%, 8% | 75%, 17% | 2,602 |
| | 75 | 31%, 2% | 83%, 2% | 70%, 4% | 2,528 |
| 100 | 11 (old) | 63%, 5% | 79%, 12% | 83%, 39% | 8,774 |
| | **75** | 28%, 2% | 72%, 2% | 75%, 9% | 8,694 |
| 900 | 100 (old) | 38%, 4% | 54%, 5% | 80%, 17% | |
| | **200** | 21%, 2% | 45%, 1% | 77%, 8% | |
| | 100,000 | 14%, 2% | 29%, 1% | 14%, 4% | |

The last row is the floor: peaks and luck. No noise that a feeder could afford hides the usual day of a target.
At 150 kW on 30 farms a quarter of the rounds were refused, and sums still explained 65% of the largest farm.

**Own draws, steps, rewards and violations** gave at most 3%, though [a better attack later got far more](../fixes/cap-check/updates-in-the-clear.md). Rounding the last two to 0.05 changed that by half a
point at most, and its ties let a liar move `softmax` further than its test allows, so it was dropped.

## The choice: 1.5% of the cap, up to 200 kW

Money would allow 5% (30 farms lose 3%, and still save 13% more than alone). Refusals don't. Where the largest farms
have never reported, the reserve fills 95% of the cap, and one high value of noise in any slot refuses the round.
That hard fleet of 24 farms published 97% of its rounds at 1.25%, 96% at 1.5%, 75% at 2%, and with exact peaks at 5%
it never charged. So 1.5% is near an edge for such a feeder.

Not tried: noise of zero mean, covered in the reserve's spread, which should buy more for the same headroom but
would stop the sum being an upper bound; noise that follows a feeder's spare room; and a likelihood that uses
the exponential's edge in every sum rather than only in repeated ones.

## Each attack, at the chosen noise

`benchmarks/privacy` taps a 30-day study: 960 sums, every update and the targets' masked draws. For 20 days each
farm misses one check in 20. For the last 10 only two targets miss checks, one in three. Throughout, every third
check is opened and then retried without one target. The targets are the **largest** farm and a **middling** one,
so theirs is a worst case. **Typical** is the median of the other farms.

The figures are the part of the variance of demand less solar that is recovered, out of what is left after
fitting the feeder's summed demand and solar to that farm. The fit sees the true readings, so it knows the farm's
size and how far to trust each clue. *Luck* is what it finds with the same clues shifted in time. *Day to day*
counts the farm's mean day as known, and so measures single readings.

| farms, noise | farm | own draws | sums | retries | steps and scores | peaks | **all** | luck | **day to day** |
|---|---|---|---|---|---|---|---|---|---|
| 30, 22.5 kW | typical | | 48% | | 1% | 12% | **52%** | 11% | **2%** |
| | middling target | 0% | 86% | 84% | 0% | 12% | **87%** | 33% | **8%** |
| | largest | 1% | 72% | 70% | 3% | 4% | **75%** | 35% | **17%** |
| 100, 75 kW | typical | | 13% | | 1% | 12% | **28%** | 12% | **2%** |
| | middling target | 0% | 69% | 52% | 1% | 4% | **72%** | 24% | **2%** |
| | largest | 1% | 74% | 71% | 0% | 37% | **75%** | 35% | **9%** |
| 900, 200 kW | typical | | 6% | | 1% | 12% | **21%** | 13% | **2%** |
| | middling target | 0% | 18% | 25% | 0% | 24% | **45%** | 9% | **1%** |
| | largest | 2% | 76% | 73% | 2% | 6% | **77%** | 36% | **8%** |

A middling farm that was also cut off for a week gave 51%, 25% and 53% in all, and at most 4% day to day.
The months ran under an earlier, lower noise; the rest of it, and the rounding of peaks, were applied to the record.

## What the noise costs

Saving with no faults, one run each. None had a breach or a refused round.

| fleet | days | planning alone | no noise | default noise |
|---|---|---|---|---|
| 10 farms | 4 | 616 | 752 | 710 |
| 30 farms | 4 | 2,244 | 2,608 | 2,602 |
| 100 farms | 4 | 7,348 | 8,782 | 8,694 |
| 100 farms, market prices | 4 | 8,571 | 9,802 (at 11 kW) | 9,758 |
| 900 farms | 2 | 34,133 | 36,152 | 36,155 |
| 900 farms, market prices | 2 | 41,338 | 47,236 (at 100 kW) | 47,239 |

With 200 kW and rounded peaks, an outside scorer put a 14-day study of its 900-farm `window` fleet at 0.907 of the
optimum, with no breach.
