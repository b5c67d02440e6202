# Two kinds of sound OpenADR envelope were dropped whole

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_version_3.py`.

**How it showed.** An independent check of the connectors sent a repeating day of five-minute steps, and an event with 999999 for "no limit".

**Cause.** Eight days were always unrolled, past the limit on intervals. One bad value ended the reading.

**Fix.** As many days are unrolled as fit, and at least two. A bad value raises the alarm, and leaves the other caps.

**Test.** `test_a_day_of_five_minute_steps_that_repeats_is_stored_as_far_ahead_as_fits`, and the test after it, in `tests/openadr/test_version_3.py`.
