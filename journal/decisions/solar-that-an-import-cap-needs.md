# Farms are told the least solar that import caps need of them

Date: 2027-01-10. Area: export. Test: `tests/limits/test_needed_solar.py`.

## The problem

The import cap wins over any cap on export. But the live loop can spare solar only for a cap that it measures, and only from its own leases. Nothing measures a branch with no sum, and no lease covers a site's or a branch's cap on export. One such branch [imported 146 of 100 kW](../fixes/export/curtailment-that-overloaded-a-small-branch.md).

## Options

Only the last was built. The figures for the others are worked out by hand.

| option | why not |
|---|---|
| Bound curtailment by the farm's limit on charging | That reserves for any one farm at its connection. A lone farm with a connection of 160 kW and a peak of 30, under a cap of 100, would have to export 30 kW for a load that it never had |
| Count every farm at its declared peak, all day | Six dairies that peak at 69 kW at milking, under 300 kW, would each export about 50 kW at noon, whatever the cap on export |
| Put the need in the outcome, by branch | Every farm would learn each small branch's peaks, each adds 384 bytes, and a timed cut would wait for a round |
| Answer a request for discharge by releasing solar | It needs a measurement, and no alarm could come beforehand |
| A floor under each farm's limit on solar, sent with its own limits | Chosen |

## What was chosen

A farm with no panels counts at its declared peak. One with panels counts at its usual peak for that part of the day, and any one at its declared peak. What that leaves over the branch's cap is the floor for each of its farms, since nobody knows whose panels are large. For a summed branch or the feeder, the floor is the farm's part of what the week's worst day needed.

The floor travels as a `ChargeLimit` with no branch. A new field would have changed a farm's saved state, which 0.7.0 could then not open. A farm of 0.7.0 reads it as a limit on charging above its connection, and so ignores it.

## What it leaves

Two farms with small panels that are both far above their usual peaks can still overload a branch with no sum. So can load beyond any declared peak. Several sunny farms may each generate the whole need, so more can be exported than was needed.

## Why two of those stay

Both were looked at again. In each, a fixed limit on solar has to serve a load that nothing measures at the time.

**A site's own limit on import, once its computer has failed.** The inverter then holds one figure, F. With the load anywhere from `least` to `most`, the import limit needs F ≥ `most` − limit, and the export share needs F ≤ `least` + share. If the load's range is wider than the limit and the share together, no F keeps both. Operating envelopes are often that narrow. The higher F would pass the export limit on every sunny noon for which the controller is stopped, and the lower passes the import limit only while the load alone is over it. The lower is kept. A hybrid with no timer has the same conflict, with its discharge in place of the sun.

**Two rare peaks on a branch with no sum.** A farm's demand in any quarter-hour of last week was at most seven times its usual peak there, so that was tried on paper as a bound under the declared peak. For a dairy whose noon load is a seventh of its milking or more, it is the declared peak, which is the option rejected above.
