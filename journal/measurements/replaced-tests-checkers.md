# Tests of the checkers that the closed loop replaced

Date: 2027-01-08. Area: tests.

For an independent check. Each old test planted a bug in a mechanism that is gone. The planted bugs now run on 14 like farms, which have room for a
fallback allowance, and those of the hourly round leave out the live sum.

| old | why it went | new |
|---|---|---|
| `tests/verify`: no reserve; none for absent farms' charging; none in a sale | the terms changed | the same three, in `constraint.py` |
| no design event; no room for the worst day; none for a sale's worst day | awards now fit the mean | no design rise; no guard; no room for a sudden cut; the allowance fits only the mean day |
| an allowance is raised, but not its sum | one candidate | it is raised, but not its terms; it is more than the room; a version's is not cut to the check's; a term is not stored |
| `test_the_design_event_is_replayed_for_absent_farms` | no event is replayed | every run holds absent farms' true weeks, with the rise, against the allowance; the schedules' `no_reserve` must break that |
| every price passes; a sale is published without passing; it goes beyond its reserve | one sale | a sale is published without passing, which must break both the stored terms and the true mean |
| the checked peak leaves out the bold total | | the checked peak is too low |
| the last hour leaves out the battery; no mask on it; no noise on the bids | no last hour; one section of noise | no mask and no noise, which are judged in every section |
| a signal never lapses; bold with no signal; beyond its award with no signal; a replay is taken for new | | a grant never lapses; the award is used with no grant; a lapsed farm jumps to its allowance; the replay |
| a signal is not bound to its outcome, here and in the schedules | a signal names no round | none: each step is held to the award of the outcome that the farm holds |
| no give-back | a lapse asks for nothing back | none |
| the level is ignored; one above 1 is sent, or used | no level | cuts and discharge are ignored; a farm takes twice the increment; a signal is signed for another feeder; increments in flight are forgotten; no guard |
| a signal from one meter releases bold | | one meter releases the awards; any signal releases the award |
| schedules: a withdrawal is ignored | no withdrawals | a cut is ignored |
| `test_a_battery_that_ignores_its_ceiling_is_caught` | limits are judged by step | it falsifies the steps too |
| `test_a_metered_run_shows_its_meter_and_counts_its_cycling`: the plot of the level | | the plot of the grants |
