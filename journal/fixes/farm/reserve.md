# The reserve for unchecked farms

Date: 2027-01-04. Area: farm.

**Problem.** Some farms are missing from every sum, and they still draw and charge. Early probes lost up to
0.15 of the optimum to a crude reserve. The coordinator knows only their public figures and six peaks each.

**Choice.** Reported peaks in the shape of the checked farms' load, plus all that the public battery sizes
would let them charge (`limits/reserve.py`). All four options are in 4f4d988; e1fe8f3 removed the losers.

## Options

One run each, seed 0, in the harness of `policy.md`, without learning and with 8% of farms unchecked. Savings
are over the last seven days. The last column is four days of `window` in which the quarter of the farms with
the most battery for their load go silent at 19:00, so that they still hold their allowance in the cheap hours.

| reserve | `window`, 900 farms | peak / cap | `drift`, 150 farms | peak / cap | large batteries silent |
|---|---|---|---|---|---|
| one peak for the whole day | 122,504 | 0.935 | 22,333 | 0.954 | not run |
| a peak for each four hours | 130,468 | 0.950 | 24,598 | 0.984 | not run |
| **those peaks in the fleet's shape** | 133,268 | 0.975 | 24,639 | 0.983 | 0.972 |
| the checked sum, scaled by peaks | 134,790 | 0.990 | 24,518 | 0.993 | **1.003, one breach** |

The crude reserve costs 8-9% of the saving. It is the highest of the six peaks, which are peaks of the mean
day, so a true weekly peak would cost more. The shape matters on `window`, where the cheap hours begin just
as the evening milking ends and the load falls by more than half inside one part of the day.

Scaling the sum earns 1.1% more on `window`, but it assumes that missing farms are like the rest, and it
breached when they were not. My first try at that case cut the farms off at 01:00 and showed nothing (0.979),
because they were in fallback long before the cheap hours.

## A hole in the chosen one

Unchecked farms were first taken to overshoot their ceilings in proportion to the checked farms. With the
quarter that has the *least* battery going silent at 19:00, and the whole fleet's routine an hour late from
20:00, that breached twice (1.004). Now each unchecked farm's load is also stressed against its own public
battery size, and the larger figure counts (d8dc527). The same run then peaked at 0.990, and saved 0.1% less.
The table above is from before this change, with the least need at 0.25.

## What is weak

- A battery's kWh stands in for an unchecked farm's need, which is about 10% too high on `window`. That
  overstates its charging, but also how much of a surprise its ceiling absorbs.
- Peaks are self-reported, and are only as fresh as the farm's last update.
