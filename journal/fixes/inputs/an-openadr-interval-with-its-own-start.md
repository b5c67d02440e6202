# An OpenADR cap was stored for the wrong hour

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_events.py`.

**How it showed.** An independent check of the connectors sent a morning and an evening interval in one event. The evening's cap was stored straight after the morning's.

**Cause.** Intervals were laid end to end, and their own starts dropped.

**Fix.** An interval's start is obeyed. An active period that differs from the intervals raises an alarm. The first version compared only the ends, and would have refused ordinary events: OpenLEADR's server sets the period's length to the sum of the intervals', without the gaps. Either length now passes.

**Test.** `test_each_interval_is_capped_from_its_own_start_or_else_from_the_end_of_the_last` in `tests/openadr/test_events.py`.
