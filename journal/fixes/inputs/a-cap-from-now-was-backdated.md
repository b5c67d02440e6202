# A cap from now was said to have begun earlier

Date: 2027-01-10. Area: inputs. Test: `tests/timed_caps/test_steps.py`.

**How it showed.** In an independent check of the caps, one of 300 kW that was set at 12:11 was confirmed, listed and logged as from 12:00. The proof rightly had a mean cap of 741 kW for that quarter-hour, so the two disagreed.

**Cause.** Such a cap is stored with no start, so that no wrong clock can delay it. Only its quarter-hour was known.

**Fix.** It also holds the time at which it was set, which is only shown.

**Cost.** A cap's id is a hash of it, and 0.7.0 drops the field. So caps that are set before every replica is upgraded lack it, and are shown as before.
