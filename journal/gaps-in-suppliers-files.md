# Three readers still took a missing part of the flow for zero

**How it showed.** Found by an independent check of the import. With no rows for a NEM12 file's main circuit, 2 kW was stored for 28. Home Assistant's silent battery sensors gave 56 kW for 26, and a silent export 0 for -36. Two sub-meters that failed on different days gave 2 kW for 26.

**Cause.** The rule for missing figures lived in the reader of plain columns. The others each added up what they had. Columns passed for day and night rates if each was often alone, however often they met.

**Fix.** Every reader notes its flows, and one function decides which missing figures are gaps. A row with no import and no figure for export is a gap. A NEM12 channel is needed from its first reading to its last. Rates must seldom meet. A channel that stops for good is still taken for removed, since the file is the same.

**Test.** `tests/farm/test_import_gaps.py`, in which 8 of 15 cases fail without the fix. The rest are controls.
