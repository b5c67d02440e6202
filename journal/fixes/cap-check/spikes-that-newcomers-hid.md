# Farms that were first summed hid spikes that left with others

Date: 2027-01-05. Area: cap-check.

**How it showed.** In an independent check, sites with a weekly spike of twenty times their usual load were cut off just as 150 others were first summed. In the design event the feeder drew 111% of its cap.
Where 30 newcomers had such spikes themselves, it drew 112% with no event.

**Cause.** [What newcomers can hide](farms-that-leave-as-others-are-first-summed.md) was bounded by seven times their peaks, and by seven times those of the farms that left.
But [spikes](a-short-weekly-peak.md) are in farms' highest days and not in their peaks.

**Fix.** Both bounds are the farms' connections.

**Tests.** The two on spikes in `tests/limits/test_newcomers_hide_a_departure.py`.

**Cost.** None unless farms leave in a round in which others are first summed. They are then charged with up to the newcomers' connections, until some are back.

## It built up

An independent check measured what the fix costs, on 200 farms whose load is 28% of the cap.

| | before | after | with the trial |
|---|---|---|---|
| Taken by one farm that leaves beside 100 newcomers; a test allows 200 kW | 85 kW | 265 kW | 265 kW |
| Draw after twelve rounds in each of which six other farms are away, if ten missed the first sum | 85% | 72% | 85% |
| The same, if one farm joins in every round | 84% | 28%: no charging | 61% |

When a group comes back whole, all that it was charged with is handed on to those that leave in that round, and each newcomer adds to it. It ends with a round in which none leaves.

The trial held what is handed on to seven times the group's peaks. It was not kept, since that is the bound that [loses hidden spikes](farms-that-come-and-go.md#still-open), and the cap comes first.
[The sum's swing](a-reserve-that-built-up.md) now bounds it instead.
