# What gaps in the live sum cost under random faults

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_random_faults.py`.

That test requires batteries to take 5% of the cap on average, so that a loop which grants nothing can't pass. With no meters it misses that under `--draw` 2, 3 and 5. No run breached the cap.
Its owner is lost about every nine minutes, for 30 s on average, and each gap [counts at its worst](../decisions/time-that-nothing-measured.md).

Mean battery power, in percent of the cap, over the test's 20 hours. The standard error of each figure is about 1.6.

| `--draw` | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| prompt batteries | 8.8 | 9.5 | 5.8 | 6.8 | 12.1 | 4.2 |
| the same, with gaps not counted | 12.3 | 12.5 | 9.0 | 10.8 | 15.6 | 7.3 |
| 30 s batteries | 6.4 | 7.0 | 3.3 | 4.2 | 9.3 | 1.5 |
| the same, with gaps not counted | 8.9 | 9.3 | 5.8 | 7.4 | 11.8 | 3.9 |

Counting gaps costs 2.3 to 4.0% of the cap here, which is a third of the charging. That is the price of the rule: 20 s beyond a tick at twice the cap, every 550 s, is 3.6% of the cap.
The draws differ by more than that, and one misses 5% with no gaps counted. So neither the rule nor the test was changed.

**A pause in discharge.** `test_slow_batteries.py` expects a 55 s battery to get from 40.5 to under 40.3 kWh. It ends at 40.305 in two draws of twelve, and at 40.18 to 40.24 in the others.
In the one that was traced, the load rose under a discharge, so the farm's cross-check stopped the battery for 69 s to test the meter's sign. The backup was kept. That test is unchanged too.

**An overload that two checking meters confirm.** `test_checking_meters.py` allows 60 s over 106% of the cap, under a load of 130%. Ten draws gave 42 s eight times, 60 s once and 62 s once. The highest mean was 97.9%.
That limit holds for the test's own draw, and is not a bound.
