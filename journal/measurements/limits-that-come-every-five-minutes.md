# What limits that come every five minutes cost

Date: 2027-01-10. Area: inputs. Test: `tests/timed_caps/test_rolling.py`.

A feeder was sent a new envelope every 5 minutes for 12 hours, through the API's own code, with hourly rounds. The figure is the part of the time in which farms' rule or an order kept them to their shares. With no firm cap, they then charge nothing from the grid. Each is one run. The saving that is lost was not measured.

| the envelope | `caps load`, before | OpenADR, and now `caps add` and `caps load` |
|---|---|---|
| 4 hours ahead, unchanged | 0% | 0% |
| 4 hours ahead, with the next hour revised by 2% either way | 100% | 50% |
| 1 hour ahead, unchanged | 100% | 15% |
| 5 minutes ahead | 100% | 100% |

An operator's cap that began within about an hour ordered the whole feeder to its shares until the next round, even if it was on one branch, lasted 5 minutes, or was no lower than before. OpenADR had [dropped that order](../decisions/openadr-limits-in-five-minute-steps.md), since farms go to their shares by themselves while a cap is under the checked one. Now the API has too. A tighter roster still gives it.

The simulators went on giving the order, and marked a farm as in fallback only under one. They now do as the API does, and `lowmere verify` holds each farm to its scaled share under any lower cap that it has heard of.

What is left is ORD-4 itself. Keeping awards under a fresh signal would mend it, and would change that promise, so it is a known issue.

**Replaced tests.** The case of a temporary cap in `test_a_cap_sends_farms_to_their_shares_through_a_round_that_was_opened_early` asked for the order. It now asks that a farm is in fallback through such a round. The check of the promises set ever higher caps, and expects fallback under each. It now sets ever lower ones from the same range, and its rule is unchanged.

**The tests of `first_lowered`** had gone with that order. Farms' own rule was tested only against a round with no cap, so nothing checked that a repeated or higher cap costs nothing, or that one is seen to be lower once a schedule's period ends. Their seven cases are back, on a farm's state.
