# A lower export cap was not met while a farm was down

Date: 2027-01-09. Area: export. Test: `tests/limits/test_export_shares.py`.

**How it showed.** An independent check of the caps, on the real programs, lowered the cap from 900 to 300 kW with one controller dead. Export stayed at 340 kW.

**Cause.** A round held back only rises in shares. It dealt the others full shares, though the absent farm still held its old one. No signal could cut under a share.

**Fix.** A round deals only what is left after all that unchecked farms may hold. Export is now 289 kW.

A farm with a wrong meter can pass its share too. So if a whole cut has shown and export is still clearly measured over the cap, the signal withholds the shares for the rest of the quarter-hour. A reserve alone never does that. The new field is signed only when it is set, so the last release's farms take every other signal.

**Test.** `test_a_lower_export_cap_is_dealt_around_the_shares_that_absent_farms_still_hold` and a seeded test in `tests/limits/test_export_shares.py`; `test_shares_are_withheld_only_if_a_whole_cut_leaves_export_over_its_cap` in `tests/live_loop/test_export.py`.

**Cost.** After a cap is lowered, a round with no sum deals no shares at all.
