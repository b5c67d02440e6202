# A lasting jump was reported twice

Date: 2027-01-05. Area: cap-check. Test: `tests/limits/test_reported_peaks.py`.

**How it showed.** The study `window connections jump` published 90% of its rounds, where 2ad6c1b published 98%. One site draws 1,500 kW more, far beyond its listed connection.
Its reported peaks climbed to 2,048 kW in two days. That excess is reserved for in closed slots too, so the evening milking was forecast over the cap, and rounds were refused.
Who found it was not recorded.

**Cause.** [To hide when a new load ends](updates-in-the-clear.md), a farm keeps its highest rise of the last day, and added that to its usual peak. But the usual peak is the week's mean,
which takes in a seventh of a lasting load each day.

**Fix.** Beyond the connection, the rise is added to the peak of the five days before it can have begun. No peak is under the true one. The study now publishes 334 of 336 rounds, with no breach.

**Test.** `test_a_lasting_load_beyond_the_connection_is_reported_once`, in `tests/limits/test_reported_peaks.py`.

**Cost.** None was seen. `window hostile` publishes 86% of its rounds, but it did at 2ad6c1b too.
