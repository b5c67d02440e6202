# A run and its study drew different noise

Date: 2027-01-05. Area: tests.

**How it showed.** `test_a_run_follows_its_study…` allows 2% between a run's charging and its study's. Nine runs gave five totals, from 0.989 to 1.002, and two studies
with different noise are over 2% apart in 14% of pairs. So it could fail by chance.
Found by an independent review of 2ad6c1b.

**Cause.** A sum's noise is seeded by every farm's values. A takeover lasts a varying number of steps, which changes the last hour's draw, and so every later sum has other noise.

**Fix.** The test was wrong, and not the system. Its study is now given the noise that the run had, as `verify` recomputes it. The faults, fleet, seed and the 2% are the same.
Four runs on a busy machine gave 0.9991 to 0.9995, so the 2% is now all left for a real difference.
