# Tests of `tests/cluster` that the closed loop changed

Date: 2027-01-08. Area: tests.

For an independent check. Each line says what a test asserted, what it asserts now, and why.

| test | was | is | why |
|---|---|---|---|
| `test_live_loop`: a run follows its study | the signal's level under 0.9 | held back for over half of each interval. It also runs with no meter, and the kill is in mid-tick | there is no level |
| every replica gone in mid-hour | signalled for at most a signal's life after a kill or pause; three metered runs | not at all after those; two runs with meters and two without | `signalled` is now the owner's own status, and a dead owner has none. `verify` judges each farm's lapse |
| a mixed fleet does what its study does | each battery within 0.01 kW of the study | **looser:** each feeder within 4% of its cap in every interval and 1% in the mean, and each farm's mean within 5% or 0.5 kW. It has feeders with two meters, one and none | every feeder now steers by a live sum, whose noise is drawn afresh. With two meters that sum sizes the first cut and times the test of their gain |
| a fault in mid-hour is refused with no meter | | deleted | such a fault is now allowed, and tested |
| `congested` fleets | sites with no battery drew up to 27 times their listed connections | they are listed at what they draw | load beyond twice a connection is outside the fault model of the live sum |
| `test_rolling_out`: farms cut off for over a day | charged over 3% of the cap in hours 25 to 27 | **looser:** the cap is doubled, and it is hours 25 and 26 | the fallback allowance now leaves room for a farm at its connection. **At this fleet's own cap it is zero, so cut-off farms no longer charge there** |
| `test_rounds`: a merge that is over the cap in sum is refused | the refusal's checked peak was over the cap | its reason is that no allowance of the rule's fits | a check now stores the terms of the highest allowance that fits, and not the candidate's |
| duplicate and stale uploads change nothing | at the fleet's own cap | at ten times that, with the same exact comparisons | where the cap binds, the live sum's noise makes any two runs differ |
| `test_apart`: parts carry on after a kill | 40 rounds of at least 0.4 s, with the kill after round 6 | 10 rounds, with the kill after round 3 | the rounds were there to pass real time, and each now takes seconds |
| `test_programs`: a first start compiles | named `load_jumps` and `worst_case` | names `proof`, `step` and `values` in their place | those modules are gone |
| `test_parts`: a paused worker's clock runs on | both workers were sent the time | the paused one is sent only the time, and the other the question | the runner's calls changed |

An independent check read these and found three gaps. Against the study, farms' timing errors that cancel now pass. The test of cut-off farms
doesn't assert that the unheard cap binds. And two unmetered fleets in `hard_fleets` pass without ever charging, so a loss of solar storage there goes unseen.

The live sum's noise decides when two meters are tested by cuts in charging. In one run that cost 12% of the cap for a quarter-hour, which its
study did not pay. The comparisons now give the study the run's full cuts, and the same run then differed by 0.5% at most on that feeder.
