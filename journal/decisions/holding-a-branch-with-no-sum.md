# A branch with no sum is held by its farms, each to a limit from their declared peaks

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_tree.py`.

## The problem

Half of a real feeder's limits cover under eight farms, and no sum may (P5). Their caps must hold all the same, with each farm at its declared peak and any one at its connection.

## The options

Each was scored before anything was built. The figure is the saving of a perfect-foresight plan inside the option's limits, over that of one plan under the group's joint cap. Each row is 12 random groups over three days. The cap is a multiple of the group's highest summed load in three weeks.

- **Surplus only:** no charging from the grid.
- **Shared room:** a farm may charge up to its bound and its part of what the bounds leave of the cap. If they leave nothing, it stores only surplus.
- **Chosen:** the same, but with no room its limit is its bound less the whole shortfall. A breach needs one farm to be charging, and that farm is not at its peak.
- **Fixed:** the cap is split by shares, and each farm charges up to its part.

| fleet | farms | cap | surplus only | shared room | chosen | fixed | groups that fixed limits can breach |
|---|---|---|---|---|---|---|---|
| synthetic dairies | 1 | 1.8 | 0.32 | 0.38 | 0.95 | 1.00 | 0 |
| | 3 | 1.3 | 0.38 | 0.38 | 0.46 | 0.94 | 7 |
| | 3 | 1.8 | 0.31 | 0.38 | 0.83 | 1.00 | 0 |
| | 3 | 2.5 | 0.37 | 0.87 | 0.99 | 0.99 | 0 |
| | 5 | 1.8 | 0.34 | 0.34 | 0.51 | 0.94 | 0 |
| | 5 | 2.5 | 0.35 | 0.93 | 0.96 | 0.97 | 0 |
| | 7 | 1.8 | 0.36 | 0.36 | 0.53 | 0.89 | 0 |
| measured homes | 1 | 1.8 | 0.39 | 0.54 | 1.00 | 1.00 | 0 |
| | 3 | 1.3 | 0.48 | 0.48 | 0.53 | 1.00 | 9 |
| | 3 | 1.8 | 0.51 | 0.60 | 0.85 | 1.00 | 0 |
| | 3 | 2.5 | 0.51 | 0.75 | 1.00 | 1.00 | 0 |
| | 5 | 1.8 | 0.54 | 0.54 | 0.66 | 1.00 | 2 |
| | 5 | 2.5 | 0.48 | 0.89 | 0.93 | 1.00 | 0 |
| | 7 | 1.8 | 0.50 | 0.50 | 0.55 | 1.00 | 2 |

The last column counts groups with a quarter-hour in the traces in which every battery charging to its limit passes the cap. The chosen rule had none. Fixed limits earn the most, but one farm's load passes its part while the others fill theirs. So they are outside the fault model, and are not used. The chosen rule gives up as much as half of the saving of a tight group for that.

## How a limit reaches a farm

It goes in each farm's own copy of the round's inputs. In the outcome, 10,000 farms' limits would have gone to every farm.

A farm may hold an old limit, since datagrams can work while its connection is down. The first design let limits rise only a round after others had fallen, which needed two rounds' figures in the state. The one built has one rule at the owner: a farm is signalled only if it was in the last sum, and what that round told it is not above its limit now. Such a farm has no fallback allowance, so with no signal it charges nothing from the grid.

The first bound counted the feeder's fallback allowance, as an absent farm's does. With a firm cap that left a transformer of three no room. It now counts only until the farm has heard a limit.

## Export

A branch's cap on export is split by export connection. A farm holds its part however long it is cut off, so adding a tenth farm while nine were away dealt out 110% of the cap. Parts now fall at once, and rise only into what no farm can still hold. A part of 0 had also been read as no limit.
