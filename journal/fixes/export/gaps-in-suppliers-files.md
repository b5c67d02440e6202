# Three readers still took a missing part of the flow for zero

Date: 2027-01-09. Area: export. Test: `tests/farm/test_import_gaps.py`.

**How it showed.** Found by an independent check of the import. With no rows for a NEM12 file's main circuit, 2 kW was stored for 28. Home Assistant's silent battery sensors gave 56 kW for 26, and a silent export 0 for -36. Two sub-meters that failed on different days gave 2 kW for 26.

**Cause.** The rule for missing figures lived in the reader of plain columns. The others each added up what they had. Columns passed for day and night rates if each was often alone, however often they met.

**Fix.** Every reader notes its flows, and one function decides which missing figures are gaps. A row with no import and no figure for export is a gap, if the meter writes its zeros. At first that held for every meter, and a second check found that it dropped every midday of a farm that limits its export. It also found that Home Assistant's `unavailable` still passed for 0 in a long gap; it now never does, but for solar. A NEM12 channel is needed from its first reading to its last. Rates must seldom meet. A channel that stops for good is still taken for removed, since the file is the same.

**Test.** `tests/farm/test_import_gaps.py`, with a control for each layout.
