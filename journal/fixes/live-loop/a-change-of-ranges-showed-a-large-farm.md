# A change of ranges showed a large farm's draw

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_what_is_said.py`.

**How it showed.** Found by an independent check of [the fix for a hidden overload](an-overload-hidden-by-floors.md), on the real programs. A temporary cap put the sum over the cap, the owner dropped the floors, and the sum stepped by the floor less the draw of the one large farm. That gave 38 kW for a true 40.

**Cause.** The fix tried to tell a lift from load. An idle large farm beside a nearly full feeder gives the same sum as a busy one on an overloaded feeder. They differ only in that farm's draw, so whatever treats them differently shows it. A second masked value, a slow change of floors and a farm that corrects its own reports all end in that difference. They were thought through, and not built.

**Fix.** Ranges go by the roster alone, and the owner acts on the sum as it is. The other sound design, with no floors, shows 69% of a large farm's variance all the time, and cost up to 29% of the saving.

The lift is narrowed in two ways. The guard is at least the export of any site that is listed to export more than it imports. And each kW of floor costs 0.2 kW in the choice of the guard, where it cost 0.1. From the traces of seed 7, with idle batteries, as parts of the cap:

| cost of a kW of floor | 0.1 | 0.2 | 0.4 | no floors |
|---|---|---|---|---|
| `small`: most lift; mean room lost | 0.11; 0.24 | 0.09; 0.23 | 0.04; 0.23 | 0; 0.26 |
| `quarter` | 0.41; 0.34 | 0.38; 0.33 | 0.20; 0.34 | 0; 0.47 |
| `summer` | 0.62; 0.40 | 0.52; 0.38 | 0.37; 0.38 | 0; 0.57 |
| variance shown of a farm ten times the others | 23% | 30% | 38% | 69% |

0.2 loses the least room, and higher costs show more of the farm. On 14 fleets, at every cost, the lift put no quarter-hour over its usual cap.

**Test.** `test_no_step_in_the_sum_shows_a_large_farms_draw` and `test_no_draw_of_a_large_farm_hides_an_overload` in `tests/live_loop/test_what_is_said.py`.

**What stays open.** Where load is within the lift of a cap, as under a deep temporary cap, batteries discharge and an alarm is raised with no overload. The alarm says "may have been", and names this cause. In a real overload, batteries give more than is needed. A second reader found the argument above to be a trade-off and no proof: it shows only that something of the farm must leak.

A second check showed this at 84% of the cap, on a feeder with branches whose two sound meters said that they were not over it. [Their word now counts](a-lift-that-two-meters-deny.md).
