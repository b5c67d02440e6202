# What must act between rounds

Date: 2027-01-05. Area: live-loop.

**The problem.** The owner took its cap, meters and prices from the round's opening, and the signal's level meant "this part of the bold allowance" whatever
that allowance was. An outside check, with the real programs driving a plant of ten farms on the wall clock, found what follows from both.

| event | at 5bbb930 | at d0d35c6 |
|---|---|---|
| the cap is cut to 75%, or to half | the draw stayed over it, `status` showed the old cap, and a sound meter was blamed | over it for 1 s and 2 s; the new cap is shown, and no meter is blamed |
| the owner is killed | the new one raised the level from 0.68 to 1: 110%, and 10 s over the cap | 99.6% |
| a round opens | in one run of two, charging fell from 435 to 50 kW for 12 s | from 337 to no less than 323 kW |

Each is one run. With a 10% step in load as the owner is lost, the peak is 109%, for at most 6 s; it was 123%.

**What we chose.** The owner watches the caps, meters and prices, and acts on a change at once. A new owner starts from the last level, which was already in
the stored record. The level is lowered before the same level would release more; [the live loop](../../../docs/live-loop.md) lists when.

**What failed.** When power turns cheap, we first lowered the level only to what the unused headroom allowed. But batteries may be carrying the load just
before, so the draw says nothing of the room. Charging now starts from the firm allowance, as it does when farms leave their shares.

**Left.** A fall in price of under a tenth of the day's range is not anticipated, since lowering the level at every fall would interrupt charging.
