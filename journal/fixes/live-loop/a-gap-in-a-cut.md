# A gap in a cut was set against the wrong cap

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_steps_in_a_quarter_hour.py`.

**How it showed.** An independent check of the caps stopped the only replica during a 5-minute cut. Too little was made up, the mean was up to 690 kW under a mean cap of 667, and the proof gave a cap of up to 764.

**Cause.** A quarter-hour's cap was the mean over its measured time only.

**Fix.** `core/live/interval_caps.py` integrates the cap through gaps too. The meters' recalled mean, a gap's worst excess, the verdict and the proof all go by it.

**Cost.** None was measured.
