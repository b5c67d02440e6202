# The cross-check missed a reversed meter under a wandering load

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_cross_check.py`.

**How it showed.** With a load that wandered by 3 kW, the battery exported for 270 s of 270. Found by an independent check of the fixes at the farm,
before any release.

**Cause.** Only a step after a steady load could be judged, and the step that was made as a test was no larger than the noise.

**Fix.** That step is now four times the load's recent swing, and is repeated until a clean step has been followed. Making it amid other steps accused
7 of 30 sound farms with late figures, so that is done only soon after a fault. Still open: a battery figure that sticks at 0 can go unnamed while its
steps are no larger than the load's own. It exported nothing in those runs.

**Test.** `tests/farm/test_cross_check.py`, with that case marked as open.

**Cost.** After a lasting rise in the draw, a discharge dips for one response time, at most once in twelve.
