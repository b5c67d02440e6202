# Two meters that both read 4% low

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_studies.py`.

**How it showed.** Found by an independent reading of the known limits. They hold a full feeder at 102.8% until the gain check has enough probes, which takes hours.

**What was tried.** Readings were raised by 3%, less whatever the probes so far had ruled out. The study with such meters then had no breach. But every sound feeder pays it too: a full one ran at 95.7% of its cap instead of 98%, and 14 other tests of the loop failed. A proof would also say nothing of meters that go wrong after it.

**It stays open.** The fault model leaves out two meters that fail alike until that is found. Once it is, the bounds of the last two hours' quarter-hours are widened.

**Test.** `test_two_surprises_at_once[4% low]` in `tests/live_loop/test_studies.py`.
