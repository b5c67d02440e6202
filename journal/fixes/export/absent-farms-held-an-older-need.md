# Export passed its cap while farms with a signal could have held it

Date: 2027-01-09. Area: export. Test: `tests/sim/test_small_export_caps.py`.

**How it showed.** Random studies by the developers found it. With two of ten farms cut off, export was up to 26 kW under a cap of 10, for two hours.

**Cause.** A cut-off farm exports [what an import cap may need](import-caps-that-need-the-sun.md). Three things made that worse than it had to be.

- The others made no room for it.
- The owner reserved for the last round's need, while the farm went by an earlier and higher one.
- Where only the reserve for absent farms filled the import cap, each signal gave all the missing export again, before any reading showed the last.

**Fix.** The check remembers the highest need that a farm may hold. While such a farm is absent from the live sum, its export counts as measured, and the others [shed](small-export-caps.md) as far as the import caps have room. A shortfall that only absent farms make is closed by a quarter in each signal. That study is now over its cap in one quarter-hour, by 2.6 kW, and not in eight.

**Not done.** The need could be lowered by each sunny farm's own demand, which its sun covers first. But that slack is all that covers load which last week did not have, and the import cap comes first.

**Test.** `test_with_no_meter_farms_make_room_for_the_solar_that_absent_ones_may_export` in `tests/sim/test_small_export_caps.py`.
