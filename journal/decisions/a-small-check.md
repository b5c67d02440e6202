# A small check

Date: 2027-01-08. Area: cap-check. Test: `tests/limits/test_subtraction.py`.

## The problem

With no meter the feeder ran blind for an hour, so the check had to foresee everything. It had ten terms, a search over four candidates and 1,930 summed values.
Twenty-one of its bugs were open, and on measured homes it saved 0.13 to 0.28 of the optimum. Once every feeder is measured every 10 s, the check has two smaller jobs:
to say what a farm may do when nothing is measured, and to share out the room.

## What it is now

The fallback allowance fits each of the last seven days with the design rise on top, and the awards fit their mean. Both are linear, so there is nothing to search for.
`core/limits` went from about 2,830 lines to 1,200, and the sum to 268 values. The check remembers declarations, the week's highest allowances, batteries that
absent farms may still go by, the usual price and the room for sale. It remembers no sum.

## The choices

Shares are of the optimum, from one `study` each on seed 0. `small` is 30 measured homes, and `january` 30 factories. Runs that should be alike differ by about 0.01.

### Seven days in few values

| option | values | verdict |
|---|---|---|
| every quarter-hour of every day | 672 | Each value is a reading, so the live sum subtracts from it exactly |
| the nearest hours, with the other slots remembered from earlier rounds | about 100 | A new feeder needs a day to fill them, and each is of another set of farms. That state bred most of the old check's bugs |
| each farm's own highest of the week, by slot | 96 | Spiky farms' highest days don't coincide, so it is far above any day |
| **each farm's highest in 90 minutes, on each day** | 112 | No state, and a bound on every quarter-hour. The design shift takes the highest of two hours anyway |

Only the last was built.

### What the sale leaves unsold

| with no meter | small | january |
|---|---|---|
| the guard is neither sold nor planned on | 0.669 | 0.701 |
| it is both sold and planned on | 0.661 | 0.693 |
| it is sold, but plans and bids' ceilings leave it out | +0.034 | +0.004 |

I tried the second, saw no gain, and kept the first. That was the wrong conclusion: it changed two things. Plans that count on the guard's room put off charging that they
can't then do. Selling it only lets the live loop pass on what an idle or deaf farm leaves. The third is in use; its gains are from a separate pair of runs.

With two meters, uninstalled sites and farms never heard are not taken off the sale either. At their connections they would stop all charging in a roll-out, and the meters see them.

### A round with no sum

It used to give a firm allowance from the peaks. With none, a metered feeder of under eight farms would never charge. So farms get the room that their usual peaks leave, evenly.
That figure also sizes plans and the next round's bids. So a candidate needs nothing from the last sum, and a policy is only its parameters and one row.

### A farm that was left out of the sum

It can't know that its bids came too late. The old check reserved its highest possible bid, and counted missed sums to reserve less for farms that were cut off.
Now the outcome lists the farms that were left out, at four bytes each, and they have only their fallback allowance. About 0.5% of farm-hours are affected.

### A farm that has lost its readings

The plan was for it to sit the sum out. Then a new co-op would have no sum for its first day. It stays in, and counts at its connection on every day
at each time that it has no reading for. The owner needs no update from it to be safe.

### Storing one's own surplus

With the firm cap at half the cap, most small feeders have no fallback allowance. A farm that missed the signal would then export its sun. So an allowance of 0 lets it store that,
if the worst day's demand with the design rise fits the known cap. It ends at the first missed round, since a cut could come unheard.

### The noise

One-sided exponential noise has a sharp edge, so many looks at one value find it quickly. Gaussian noise needs a margin of five deviations to keep P3, which is 7.5% of a small cap.
The sum of three exponentials has no such edge, can't be negative, and costs 1.7 deviations. It is in use.

That margin is what `january` with two meters lacks: it gets 0.849 and 0.843 on two seeds, and 0.861 and 0.856 if the noise's mean is taken off the bids' sums. But the awards could then be over the week's mean, which breaks P3.
Taking it off the headroom alone, which only plans go by, gave 0.848 and 0.844.

### New batteries

I first reserved old allowances only for absent farms. But a farm can be in the sum and then miss the outcome. When 30 farms joined 10, the 10 could keep an allowance that was
sized for them alone. So the first round with more batteries gives no allowance where it would be lower.

### Signers that repeat the inequality

Not built. A replica with a stolen key writes the sum and the roster too, so the arithmetic would pass. It needs keepers' signatures on their totals and the co-op's on the roster.

## What it saves

No run breached, and no farm was worse off.

| | small | january |
|---|---|---|
| no meter, before | 0.28 | 0.54 |
| no meter, seeds 0 and 1 | 0.674, 0.679 | 0.703, 0.689 |
| two meters, before | 0.85 | 0.81 |
| two meters | 0.891 on seed 0 | 0.849, 0.843 |

These gains are those of the whole closed loop. The check can't be run without it.

## Privacy

The last hour's draw is out of the sum, so nothing in it subtracts from a meter. The live sum is a new thing to subtract. Here is the part of the most variable farm's
variance from day to day that replicas explain, if the live sum lacked it. The batteries are those of real studies, noise is averaged over all rounds, and the fit is in sample.

| fleet | batteries | a feeder meter alone | the 90-minute highs, less the live sum | the mean, less the live sum |
|---|---|---|---|---|
| 30 homes | running | 0.03 | 0.04 | 0.08 |
| | idle | 0.08 | 0.04 | **0.85** |
| 30 factories | running | 0.62 | 0.80 | 0.21 |
| | idle | 0.78 | 0.92 | 0.96 |
| `autumn` homes | running | 0.03 | 0.07 | 0.01 |
| | idle | 0.12 | 0.09 | 0.17 |
| 200 dairy farms | running | 0.02 | 0.10 | 0.01 |
| | idle | 0.02 | 0.13 | 0.21 |

I had guessed that a mean of seven days, with noise, would hide one. It doesn't: 168 rounds hold the same day, and their noise averages out.
More noise, or means by the hour, would cost every feeder 3% of its cap or more. So only the farm that was away pays. From its last sum to its next it counts in the mean as at least its
usual peak, if a round was held without it. With no noise and idle batteries, on 30 synthetic dairy farms, the attack fell from 1.00 to 0.10 (`tests/limits/test_subtraction.py`).

What still shows:

- An absence within one hour, and the week before a farm joined. The farm can't tell that a live sum ran without it.
- A farm that dominates its feeder, as in the factories' row. The highs are of demand alone, so they show about what a meter would with idle batteries.

The declared peak is new, and is one reading. So it is rounded up by a quarter, and all declarations now change only at midnight.
Load beyond a connection is still declared at once, in powers of 2.
