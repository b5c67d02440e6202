# A farm beyond its listing, and the range that a farm can prove

Date: 2027-01-05. Area: export.

Each figure is one run on one seed, with no meter unless it says so. `window` is a synthetic fleet with three cheap hours a night, and `autumn` is 269 measured homes.

## Load beyond the listing

An independent audit gave 200 farms tight connections, and then had one draw another 15% of the cap. The sum clipped it to its listing, and so did the reserve:
41 breaches at up to 110%, with every round passing. Our own tests missed it, because they sized connections from all the traces, the future included.

An honest farm with a stale listing and a liar send the same messages, so we can't keep both the cap and the others' saving. P3 comes first: the excess is
reserved for, the farm is named, and `lowmere farms overrule` ends that for a report that the operator knows to be false.

| `window`, 200 farms, 336 rounds | breaches | peak | of the optimum | refused |
|---|---|---|---|---|
| tight connections and a jump, before | 41 | 109.9% | 0.921 | 0 |
| now | 0 | 95.3% | 0.792 | 0 |
| four hostile farms in turn, one reporting 15 times its peaks for two days, before | 0 | 96.4% | 0.844 | 0 |
| now | 0 | 96.1% | 0.844 | 1 |

The refusal came while that farm was absent from the sum and counted at its connection: 10,046 of 10,000 kW in a closed slot, where the excess is not counted.
Run again with the narrower range, and with other changes to the check made since, the two cases gave 0.794 and 0.841, with no breach and no refusal.
On the 60 farms of `test_load_jumps.py`, a stale listing gave 26 and 20 breaches before, and none now.

What we chose, and the options that we argued against without running them:

- **The excess is a term of its own.** Simply not clipping the peaks would reach only absent farms. It would also add the spread, which doubles a single large
  peak, and count in closed slots, where one report could refuse every round.
- **It counts whether or not the farm is in the sum.** The hostile farm above never answers the check, but nor does an honest one that is cut off after its jump.
- **It asks no battery to discharge**, except to cancel the charging of farms that can't be reached. Otherwise one report would empty every battery.
- **The check remembers reports unclipped**, so a corrected listing is reserved for in full even while its farm is silent. That replaced a second table of farms.
- **The order is part of the feeder's roster, not of the farm's listing**, since the farm need not hear of it. It ends when `import_kw` changes.

We expected the false peaks to cost about 0.04 of the optimum. They cost at most 0.003, probably because peaks are by part of the day and the cheap hours
are when that farm draws least. A liar who chose its figures could stop all charging until it is overruled.

We also feared naming honest farms, since a jump is counted generously. On five fleets of measured homes and factories, with connections 15% above each site's
highest demand, the highest report was 0.97 of its connection.

## The range

A farm could prove any draw down to `-export_kw`, and a deployment's default for that is `import_kw`. But the worst case of a slot that is open for charging has
no sun, so no honest value there is negative. Its range now starts at 0. Closed slots and bold candidates keep the old range, since they are net of solar.

The farm with the largest connection claims the lowest values for 72 rounds. Intervals over the cap are in brackets.

| fleet | `export_kw` | before | now |
|---|---|---|---|
| `window`, 900 farms | `import_kw` | 102.9% (11 in 48 rounds; an independent check's run) | 99.7% (0) |
| | from solar | 100.2% ([earlier](../../measurements/cost-of-the-proofs.md#not-done-lies-within-range)) | 99.3% (0) |
| another seed, 48 rounds | `import_kw` | | 99.1% (0) |
| `autumn` | `import_kw` | | 90.7% (0) |
| | from solar | | 91.6% (0) |
| `window`, 60 farms | `import_kw` | 122.3% (37) | 105.0% (16) |
| | from solar, which this farm lacks | 104.2% (18) | 104.3% (12) |
| | 0 | | 104.4% (18) |
| the same, metered | `import_kw` | | 97.9% (0) |

What is left is the liar's own draw. We tried four of our own fleets for the regression test, for 48 rounds with the default export, and kept the quickest:

| farms, seed | the liar's `import_kw`, of the cap | before | now |
|---|---|---|---|
| 100, 1 (the test) | 11% | 110.2% (10) | 97.6% (0) |
| 200, 1 | 8% | 107.0% (11) | 98.9% (0) |
| 200, 2 | 10% | 109.8% (23) | **101.1% (2)** |
| 300, 1 | 5% | 99.9% (0) | 98.1% (0) |

**We kept `import_kw` as the default, and did not make it 0.** With the narrower range, 0 is no safer (104.4% against 105.0%, within the noise). And it clips the real
exports of honest farms, so the hourly comparison finds that a sound meter reads low, and stops using it. With no liar:

| metered fleet | rounds in which the meter was set aside, with `import_kw` | with 0 |
|---|---|---|
| `autumn`, 96 rounds | 0 | 20 |
| 29 factories in summer, 72 rounds | 0 | 18 |
| 60 farms on market prices, 72 rounds | 0 | 3 |

## A guess must not refuse a round

With the narrower range, the hard fleet `largest-batteries-never-heard` published 78% of its rounds, where it had published 82%; its test asks for 80%.
The range was not the cause. Farms that never reported are taken to fill the feeder to 95% of its cap, and the sum's noise adds about as much as is left. So
the closed candidate passed or failed by chance: every refusal was within 4% of the cap, on a feeder whose real load peaked at 68%. That guess now counts only
where charging is allowed, like load beyond a listing, and the fleet publishes every round.

## Two wrong choices, found by an independent check

- **Leaving the excess out of closed slots broke P3.** With one of 60 farms 1,350 kW beyond its listing, last week's mean day peaked at 3,743 of 3,000 kW, and
  all 8 rounds were published; with a true listing all 8 were refused. We had put P7 first. The excess now counts in every slot, and all 8 are refused.
  So one false report can refuse rounds until it is overruled. It still makes no battery discharge. The test that asked for the old behaviour now asks for this.
- **Its margin was smaller than the farm's own.** It had no time shift, and an absent farm's listed part was scaled by the others' shape. `lowmere verify` found
  the true worst case at 10,176 of 10,000 kW in 4 rounds of 34. The same run now keeps every promise.
