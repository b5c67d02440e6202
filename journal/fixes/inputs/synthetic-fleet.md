# Synthetic fleets, and reading fleet folders

Date: 2027-01-04. Area: inputs.

We have no real meter data, so `lowmere fleet` builds each farm from its machines (`fleet/dairy.py`).
Four farms in five milk twice a day in a parlour; the tank cools through milking and after it, and then
the wash water reheats. The rest milk by robot, round the clock, with three washes. Herds are lognormal,
from 25 to 3,000 cows. About two farms in three have panels, all under one sky. One in twelve has no
battery, shares are equal, and meters drop out now and then.

## Scale each feeder to its cap

The fleet must pose the problem: idle batteries keep under the cap, and uncoordinated ones break it.
Fixed figures per cow would give that only on average, and one large herd would swamp a test feeder of
eight farms. So each feeder has 50 kW of cap a farm, its demand is scaled to peak at 0.72 of the cap, and its
batteries' power adds up to 1.15 of it. The price is that a farm's size depends on its neighbours.

Peak over cap, lowest to highest of seeds 0 to 9. "Uncoordinated" charges flat out in the cheapest intervals.

| fleet | idle | uncoordinated |
|---|---|---|
| default: 900 farms, cheap from 20:00 to midnight | 0.67–0.71 | 1.60–1.65 |
| 8 farms, 8 days | 0.63–0.72 | 1.45–1.77 |
| `--drift`: load grows 25%, evening milking moves 2 hours later | 0.82–0.86 | 1.92–1.96 |
| `--market`: 5–12% of import prices are negative | 0.67–0.71 | 1.53–1.66 |

An outside scorer read the folders of seed 0. Farms planning alone inside their shares got 0.75 of the
optimum on the default fleet, 0.74 with drift, and 0.84 on a market fleet of 120 farms, so coordination
has something to win.

The model is too regular in one way, which a plot shows at once: farms vary independently, so the summed
demand is nearly the same every day. Only the sky and the drift move them together. A check on yesterday's
traces will look safer here than in a real cold snap.

## Size

100,000 farms on 110 feeders (9,927 farms down to 327) for 8 days is 77 million rows and 206 MB. On a busy
machine it took 9.5 s to generate, 8.6 s to write and 11.6 s to read. Reading peaked at 1.6 GiB, of which
the two arrays are 1.1 GiB, because traces are read in batches straight into place.

## What the reader takes and refuses

- It takes any timestamp unit, offset or ISO text, any row order, extra columns, missing rows, NaN and
  negative readings. A feeder without sites is left out, and so is a last hour that is not whole.
- It refuses traces of an unknown site, a repeated row, an infinite reading, a time off the 15-minute grid,
  and a gap in the tariff during the traces. Each could be skipped, but the run would then quietly be of
  another fleet than its author meant. Unknown keys in a faults file are refused for the same reason.
- The tariff is checked against the traces' span before the arrays are made. Otherwise one mistyped year
  would ask for gigabytes instead of naming its row.
- CSV rows are numbered as an editor shows them, with the header as row 1. Parquet rows count from 1.
