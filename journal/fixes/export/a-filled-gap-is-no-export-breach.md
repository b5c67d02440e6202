# A study counted a filled gap as an export breach

Date: 2027-01-10. Area: export. Test: `tests/sim/test_small_export_caps.py`.

**The problem.** A gap in a trace is filled from both sides, with no sun that the farm could curtail. A real farm with no reading limits its solar. In 1 of 220 drawn studies that export alone passed the cap, and was reported as a breach.

**Fix.** Such a quarter-hour is `may_be_over`. The summary and the report show it, apart from the breaches.

Import is left as it was. A filled gap there stands for real load, which the check must reserve for, so excusing it would hide real faults.
