# An independent check of the closed loop

Date: 2027-01-08. Area: live-loop.

The hourly check, the signal and the live sum were read and attacked with only the code, the manual and the promises in hand. The replaced tests were judged afterwards.

## What broke

| promise | case | before | the rule that ends it |
|---|---|---|---|
| no breach | Half of 30 farms export, and the rest draw more than the cap. No fault, two meters or none | 110% for an hour | Storing surplus sun was exempt from the grant, even under a request for discharge. All charging now needs the grant |
| no breach | No meter. The sum shows no room for the allowances, and then the owner dies or signals are lost | 115% | Only meters set the pause. One rule now serves both: the reading, its reserve and all allowances must fit, and the feeder must not be full |
| no breach | Two large farms are cut off. One had declared false peaks, and the other goes to its connection | 103% | An absent farm counts at no less than its floor, so its peaks hide no more than its reports could |
| no breach | 60 of 100 farms are absent, at their bounds, with losses of 8% | 102% | Losses apply to the reserves and the increments, as they do in the check |
| P5 | A farm joins with an imported week | The hourly mean less the live sum held that week | It counts as away since the first round, if the feeder has a version |

What they cost, as the share of the optimum on seed 0, in one run each:

| change | fleet | before | after |
|---|---|---|---|
| surplus alone | small; with two meters | 0.686; 0.891 | 0.687; 0.890 |
| the first four | market, with outages | 0.763 | 0.757 |

Exempting surplus after a lapse would let a dead owner cause the first breach again, so that was not built. The pause no longer subtracts the batteries' sum on a metered feeder,
which one farm could overstate. A farm that was idle when a full feeder's signal ended therefore waits two hours, where it might have charged safely.

**A cost that I had not foreseen.** Where reserves take all the room, farms no longer store their own sun. Two fleets of `tests/hard_fleets` have a guard and floors of over
120% of the cap, and had met their test's demand for some charging only by that: 1,344 and 341 kWh of surplus, and none from the grid. They now run as they were, with no breach and no demand to charge,
and again with two meters, where they must charge from the grid. That replacement has not had an independent check. A farm under its floor could store its surplus safely, since the sum counts it at the floor.
It does not know its floor in the control step, so that is not built.

## What stays open

| case | measured | why it stays |
|---|---|---|
| One farm fakes battery power in step with the meters' test | On 20 and 30 farms both meters are convicted, and charging falls from about 340 kW to 5 for good. Not on 100 | Taking twice the largest battery off each jump would, by arithmetic, hide errors of 25% on 20 farms. The cap comes first |
| Exports are under the floors | A feeder at 70% of its cap is told that it was breached at 110%, and stops charging | Lower floors need a larger guard |
| A farm is away for half an hour, and misses no round | With idle batteries: all of its variance with no noise, 7% after a day of noisy sums, 43% after a week | A farm can't tell whether the sum went on without it. Hiding every gap would raise all farms' means after any outage |
| One farm of 24 is ten times its usual size | The live sum shows 76% of its variance from day to day | So would a meter |
| One farm is missing alone from a metered feeder's hourly sums | The meters less those sums show 94% of its variance, most of it the usual day | It was listed as closed, but only the last hour went |

## What held

- 288 random hours of stalls, lost links, restarts, new owners and cut caps, with a liar at its connection using up the guard, and with 30 s batteries that the owner
  took for 5 s. The highest mean was 96.3%. The project's own random hours leave the guard unspent, and so reach only 86% with no meter.
- Batteries that carry a third of the cap stop unseen, 20 to 100 s before an interval ends: at most 99.1%.
- By reading only: a pad used twice, through a repeated deal, a restart or a tick that goes back; a stock that one keeper can't read, or that repeats a seal; unreduced words in a stock;
  a card with an unusable key; a keeper that uses up the deals; an hourly sum made implausible by one farm; a farm's message that raises an error in the owner's machines.

One farm can still stop all charging by declaring load far beyond its connection. That is stated, it is named, and the operator can overrule it.
A live report can take two connections of room, one in the sum and one told beyond it, and the second names nobody.

## The replaced tests

Each list was read whole. The signal's and the scenarios' new tests were read too; the others were only sampled, or taken at their lists' word.

| list | as strict? |
|---|---|
| live signal | Now yes for the cap. Single seconds had been allowed 100.5%, and pass at 100%, so that is back in four files. **Weaker:** two meters 4% low used to be found, and are now an open bug; a restarted farm climbs where it was held. The test that surplus needs no grant asserted a bug, and now asserts the opposite |
| scenarios | Stricter for the cap: every interval, a full feeder, the whole loop. **Weaker in saving**, as listed. With no meter, nothing now bounds the loss of farms that still hear in a long outage, which was 8% |
| cap check | Yes, but for the rows marked weaker. Those follow from the fault model. `test_reserve.py` now expects a large absent farm at its floor, with the same total |
| secure sums | **No** for the missing farm: see above. Its test is back, on the sums that are left. The rest, yes |
| checkers | Yes, by the list. Every mechanism that is left has a planted bug |
| simulation | **Looser**, as listed: 0.01 kW for each battery became 4% of the cap for a feeder. `test_one_controller.py` still compares the two control paths |
| battery | **Weaker** for an inverter with no reserve of its own, as listed, and marked as open |
| keys and clocks; operator's views | Yes, by the lists. Two expected failures were reversed because another test had the same history and the opposite answer |
| in no list | `store/test_beyond_a_minority.py` had three expected failures. One passes with the outside copy. The other two, a rolled-back lone replica and two of three restarting, are now stated limits with no test |

## The scenarios outside the fault model

| scenario | verdict |
|---|---|
| A jump or a spike of 3,000 kW through a connection of 900 | Agreed, narrowly. The farm's meter sees it, and the sum is blind by choice. Telling more would let a farm that nobody can name stop all charging |
| All cut off, and one farm at five times its connection | Agreed: nothing can see it or act |
| An uninstalled site at six times the operator's figure | Agreed |
| A meter that misses nearly three connections | Agreed |
| The signal is lost just before a jump (classed as passing) | It proves little, since that feeder states no firm cap and farms have little allowance to climb to. The case with an allowance was the second breach above |
