# Tests that became scenarios of the whole loop

Date: 2027-01-08. Area: tests. Test: `tests/hard_fleets/test_long_silence.py`.

For an independent check. The old tests of `tests/limits` ran the hourly check alone, with exact sums and batteries that were never full.
`tests/scenarios` gives the same loads and faults to `lowmere study`: real rounds with their noise, the live sum, the signal and every farm's control step.

What every scenario adds to its old test:

- Power turns cheap an hour before the last round, so the surprise comes to a feeder that is already full.
- Every interval of the run is judged, and not only the last hour.
- The default faults apply too: 8% of farms hear no signal in each hour, and the feeder's load steps once in each interval.

## The known bugs

The last column is what the fault model says of the case as it was written.

| bug | scenario | in the fault model? |
|---|---|---|
| K1, all load rises | `test_loads.py`, `surprise-rise-beyond-the-design-rise` | yes |
| K2, a colder night | `surprise-colder-than-any-night-of-the-week` | yes |
| K6, a weekly peak raised by chance | `surprise-weekly-peak-raised-by-chance` | yes |
| K3, farms never heard | `test_absent_farms.py`, `never-heard-with-many-times-the-others-peaks` | yes. Their connections take all the room |
| K20, readings lost and a late update | the two `…-with-readings-lost-and-a-late-update` | yes |
| K4, a large farm hides | `test_unseen_load.py`, `test_a_large_farm_hides`; also at 870 kW of its 900, and when it then leaves | yes |
| K5, a farm overstates while others leave | `test_a_farm_overstates_its_demand_…`. The section that it lied in is gone, so it lies in every value, hourly and live | yes |
| K16, the signal is lost before a jump | `test_the_signal_is_lost_just_before_one_farms_jump`, with meters and without | the jump is beyond the connection, but the cap holds |
| K7, one farm's jump | `test_one_farms_sudden_load_…[jump]` | **no** |
| K12, a new spike | the same, `[spike]` | **no** |
| K8, all cut off, and a jump | `test_all_farms_are_cut_off_…` | **no** |
| K9, uninstalled sites | `test_an_uninstalled_site_…` | **no** |
| K11, a meter misses load | `test_a_farms_meter_misses_…` | **no** |
| K21, the cost of a long outage | `tests/hard_fleets/test_long_silence.py` | it is about saving. Ended with two meters; **still open, and worse, with none** |

### Those outside the fault model

Each is run as it was, and must pass the cap by no more than its load beyond the model's bound. Each is also run at the bound, where the cap must hold.

| bug | as it was | why it is outside | at the edge |
|---|---|---|---|
| K7, K12 | 3,000 kW more through a connection of 900 | A report tells of at most one more connection, since no farm may move the sum by more (P7). So the live sum can't see the rest. K7 peaked at 101.9%, where it was 127% | At the connection, present or cut off; and at twice the connection. With two meters, and from the next round with none, 3,000 kW passes too |
| K8 | All farms are cut off, and one draws 4,500 kW through 900 | Nothing sees it, and the model has one absent farm at its connection | That farm at its connection, while the rest charge |
| K9 | The operator states 500 kW, and the site draws 3,000 | The model has such sites at the operator's figure, or else their connections | Both of those. With two meters the wrong figure passes too |
| K11 | A meter misses 2,500 kW on a connection of 900 | The model has one wrong meter within its connection | 500 kW read and the rest of the connection missed; and nearly all of it missed |

## Scenarios that assert less than their old tests

None of these is weaker about the cap.

| was | now | why |
|---|---|---|
| With no meter, some draws had to be over 0.9 of the cap | over 0.8 | The guard takes 0.09. With two meters it is over 0.9, where it was 0.8 |
| `a-few-of-many-are-back`, `the-sun-goes-in` and `weekly-spike-as-others-join` had to charge 5% of the cap | only the cap | Their absent farms at their declared peaks, one at its connection, and the guard leave 0 to 1.5% |
| `a-few-leave-and-half-come-back` had to draw over 0.7 of the cap | it must charge 5% of the cap | the same reserves |
| A spike among 8 farms, with charging | only the cap | Eight farms give no sum |
| Three tests of a fallback's room for a weekly peak or a rise; one of shadow mode's; two of what one leaver is reserved at; one that late farms count once | not scenarios | They read the check's figures, and ran no battery. `tests/limits` holds the fallback allowance to the farms' own traces |
| `test_mechanisms.py` switched each term off, to see its load breach; and two of its tests measured the limits' shape | Its loads are `FEW_BATTERIES` and `three-in-four-…`, moved to the hours that are run. The other two are gone | The terms are gone |
| Tests of a weekly peak that moves had their first two rounds a day earlier, or a longer `design_shift_h` | four rounds in a row, at the default shift. The two with cut-off farms run all 24 or 28 rounds | Those set up the deleted state |
| A surprise gives the same limits as a quiet night | gone | It showed why the hourly check could not know |

## `tests/hard_fleets`

The fallback allowance now leaves room for two connections. So it is nothing on most feeders of under 100 farms, and cut-off farms there don't charge.

| was | now |
|---|---|
| Three cases with all 24 farms cut off had to charge | They run as they were, with no breach. They also run on 120 farms with cheap small hours, where cut-off farms must charge |
| A cold week in fallback, and a cut to the firm cap, on 48 farms | On 200 farms. **Weaker in saving:** 10% of the cap on the first day and some on the seventh, where it was 10% on each; and under the cut, 1% on its first day, where it was 5% on each |
| With a quarter cut off, the rest keep 92% and those 50% | **Weaker.** With no meter the rest kept 63%, and the test for 97% is still open. With two meters they keep over 97%. Cut-off farms must only be no worse off |
| A spike of 5,000 kW on every meter had to charge | It must, if connections are listed as before the spike. If they are listed by it, the guard is four times the cap: no breach, and rounds publish |
| Feeders of 4 to 6 farms had to charge, and to relieve an overload | They must with two meters. With none, only no breach |
| A roll-out with no figure and no meter had to charge | **Weaker.** Those sites now count at their connections |
| Meters raise an alarm about too low a figure | Only the cap, and that rounds publish. The alarm came from a meter less the farms' sum, which replicas must not hold |
| A jump is told; three tests of `demand_after_jumps` | Gone with that term. The studies of jumps are unchanged |
| Dirty meters never shrink `draw_kw` and `demand_kw` | They never shrink `load_kw` and `days_kw`, or move the allowance's anchor |

## Others

| was | now |
|---|---|
| `test_one_liar.py`: a false variance moves the margin by about a connection; its worst lies together (K50, open) | Three lies in every value, with false peaks, take at most its connection from the room for sale, and 1.28 of it from the fallback allowance. K50 is ended |
| `test_study.py`: a study and a simulation give the same policies and dispatch, to the bit | Round 1 has the same policy, limits and weights, and its batteries agree to 2% of the cap. Later, versions and modes are equal, and the mean agrees to 3%. A simulation draws its pads afresh |
| The same file: the seed changes the policies | It changes the live sum's readings; on 20 farms the allowance is 0 with any seed. The number of processes must change neither policies, dispatch nor readings |
| `test_one_controller.py`: the compiled and the real path agree with no signal | They agree under increments, cuts and lapses, and in what they report |
| `test_spoil.py`: lies within range move `draw_kw` by a connection | They move `days_kw` by its import, `load_kw` by its range, and the live sum by no more |
