# A power lost its unit after a signal that had none

Date: 2027-01-09. Area: live-loop. Test: `tests/openadr/test_events.py`.

**How it showed.** An independent check of others' specifications sent `SIMPLE` and then 30 MW. No cap was set.

**Cause.** OpenLEADR's parser stops looking for units at the first signal without one.

**Fix.** [Events are read from the XML](../inputs/an-openadr-id-read-as-a-number.md).

**Test.** `test_a_power_keeps_its_unit_after_a_signal_that_has_none` in `tests/openadr/test_events.py`.
