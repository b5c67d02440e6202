# A small error in the owner's clock left a surge unpaid

Date: 2027-01-09. Area: clocks. Test: `tests/live_loop/test_changes.py`.

**How it showed.** Found by an independent check of the promises, on the real programs. A lone replica's clock was 20 s fast, and was set right after a surge. Charging resumed, and the quarter-hour ended at 934 kW of 900. With the clock left fast it ended at 908.

**Cause.** A step back started the regulator afresh, without the excess that a new owner would have inherited. And under a fast clock, idle seconds of the last quarter-hour counted towards making up for the surge. In the model that gave 100.5% at 20 s, and 106.5% at 100 s.

**Fix.** After a step back, the regulators of import, branches and export take the excess from the measured means. While the clock is in doubt by some seconds, each interval allows for that many more at the cap, up to two minutes.

**Test.** `test_a_step_back_of_the_owners_clock_does_not_forget_a_surge` in `tests/live_loop/test_changes.py`, and `test_idle_seconds_that_a_fast_clock_took_from_the_last_quarter_hour_pay_for_no_surge` in `tests/coordinator/test_close_clocks.py`.

**Cost.** Under a `clocks_differ` notice, a full feeder leaves 2% of its cap unused for an error of 20 s, and 13% at most.
