# The deployment guide's test failed by the minute at which it began

Date: 2027-01-09. Area: tests. Test: `tests/deployment/test_guide.py`.

**How it showed.** CI failed at the guide's last step, where batteries must charge within two minutes. Three runs whose clocks jumped near the turn of a quarter-hour passed. Three that jumped in its seventh or eighth minute had a cut of 100%, with over 200 kW unused.

**Cause.** The test puts every clock forward by four hours, which to the owner is an outage of that length. Since [a surge that no owner saw](../live-loop/a-surge-that-no-owner-saw.md), the minutes of a quarter-hour that had no live sum count at their worst, so charging waits for its end. The test passed only if that end was near, or the quarter-hour had just begun.

**Fix.** The hold is right: nothing shows what the feeder drew in those minutes. So the clocks now land at the start of the same quarter-hour as before. The test's limits and assertions are unchanged.

**Test.** `tests/deployment/test_guide.py`. The hold and its end are in `tests/live_loop/test_handover.py`.

**Cost.** With no meters, charging resumes up to 15 minutes after an outage of every replica. `status` shows the cut, but not this reason for it.
