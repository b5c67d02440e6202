# Small export caps were breached

Date: 2027-01-09. Area: export. Test: `tests/sim/test_small_export_caps.py`.

**How it showed.** Random studies by the developers found it. Of 220, with caps from 0 kW upwards and up to four times the usual sun, 13 had a breach, by up to 30 kW.

**Cause.** Two things.

- The loop's margin was 0.85% of the export cap, which is nothing at a cap of 0. The steps in load that it is for go by the feeder's size.
- Once every farm exported nothing, the loop had no more to take. It could not make up for an excess earlier in the quarter-hour, or for a neighbour that exports whatever it is told. Import has discharge for that.

**Fix.** The margin goes by the larger of the two caps. The signal's bit that withheld shares is replaced by *shed*, the mirror of discharge: each farm gives up a part of its export connection, down to all of its solar, and its battery takes that first. It begins only when a whole cut has left the feeder over its cap, or when the shares are known not to fit it. It uses at most a quarter of any import cap's room in one signal.

**What failed.** Shedding that ended with each quarter-hour was eased by the live sum's noise and never taken up again in time: 106%. Shedding by all of the import cap's room swung between 100 kW each way. A charged battery at first covered the load that shed solar had left, which undid it, so a farm that sheds below zero now discharges only as far as its leave allows, unless the import asks for more.

**Left.** Three of the 220. Two are [gaps in a trace](a-gap-that-counts-as-export.md). In the third, 2.6 kW over for one quarter-hour, [an import cap may have needed the sun](absent-farms-held-an-older-need.md).

**Test.** `tests/sim/test_small_export_caps.py`, and the tests of shedding in `tests/control/test_export.py`.

**Cost.** With two meters and a cap of 100 kW, export peaks at about 93 kW, not 98. Six such studies curtailed from 11% less to 4% more. A farm that curtails can now lose solar that it would have used itself, while a neighbour that can't is over the cap.
