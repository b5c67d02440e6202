# The simulator's plant shared the code's assumptions

Date: 2027-01-09. Area: tests. Test: `tests/schedules/whole/test_whole_nodes.py`.

**How it showed.** A review found that its farms were alike, its devices exact, and its feeders never overloaded. Six bugs that independent checks found on the real programs had passed it.

**Fix.** `--harsh` draws seeds on three more feeders, with overloads, clouds, deep cuts, late and frozen figures, failed writes, an inverter that can't curtail, and small errors of any clock. The earlier seeds are unchanged. New rules judge all seeds:

| rule | the bug that it finds when planted again |
|---|---|
| A version is published only if every farm's true week fits | an emptied farm counts as if it had readings |
| A farm keeps its share under a cap that no sum has checked | a round with no sum frees farms |
| No cap stays passed for 60 s while the signal reaches devices that could hold it | floors hide an overload; a silent meter ends every lease; inverters get no limit |
| A measured overload has its alarm, and a flow well under its cap has none | an overloaded branch raises no alarm |
| A booted copy of a farm is as restricted as it | a restart forgets a cap |

The rule for 60 s also gives short seeds a cap to judge. Each drawn seed must now approach its own kind of cap, and not just any.

**Not judged.** Charging by the fallback allowance, while load is beyond the design rise and some farm has no signal.

**Test.** `test_an_old_bug_is_found_when_it_is_planted_again` in `tests/schedules/whole/test_whole_nodes.py`.
