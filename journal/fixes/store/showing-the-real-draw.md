# Showing the real draw

Date: 2027-01-04. Area: store.

**Problem.** An independent check raised one farm's load until the feeder drew about 1,014 kW of 900. The page still said "Under the cap"
in green, and `status` exited with 0: both spoke only of the check. With a meter the owner knows the real draw, but only in its memory,
and the operator may ask any replica.

## From the owner to any replica

| option | |
|---|---|
| the API asks the owner's worker | Not built. It needs a new connection to each worker, and a dead owner takes its breaches with it |
| add the figures to `progress/F` | Not built. That rests for ten seconds between rounds, and is one transaction for each feeder |
| **a key of its own, every second** | One transaction for all of a worker's metered feeders, beside its heartbeats. A record with one meter is 538 bytes. A feeder with no meter is neither read nor written |

The load on etcd with many metered feeders was not measured. By calculation 110 write 60 kB a second.

**When is a record stale?** Replicas' clocks may differ by two minutes, so the reader's clock can't say. The age is taken on the owner's own
clock, which its heartbeats carry, and the record must name the present fence. The page also ages what it holds.

## A change of owner

The first plan was to rely on the rounds' evidence alone. That has two holes. A breach would be lost if the owner died before the next round.
And neither owner would have 80% of the readings of the quarter-hour in which it changed, so a breach in that one would never be found.
So the new owner takes over the means from the record. That also gives its regulator the quarter-hour's mean so far. It takes over the meters'
names too, or the death of one meter in two would be forgotten. It doesn't take over a meter's doubt, which it judges afresh.

Run once on the wall clock, with three replicas, nine farms, and 640 kW posted twice a second against a cap of 600. The owner's replica was
killed in the middle of a quarter-hour. The breach of that quarter-hour was in `status` when asked 5 to 8 s after it ended, and in the next
round's alarms. Of 2,335 answers from the live replicas in 20 minutes, each had a reading: its age was 0.7 s at the median and 1.4 s at worst.
That age leaves out the second for which a replica may reuse its last look.

## What the screenshots showed

- "Meter in doubt" was amber in the afternoon, since a sunny feeder's reading passes through zero. It is now grey.
- On a phone the real draw came fourth, below learning. It is now second.
- The report's plots shrank until their labels couldn't be read. They now scroll.

## The report's money

On a 72-hour study of 60 spiky farms with a meter, an outside scorer gave a saving of 1,293 and 0.8325 of the optimum over the second half.
The report's scorer gives the same for that span, and 0.8326 if it ignores `cycled_kw`.

## What the meter less the sum gives away

[Security](../../../docs/security.md#what-the-meter-and-the-signal-give-away) has the figures. My first measure said that 70% of a middling farm among
900 could be recovered when 5% of the others were missing too, and 3% when it was missing alone. That was the shape that all dairy farms
share, which the feeder's total shows anyway. The benchmark now takes the total out first.

So the real draw now goes only in a round's first attempt, which removes the gain from repeated sums. Not tried: one value for the hour instead of four.
