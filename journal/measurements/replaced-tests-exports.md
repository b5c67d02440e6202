# Tests changed when the live sum came to count exports

Date: 2027-01-08. Area: tests. Test: `tests/limits/test_reserve.py`.

Both are in `tests/limits/test_reserve.py`, whose farms may export as much as they import. [The decision](../decisions/exports-in-the-live-sum.md) has the reasons.

| test | was | is |
|---|---|---|
| `test_no_farm_can_hide_more_than_the_guard_whatever_it_reports` | the guard is at most the largest import connection. That bound was the bug | at most the widest range. That no farm hides more than the guard is asserted as before |
| `test_floors_never_take_much_more_than_the_largest_connection_would_as_the_guard` | judged the roster alone | the same limits, after one round in which the farms declare that they have no sun |

In `tests/farm/test_solar_limit.py`, the first test expected a farm with no outcome to lift its inverter's limit, which was a bug. It now expects no export then, and still that the limit is lifted with no cap.
