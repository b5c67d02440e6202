# Meters that check the sum saw export at 178%, and nothing was curtailed

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_export_meters.py`.

**How it showed.** An independent check of the caps found it, on a feeder with a branch, two head meters, and 500 kW of a neighbour's solar that was not listed. The most that `status` allowed was under the truth.

**Cause.** A meter told only by how much it read over the sum's most, and nothing steered by its bit for the export cap.

**Fix.** Under an export cap, a meter also tells by how much it reads under the sum's least. That widens the bounds. It counts as measured, so it can [shed solar](small-export-caps.md), even [on one meter's word](one-meters-word-on-export.md). For export a meter goes by its highest recent reading: an independent check of the fix saw short dips in load give a sure `over`. Export that is within the sum's reserve shows only in the bit. While a meter sets that, the owner adds a fifth of the reserve in each signal, and gives it back thirty times as slowly.

**What failed.** Going by the last answer alone swung, and held 104% of the cap, since an answer is too low just after a cut. The highest is now kept, and given up as slowly.

**Cost.** Beside such solar, quarter-hours are at 60 to 95% of the export cap.

**Test.** The last in `tests/live_loop/test_export_meters.py`.
