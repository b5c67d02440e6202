# A branch's breach fired no Prometheus alert

Date: 2027-01-09. Area: live-loop. Test: `tests/coordinator/test_other_caps_shown.py`.

**How it showed.** An independent check of the operator's tools put a real scrape through the shipped rules.

**Cause.** The rule for `cap_breached` goes by `measured_breaches`, which counted only the feeder's own cap.

**Fix.** It counts branches too.

**Test.** `tests/coordinator/test_other_caps_shown.py`.
