# A takeover mixed two design events

Date: 2027-01-06. Area: cap-check. Test: `tests/limits/test_changed_rosters.py`.

**How it showed.** An independent check of the coordinator suspected it from the code. If `set-check` changed the design event, and the owner then changed before the round was decided,
the round's limits were those of neither event. A change should hold from the next round (ORD-6). No breach was seen.

**Cause.** Farms replay the event that is in the stored candidates. The new owner took the event for absent farms, the worst day and the fallback from the roster as it had just read it.

**Fix.** The check takes the event from the candidates.

A new owner still takes the other settings and the roster a round early. They are used only once the sum is in, so the round is wholly checked by them, and `why` shows them.
A farm that was added or refitted meanwhile takes no limits from that round, and [a lowered battery is held](../farm/a-lowered-battery.md).

**Test.** `test_a_new_owner_checks_candidates_by_the_design_event…` in `tests/limits/test_changed_rosters.py`.

**Cost.** None.
