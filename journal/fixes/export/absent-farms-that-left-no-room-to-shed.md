# Absent farms left no room to shed solar

Date: 2027-01-09. Area: export. Test: `tests/sim/test_small_export_caps.py`.

**How it showed.** Of 220 random studies by the developers, number 29 exported 10.07 kW for a quarter-hour under a cap of 10, while two of its ten farms were cut off. Every round had raised `feeder_needs_solar`.

**Cause.** Traced signal by signal at ff7ca128. The two farms exported 23 kW, their part of [the solar that the import cap may need](import-caps-that-need-the-sun.md). The export loop saw that, and asked the others to shed all they had.
But the import loop reserved 447 kW of its cap of 500 for the same two farms. So it let a signal shed at most 4%, and none once the others drew about 25 kW.

**Why it stays open.** The owner can't tell whether an absent farm exports 12 kW or draws its peak. More shedding would breach the import cap in the second case, and that cap comes first.
Later changes to the check cut the two farms' export to 19 kW, and this study now peaks at 6.2 kW. With an export cap of 0 it still has two breaches, of 6.1 and 5.2 kW.

**Test.** `test_the_export_cap_is_held_while_absent_farms_nearly_fill_the_import_cap` in `tests/sim/test_small_export_caps.py`, which is expected to fail.
