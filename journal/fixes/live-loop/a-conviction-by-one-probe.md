# One probe convicted two sound meters

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_gain_check.py`.

**How it showed.** Found by running the loop's tests under new draws. Where load jumped every two minutes, 9 of 120 runs of one scenario raised `meter_reads_low`, with a gain of about 0.65.

**Cause.** Load stepped during two probes of three. One of them had most of the weight, so it set the estimate and added little to the scatter.

**Fix.** A first finding must not rest on one probe. With any one left out, the others must still be two standard deviations low. Otherwise the probes go on.

**Test.** `test_steps_in_load_during_two_probes_of_three_convict_no_sound_meters` in `tests/live_loop/test_gain_check.py`.

**Cost.** A real error can take a probe more to find.
