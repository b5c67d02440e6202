# A false gauge spent the backup once a hand-set reserve was lowered

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_backup.py`.

**How it showed.** Nothing reads back a reserve that was set by hand. With it taken away, a charge figure that wandered among seven values ran the battery empty.
0.5.0 had kept that backup. Found by an independent review.

**Cause.** [Resting the backup on the reserve](../../decisions/a-reserve-that-was-only-read-back.md) deleted [the count](counting-the-charge.md) for every driver, and gave the tests' batteries a reserve.

**Fix.** While the inverter does not confirm its reserve, the charge is counted again, in `farm/charge_count.py`. With a confirmed reserve there is no count.
The old count could stay too low for good, and idle a sound battery. This one mends itself:

| when | then |
|---|---|
| The gauge follows a long charge, and then a long discharge | The count takes the gauge's figure |
| The count runs out under a gauge that shows full | The controller goes by the count, and so charges. What a full battery refuses is counted in |
| The meter does not notice the end of a discharge that the power figure never showed | The battery had stalled, and that energy is given back |

An independent check found that a gateway's outage left the count behind, since the last charge figure stayed. Time with no power figure now counts as time away.

Steering by the count at all times was tried. It charged a full battery after a long outage, so the count steers only once it has run out.

The alarm for a stuck figure was also false for 7 of 50 sound gauges that were both late and coarse, in two days each. It now waits for twice the margin.

On more seeds of the tests' loads, none of 1,500 dead gauges spent the backup. Of 500 sound ones, with efficiencies from 0.92 to 0.98 where 0.95 is listed, one raised an alarm in two days.
A first version let a gauge stray by a tenth more while it followed the energy, and one sine in 600 dead gauges then cost 2 kWh of the 40.

**Test.** `tests/farm/test_backup.py` and `test_gauge.py` run with no reserve again, as they did for 0.5.0.

**Cost.** About 900 small writes on a day with a full cycle, on such farms only. A battery with less than its listed losses leaves a few kWh unused until its next long cycle.

**Still open.** With the reserve gone, a figure that is too high and yet moves with the energy is believed, on an empty disk, after an outage or after a cycle.
A battery that really holds that much gives the same samples, so a rule that refuses one idles the other.
