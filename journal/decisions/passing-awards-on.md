# Passing awards on

Date: 2027-01-08. Area: cap-check. Test: `tests/coordinator/test_signal_sender.py`.

**The problem.** With two meters, the largest loss was [awards held by farms that hear no signal](awards-that-go-unused.md): 4 to 6% of the cap.
Overselling won it back, and was taken out, since grants could then release more than P3 had checked.

**The result: built, and taken out again.** It gained 0.023 in studies, but only under a fault that a real connection can't have, and it broke promises.
[The last section](#why-it-was-taken-out) has the reasons. The rest describes it as built, in commits 7bcd2483 and fe8991fc.

Figures are shares of the optimum by the outside judge, on seed 0, one study each. Noise moves one by about 0.003. `win50` is `window` at 50 farms.

## The options

Only the last was built.

| option | why, or why not |
|---|---|
| A farm bids only if a test signal reaches it as the round opens | It works only because the faults file's deafness begins exactly with a round |
| Raise all awards, and hold measured charging under the checked sum | The live sum is noisy, so this is no bound, and only metered feeders have one of charging |
| The owner passes on the awards of farms that it has sent no signal | It does not know them. Every farm would have to tell its award every hour. And deaf farms are sent signals |
| A second sale in mid-hour | Another secure sum, and another look at each farm |
| **A deaf farm returns its award when asked, and the signal passes on exactly that** | The awards together never pass the checked sum, whenever the deafness begins |

One farm's award can now be higher than its own checked bid. It is their sum, on each branch, that P3 checked and that still holds.
`verify` allows a farm only what valid signals passed on. It has two new rules: no farm returns more than its opened share holds, and at no moment is more passed on than was returned. Three planted bugs test these.

A farm saves the return before it sends it, and the owner then sends it signals that release no award. So it takes both an old disk and a new owner, in that hour, for it to use the award again.
The new owner passes nothing on, so the two uses then overlap only until the old owner's last grants lapse.

## What it gains

| each change by itself, two meters | win50 | january |
|---|---|---|
| before | .900 | .869 |
| **awards are passed on** | **.923** | **.893** |
| then, no farm is deaf | .929 | .907 |
| then, no probes of the meters | .927 | |
| then, sell 3% of the cap more, which is about the sum's noise | .934 | |
| then, sell 15% more | .936 | .911 |
| then, ceilings 1.5 times as high | .937 | |

The last five only measure what is left. The probes find meters that read low, the checked sum must be a bound, and the ceilings limit overbidding.
With no meter `win50` went from .825 to .827, since the reserves bind there.

With the changes to the price and [to cuts](cuts-that-chased-noise.md) that landed at the same time:

| two meters | window | autumn | winter | january | mean of those | small | drift |
|---|---|---|---|---|---|---|---|
| with it | .913 | .933 | .945 | .890 | .920 | .932 | .967 |
| target | .91 | .90 | .91 | .85 | .93, missed | .87 | .96 |

None had a breach, a fault or a farm worse off. Nor did `win50` with meters under a shock, an outage or a subtly wrong meter, or with none under a shock; nor `small` with hostile farms.

## What did not help

In a quarter-hour model with awards passed on, as a mean of six fleets:

| change | gain |
|---|---|
| Return the hour's mean, unrounded, in place of its least | +.002, but it is no bound in each interval |
| Pass on by kWh, or by award, in place of kW | −.001; .000 |
| Higher ceilings for six hours after a farm was deaf | .000 |
| All of a farm's change in load moves its award | .000 |
| That, and half of the last hour's excess counts as usual load | +.002, and −.002 on homes |
| Awards also fall with the last 3 or 24 hours' load, in five forms | −.001 to −.005 |

Days lighter than the week's mean leave room worth 0.010 on `winter` and 0.015 on `january`. I expected a farm's own load to tell it of such a day. It is too noisy for that.

## What it shows of a farm

The owner learns one figure for the hour, in 32nds of the battery's kW, from a farm that was deaf. In the model I gave an attacker that figure for every farm in every hour, and the feeder's totals.
A linear fit then explained this much more of a farm's change in load from the usual, in that hour or over the last day. Better attacks may exist.

| | autumn | january | window |
|---|---|---|---|
| the median farm | 0.5% | 0.1% | 0.1% |
| the most exposed | 10.5% | 2.9% | 1.8% |

## My mistakes

- **Any step above 0 was taken for scarcity.** Step 0 hardly ever fits, so deaf farms told their awards all day. Returning only above step 1 sends a sixth as many figures on `win50`, and earns the same: .922 against .921.
- **A farm returned its award if its signal was stale.** A line that stalls delivers old signals, and then the query. Any valid signal that has just come now counts as hearing.
- **The query made some simulated farms write their last tick to the history, and not others.** `verify` then missed their reports. All now write it.

## Why it was taken out

An independent check found these.

- **The gain was the simulator's.** The query follows a signal on one ordered connection, so a real farm that gets it has just had the signal. The `deaf` fault dropped the one and delivered the other.
  A farm whose line is down can't answer. I had turned down the first option above for resting on the faults file, and then rested on it myself.
- **P5.** Where a farm's connection limits its award, the connection less the returned kW is its mean load in that hour. True loads of 80 and 94 kW read as 81.3 and 95.3. My attack had looked only at changes from the usual.
- **P8.** The return was a part of the battery's kW. After a battery was relisted from 50 to 200 kW, a new owner passed on 94 kW for the 23 that were freed.
- **P7.** A liar that the sum had left out could add its battery's 50 kW to others' awards, on a connection of 20.
- **P8.** The overlap after an old disk and a takeover, above, lasts for up to 30 s.

The last three could be mended. The second can't be wholly: any figure that says what a farm's award was depends on its load. It would have to go through a secure sum, which a farm with no line can't join.
The live sum could instead add up the awards of the farms that do hear. That would serve for lines that are down too. It needs a second value in every report, and noise that only raises the total. It was not tried.

Its tests went with it: `live_loop/test_returned_awards.py`, one in `coordinator/test_signal_sender.py`, and three planted bugs. `verify` again holds each farm to the award for its own bids.

## Without it

Seed 0, just after its removal. None had a breach, a fault or a farm worse off.

| two meters | window | autumn | winter | january | mean of those | small | drift |
|---|---|---|---|---|---|---|---|
| measured | .887 | .921 | .934 | .877 | .905 | .913 | .925 |
| target | .91, missed | .90 | .91 | .85 | .93, missed | .87 | .96, missed |

With no meter, `window` gets .863, `small` .701 and `january` .763. Deaf farms' awards are 0.04 of the 0.075 that `drift` loses with meters.

One more change was then tried in studies: 0.9 of a change in load moves the award, and half of the last hour's excess counts as usual.
It gained .004 on `january` and on `win50`, and lost .005 on `small`, so it was not kept.
