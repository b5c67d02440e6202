# The forecast's discharge yields to the live loop

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_least_and_most.py`.

**The problem.** The hourly sum fills a zero or a stuck reading with the highest at its time of day, so that a dead meter can't shrink it (P3). The owner can't tell that from load. One pump that ran for a day and then stood idle paged the operator, and asked every battery for 96% of its farm's import where 44% was due, or for some where none was.

| option | result |
|---|---|
| Take such readings as they were read | Tried by an independent check. Four of the five tests passed, but 19 others failed: an overload was published once the meter behind it died |
| Farms say how much was filled in | [Built twice, and undone](../fixes/cap-check/a-filled-gap-asks-for-discharge.md): it showed when a farm was idle (P5) |
| Let the forecast only close slots and refuse rounds, wherever something measures | Chosen |

**The rule.** A farm with a fresh live signal ignores the outcome's required discharge, and gives what the signal asks for. Its plans still keep the energy. `overload_forecast` is a notice. If the load does come, the live loop raises `over_cap`.

**Cost.** A cap that is announced below the usual load no longer pages until it is passed. Where the live sum can't be sure of an overload, as with absent farms or a large farm's floor, the forecast no longer makes the others discharge.

**Still open.** A farm with no signal has only the forecast, so it may discharge for load that is not there. An idle site can still have rounds refused. Both cost only saving.
