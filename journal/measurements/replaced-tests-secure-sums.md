# Tests replaced when the live sum came

Date: 2027-01-08. Area: tests. Test: `tests/meter/test_never_both.py`.

For an independent check.

| old test | now | weaker? |
|---|---|---|
| `secagg/test_missing_farm.py` (expected to fail): the meter less the hourly sum's last hour | The sum has no last hour. `meter/test_never_both.py`, and `limits/test_subtraction.py` for later sums | The bug is closed |
| `test_cheating_replicas.py`: `…single_readings_of_the_last_week` (expected to fail), and `test_two_hours_demand…` | `test_one_rounds_sums_show_the_last_weeks_readings_only_with_no_floor`, with the same 3 kW, or a third of the noise if that is more; and `test_asking_each_member…` | No. **But the live sum gives cheats a farm's draw anyway**: `test_live_hostile.py` shows it, as a stated limit |
| the same file: `test_a_design_event_takes_a_farm_no_higher…` | Gone: a check has no design event to ask for | |
| `test_masks.py`: `test_one_total_is_never_agreed` | `test_a_total_is_agreed_only_by_two_members…`, with real totals | No |
| `test_masks.py`, `test_sum_room.py`: ranges of demand, variance and excess; the longest check | Gone with those kinds of value. The largest roster is now one of draws, and the layout has one length | |
| `test_attacks.py`: the attacks on the design event's days, and on peaks that moved each hour | Days are attacked by their blocks' peaks, and peaks at midnight. Each still succeeds without its defence | No |
| `hostile/sums.py`: the noise's mean was 0.5 to 1.5 deviations | The same band about its new mean of 1.73 | No |
| `hostile/test_keepers.py`: after garbage from two keepers, the firm allowance is lower | There is none. Nothing is sold, and the fallback allowance is no higher | No |
| `meter/test_cluster.py`: a lone meter's reading is taken | It is not. Those tests add a second meter, and the one of two posting meters has a third, so that two are left | No |
| `meter/test_link.py`: the owner is told to forget a revoked meter | It is told which are left | No |

`benchmarks/cheating` is gone: it attacked single days and two hours' demand, which the sum no longer holds.
