# Both pages left the export cap out of their reasons

Date: 2027-01-09. Area: export. Test: `tests/farm/test_reason.py`.

**How it showed.** A reading of the pages found it. A battery that charged against its plan, to hold the export cap, was said to charge "to reach the level that it planned". One that was kept from discharging was said to wait for a better price. On the operator's page, three alarms about that cap gave the bare verdict "Alarm".

**Cause.** Neither had words for it.

**Fix.** The farmer reads "to keep the feeder's export under its cap", and the operator "Export cap at risk".

**Test.** `tests/farm/test_reason.py` and `tests/page/test_standing.py`.
