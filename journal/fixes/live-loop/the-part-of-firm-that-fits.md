# A lapse released the firm allowance to idle batteries, with no fall in price to warn of it

Date: 2027-01-06. Area: live-loop. Test: `tests/farm/test_signal.py`.

**How it showed.** [An earlier fix](a-level-that-rests-at-1.md) left it open. Other load took a feeder to 90% of its cap while batteries were idle. The signal was lost,
they started, and the draw was 146% of the cap until the next round (SIG-4).

**Cause.** The owner can't tell that load from batteries that charge on an ordinary night, and put it down to charging. So the level rested at 1, which sets no hold.

**Fix.** The owner need not tell them apart, since each farm knows what it charges. After a lapse a farm keeps that, and may add a part of its firm charging:

    part = (cap - the meters' error - usual load - the draw above the usual load now) / firm room

It is the least over this quarter-hour and the next four, which reach the next round. Room is left for farms that are away. It is 1 if the draw is no more than usual.
It is 0 if not all fits after a steep fall in price, as before. On an ordinary night the farms that charge keep their firm allowance, and the rest share what is left.

**The protocol.** The part is sent in the level's last step: `level = 1023/1024 + part / 1024`. Such a level takes nothing from charging while it is fresh.
A field of its own was not built. Farms of 0.3.0 would refuse a signature that covered it, and could not be steered. As it is, they take the level for any other
under 1, and keep to what they were charging, which is the safe side. An owner of 0.3.0 sends no level inside that step.
`withheld.json` gained `firm_part`. An older file reads as 0, and an older program skips it.

**Cost.** Such a signal is 16 bytes longer. Signals are also sent in more hours, and farms [write the hold](a-power-cut-under-a-signal.md) in more quarter-hours.
A farm that is cut off then keeps to its part until it is back.
With this fix and the one for [discharge before cheap power](discharge-before-cheap-power.md), a study of 30 measured homes with meters saved 0.853 of the optimum, against 0.852 before.
With many of them cut off for days it saved 0.662, against 0.656. Each is one run, with no breach, and both differences are within the sum's noise.

**Tests.** `test_so_do_those_that_start_with_no_fall_in_price` and those after it in `tests/live_loop/test_lost_at_rest.py`, and
`test_a_farm_that_was_idle_takes_the_part…` in `tests/farm/test_signal.py`. The batteries in `tests/live_loop/test_bad_meters.py` now take such a level for 1, as real ones do.

**What it leaves.** Load that discharging batteries hide is in no reading. If the signal is lost then, that is the known issue of a signal that is lost before the meters have shown a rise.

## Farms whose loads are light

An independent check had farms draw 10 kW where 27 was usual, beside other load. A firm limit bounds the draw, so their room was larger than the summed one that the part
was worked out from, and the draw went to 105% of the cap. A farm now takes the part of no more than its room at its usual load. The test is `test_a_farm_whose_load_is_light…`.

If the summed room fitted whole, the level was 1, which set no hold. That [was fixed later](a-lapse-at-level-1.md).
