# A lost meter's offset was multiplied, and emptied the batteries

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_lost_and_late_meters.py`.

**How it showed.** In the model of a feeder, an independent check of the live loop let one of two meters read too much by a fixed amount at a low draw, and then fall silent. When the load rose to 60% of the cap, batteries discharged to cover nearly all of it. In 0.7.0 they stayed idle.

**Cause.** [A lost meter stands in by its last ratio](a-low-meter-left-alone.md) to the other. 500 kW beside 100 gives a ratio of five, so a true 600 kW was steered as 3,000.

**Fix.** The ratio still stops charging. Discharge is asked only for what both the ratio and the difference show.

**Cost.** If the meter that is left does read a part of the draw, and the load has risen since the other was lost, an overload by load alone gets less discharge, or none. It is still told.

**The alarm.** The recorded mean and the alarms still went by the ratio, so they were false, and a new owner asked for discharge to make up for that mean. Now a difference that stays the same while the load moves by 4% of the cap, where a ratio would not, is kept as an offset. A ratio that gives over twice the cap only stops charging, as a meter that read so much would be set aside. Meters that read 20 to 85% of the draw still get the alarm at a true 105%.

**Still open.** If the load did not move while they differed, an offset in the lost meter and a low gain in the other give the same readings. The ratio then stands, since a missed overload is worse.
