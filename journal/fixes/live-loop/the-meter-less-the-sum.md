# The meter less the sum reads a farm that is missing alone (open)

Date: 2027-01-05. Area: live-loop.

**How it shows.** On a metered feeder the sum holds the farms' real draw in the last four intervals, and the replicas hold the meter's readings. The difference is the draw of
whoever is not in the sum: a farm that is away, or a site that is not installed. An independent check read 71% of the variance of the largest of 15 homes. That breaks P5.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Tried: more noise.** 12 synthetic farms with meters, the largest cut off for four days, one run each:

| noise, of the cap | variance read | rounds published | saving |
|---|---|---|---|
| 1.5%, as now | 86% | 96 of 96 | 580 |
| 6% | 33% | 19 | 544 |
| 12% | 10% | 1 | 428 |

Noise that hides the farm has nearly every round refused.

**Why nothing else ends it** (argued, not built).

- The farm sends nothing, so no mask or rounding of its own can help.
- Comparing the meter with the sum is what finds two meters that both read low, and load that is no member's. That comparison *is* this difference. A load that is large enough to
  matter to the cap can't be both hidden from the replicas and reserved for by them. Leaving it out of the sum, or adding noise to it alone, trades P3 for P5, for months on a feeder with an uninstalled site.
- Even with no sum, the meter is the total of the draws. In the same studies it alone gave 12% of that farm's variance over four days, and 46% over the first two. For a farm that is most of
  its feeder's variance it gives most, and the live loop needs it exact (P8).

So a feeder can have meters, or this privacy for a large farm that is missing alone, but not both. Without meters it does not arise.

**Test.** `tests/secagg/test_missing_farm.py`, expected to fail.
