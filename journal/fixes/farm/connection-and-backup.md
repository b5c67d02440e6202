# A farm's connection and backup

Date: 2027-01-04. Area: farm.

An independent check found that 57 of 83 batteries took their farms above their own highest demand, one to 1.9 times it.
Nothing told a battery where the main fuse was. Sites now have `import_kw`, `export_kw` and `backup_kwh`.

## No default for a real farm

A guess from the share is wrong both ways, since equal shares say nothing of a farm's size. A guess from the history is
private, and a farm may have none. A warning is read once. The figure is on every connection agreement, so `init` and
`farms add` refuse a farm without it, and refuse 0, which might be meant as "no limit". `export_kw` follows `import_kw`, as a
fuse does. Only simulations size a connection from the traces.

## The check is left alone

The ceiling is cut to the connection, and the planner sees the battery above its backup. Both only lower the draw, so the
envelope still bounds it. The check could use them too, and hand out the headroom that they free. With connections 15% above
each site's highest demand, and a fifth of the battery kept at half the sites, an outside scorer gave these shares of the optimum
(`lowmere study` with faults, one seed):

| | synthetic, 200 farms | measured, autumn |
|---|---|---|
| before | not run | 0.696, with connections exceeded and backups spent |
| **the check unchanged** | 0.832 | 0.702 |
| the envelope cut to the connection, and need and reserve by usable kWh | 0.833 | 0.704 |

The last two had no breach and broke no limit. A gain of 0.001 to 0.002 doesn't pay for a reserve that shrinks when a
backup is raised at a farm that has yet to hear of it.

With no limits stated, three synthetic fleets of 200 farms and two measured ones saved the same as before, to the unit
(0.836, 0.979, 0.954, 0.688 and 0.474 of the optimum). On the autumn run above, the project's own scorer gave 0.700.

## The live controller

My first guess was that the lower ceiling would do, since no command charges above it. But the controller allows for a figure that is
late, and so can take a second rise in load for its own power of a moment ago. So whatever the meter shows over the
connection now comes off the setpoint at once, and stays off for 15 s.

With a 60 kW connection and a load drawn anew from 0 to 60 kW every 9 s, these of 90,000 samples were still charging over
the connection though the load had not just changed:

| | ceiling alone | with the rule |
|---|---|---|
| both figures on time | 2 | 0 |
| the battery's figure 6 s late | 7,085 | 268 |
| the meter's figure 6 s late | 17,805 | 13,990 |

A late meter can't show the excess in time, so **a connection is only as well kept as its meter is prompt**. With a late figure
from the battery, a command that raises the charging can still overshoot until the next sample.

Discharge tapers towards the backup over 45 s, so that a last command, which runs for 15 s, can't spend it.

## A low backup

The planner alone would refill it only when that pays, which on a flat tariff may be never. So it is refilled at any price, within
the ceiling. The last 2% of the battery is exempt, since a gauge in whole percent would otherwise cycle it for ever.
