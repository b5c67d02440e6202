# Light and heavy days, and what else two meters leave unused

Date: 2027-01-09. Area: live-loop.

**The problem.** With two meters, feeders were only 90 to 95% full in the cheap hours, and `window` and `drift` missed their targets.

**The result.** One change gains 0.004 to 0.009 on measured fleets, and nothing sure on dairies. The rest of the room is the price of the fault model and of privacy, so those targets are still missed.

Figures are shares of the optimum by the outside judge, on seed 0, one study each. Noise moves one by about 0.003. `win50`, `aut80` and `wint60` are `window`, `autumn` and `winter` at that many sites.

## Where the room goes

Percent of the cap, with each quarter-hour weighted by what the optimum would pay for one more kW in it. At that price, 1% is worth 0.008 of the saving on these three, and 0.014 on `wint60`.

| | share | unused | awards of farms that hear no signal | the hourly sum's noise | the rest |
|---|---|---|---|---|---|
| window | .890 | 8.9 | about 4.4 | 2.6 | 1.9 |
| drift | .925 | 9.9 | about 6.2 | 2.6 | 1.1 |
| january | .876 | 9.5 | about 4 | 2.6 | 2.9 |

Step by step, the signal holds back 0.8% on `window`, of which the meters' probes are 0.5.

The means hide the days. In a cold spell `wint60` was 95 to 98% full, and after it 89 to 95%. Three quarters of a change in a farm's load moved its award, whatever the day.
On a heavy day that gave up room which the meters showed to be free. On a light one it left a quarter of the fall unused.

## The choice

That part, `absorbs`, now comes with the outcome. It is 1 if the last three hours' demand was plainly under the week's mean for those hours, and 0 if it was plainly over.
The sum already holds that demand by day, so no farm tells anything new. Farms evaluate their next bids with it, on their own week, and a grant releases no more than that same function of load. So P3 and P8 are as they were.

Here the sum's noise was held at its mean, to make the runs comparable:

| each by itself, two meters | win50 | aut80 | wint60 | january | kept? |
|---|---|---|---|---|---|
| always 0.75 | .901 | .909 | .927 | .876 | |
| always 0 | .899 | .917 | .925 | .845 | no |
| **0 on heavy days, and 1 on light** | .901 | .916 | .931 | .885 | yes, with 0.75 while noise could explain the day |
| 0 on heavy days, and 2 on light | .900 | .915 | .931 | .891 | no: a farm's draw would rise as its load falls |
| half the noise in the summed bids | .907 | .915 | .935 | .883 | no: see below |

As built, with real noise:

| two meters | window | autumn | winter | january | mean of those | drift |
|---|---|---|---|---|---|---|
| before | .890 | .921 | .934 | .876 | .905 | .925 |
| now | .894 | .925 | .938 | .885 | .911 | .923 |
| target | .91, missed | .90 | .91 | .85 | .93, missed | .96, missed |

The earlier `autumn` and `winter` are [an earlier entry's](passing-awards-on.md#without-it). No run had a breach or a farm worse off, nor did `win50` under a shock or with hostile farms.
Feeders with no meter are unchanged. `verify` works a farm's bids back with the figure in an outcome that the farm held.

**The cost.** If both meters read low on a heavy day, the awards no longer soften the overload until that is found. That is outside the fault model. [Before there were probes](bids.md), it made a peak 116% in place of 109%. I did not measure it again.

## Why the release and the model got more on `drift`

Their farms still charged with no signal. The fallback allowance is now zero in every cheap hour of these fleets. It must fit under the firm cap, which is half the cap unless the network operator says more.
The worst day, the design rise and the guard come to 74% of the cap on `drift`, and 127% on `window`. Even with a firm cap of the whole, I reckon only 0.017 on `drift`, and next to nothing on `window`.

## Weighed, and not built

| option | why not |
|---|---|
| A higher allowance in the hour after an outcome | A farm that has just lost its line would not hear of a cut, and can't tell whether all the others have too |
| The same, but only while the owner's heartbeats come; or no bids from a farm with no signal | The gain would come from a simulated fault that drops signals and nothing else |
| Less noise at the steps where sales clear, and more at the others | Worth about 0.005. But the live sum shows those steps' charging, so they are the ones that say most of an absent farm's load |
| Keepers charge by the noise that they added | The live sum would then show the noise |
| Each farm picks its own `absorbs`, by its own day | Every farm would take the higher of two awards, so on a mean day they would pass what was checked |
| Fewer probes while the feeder reads under 95% | Meters that are both a tenth low read just that |

**Wrong guesses.** I expected the ramps at each quarter-hour to matter. They are 0.3% of the cap at most.
And I meant to sell the losses' room at 900 farms with no meter, but that fleet has no losses. It gets .904, and is 93% full where its reserves and margin allow about 95.7%.
