# A cap that no farm could reach took all of an inverter's solar

Date: 2027-01-10. Area: export. Test: `tests/drivers/test_endings.py`.

**Found by** an independent check of the device fixes. A cap of 800 kW in three days, on a feeder whose connections add up to 621 kW, took an inverter with no timer from 40 kW to 0.

**Cause.** A farm gave up its share under any cap below the feeder's usual one, whether or not the shares fitted it.

**Fix.** The outcome's `export_cap_kw` is now the lowest cap that the shares fit, counting those that absent farms may hold and the sites that can't curtail. No type changed, so farms of 0.7.0 gain too.

**Cost.** A farm of 0.7.0 also scales its plan's export by that figure, so under a timed cap it may plan to store a little too little.

**Left.** A cap under that figure still takes the share to 0. Two remedies were worked through, and not built:

| option | why not |
|---|---|
| Scale each share by the two caps' ratio | It passes the cap by the part that can't scale: unlimited sites, and farms that never hear of it. Farms would need that figure, and the owner a record of who holds which, and both types are stored |
| Deal the usual shares from the lowest cap ahead | One hour at 0 kW would take every farm's share for the week, also where the inverter has a timer |

**Test.** `test_a_later_cap_that_no_farm_could_reach_takes_no_solar`, with the limits of a real round.
