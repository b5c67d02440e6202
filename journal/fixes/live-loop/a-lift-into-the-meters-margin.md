# Catching up spent the margin for a meter's error

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_regulator.py`.

**How it showed.** The test of a sudden load on the wall clock failed about once in 30 runs. The draw settled at 99.85% of the cap, and the loads' flicker crossed it. With meters 0.5% low it stayed over the cap for minutes.

**Cause.** After a quiet start to a quarter-hour, the draw could pass the aim by 1% of the cap, which is nearly all its margins together.

A smaller lift failed the test of slow batteries, and that had a cause of its own: it failed on 2 of 8 seeds with no change at all. An excess of 0.5% that outlasted a cut made the next cut fourfold. New load was then multiplied too, though no cut had failed on it, and the draw dipped to 65%.

**Fix.** The lift gives back only the margins that protect the mean, so it ends at 99.3% of the cap and has no figure of its own. Cuts and discharge escalate only for the part of an excess that has outlasted an answer.

**Test.** `tests/live_loop/test_regulator.py`. `--draw` now reaches the slow batteries' loads.

**Cost.** On 30 homes with seed 91, the share of the optimum moved by 0.002 or less. With 30 s batteries and switching loads, on 60 seeds of the model, the draw's median standard deviation fell from 3.9% to 3.3% of the cap.

**A side effect.** Probes became a little shallower, and a test with both meters 15% low went from 99.9% of the cap to 100.03%. The aim counts on the higher of two meters to offset part of their error, which is false once both surely read low. They now get a lone meter's margin. Where one farm could have faked the error, they don't (SIG-8), and [that stays open](the-gain-check-passed-by-its-seed.md).
