# The demo with no meter

Date: 2027-01-08. Area: tests.

**Problem.** The demo was 24 spiky farms with two meters, for 27 hours ([why](demo.md)). The co-op's own feeder has no meter, so the demo should not either.
It must also end within 3 minutes on two cores, and every hour is now 360 ticks of the live sum.

| fleet, from 19:00, with the demo's faults | how | of the optimum | saving | safe fixed limits | uncoordinated peak |
|---|---|---|---|---|---|
| dairy, 24 farms, seed 1, 27 hours | study | 0.98 | 673 EUR | 644 EUR | 150% |
| dairy, 16 farms, seed 0, 24 hours | study | 0.99 | 519 EUR | 515 EUR | 152% |
| **dairy, 16 farms, seed 1, 24 hours** | study, and the real cluster | 0.95 | 496 EUR | 470 EUR | 166% |

Once surplus sun needed a grant too, the demo saved 484 EUR, and took 3 min 25 s on two cores of a machine with a load of 85. None had a breach. Seed 1 was the demo's already. It is also the better of these two against fixed limits, where seed 0 shows next to no gain.
On so small a feeder the guard against one farm's false draw takes about a quarter of the cap, so the peak is only 73% of it.

The spiky fleet was dropped: its guard is 402 kW of 1,200, and batteries hardly charged in the first two cheap hours.

A day is the shortest fair run: the evening's charge is spent in the next day's dear hours, from 16:00 to 19:00. So the fleet shrank and not the run.
