# Catching up spent the margin for a meter's error

**How it showed.** The test of a sudden load on the wall clock failed about once in 30 runs. The draw settled at 99.85% of the cap, and the loads' flicker crossed it. With meters 0.5% low it stayed over the cap for minutes.

**Cause.** After a quiet start to a quarter-hour, the draw could pass the aim by 1% of the cap, which is nearly all its margins together.

A smaller lift failed the test of slow batteries, and that had a cause of its own: it failed on 2 of 8 seeds with no change at all. An excess of 0.5% that outlasted a cut made the next cut fourfold. New load was then multiplied too, though no cut had failed on it, and the draw dipped to 65%.

**Fix.** The lift gives back only the margins that protect the mean, so it ends at 99.3% of the cap and has no figure of its own. Cuts and discharge escalate only for the part of an excess that has outlasted an answer.

**Test.** `tests/live_loop/test_regulator.py`. `--draw` now reaches the slow batteries' loads.

**Cost.** On 30 homes with seed 91, the share of the optimum moved by 0.002 or less. With 30 s batteries and switching loads, on 60 seeds of the model, the draw's median standard deviation fell from 3.9% to 3.3% of the cap.

**A test that was replaced.** With meters 15% low and a jump in demand, the worst mean is anywhere from 98% to 101.4%, by the seed, before and after this change. That is [an open bug](the-gain-check-passed-by-its-seed.md), whose test runs that case on 40 seeds. The same case on one seed had passed at 99.9%, and now gave 100.03%. In its place, four seeds must show a correction by a whole connection, which is all that SIG-8 allows.
