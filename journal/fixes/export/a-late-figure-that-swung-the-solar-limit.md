# A late figure swung the limit on solar

Date: 2027-01-09. Area: export. Test: `tests/control/test_export.py`.

**How it showed.** An independent check of the caps, on the real programs, delayed the solar figure by 5 s. A quarter-hour's export was 120% of the cap.

**Cause.** The limit went by one sample's `grid - battery + solar`. Each change of the limit came back as a false change in demand.

**Fix.** The demand is taken to have stayed, as far as recent figures, limits and setpoints can explain the meter. With a steady load the truth is always in that range, so the estimate never moves away from it. That can hide a real fall for 33 s, so the farm also makes up what its meter shows beyond its leave. Export is now 98% of the cap, with either figure late. A check of this fix then saw the battery swing behind its own late figure, so the surplus that it stores goes by the same demand. With all three figures late it still swings, and the mean holds.

The lowest demand of the last 33 s was the first idea, and was not built: each rise of the limit looks like a fall in demand, which takes the limit down again.

**Test.** `test_a_late_figure_leaves_export_steady_at_the_share`, and a seeded test with clouds and switched loads, in `tests/control/test_export.py`.
