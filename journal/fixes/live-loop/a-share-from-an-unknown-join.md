# A state that names no join could still bring back an old share

Date: 2027-01-06. Area: live-loop. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check read [the fix for data of 0.3.0 in a new join](../keys/an-earlier-releases-data-in-a-new-join.md), and named two cases that it misses: a join that 0.3.0 made, which leaves no mark,
and a state with no outcome, which looks like the join's own. On the farm's machine, a farm that had joined again with 10 kW went by its old 50 until it reached an owner (ENR-1).

**Cause.** Neither state says which join it is from, and a higher share than the join's may as well be a rise since.

**Fix.** A state that names no join gives no more than the share in `farm.toml`. The owner's first listing puts that right.

**Cost.** A farm whose share was raised under an earlier release goes by the share that it joined with, from its upgrade until it reaches an owner. If it is upgraded in the week after the store lost changes, it
[is held to that](../store/a-share-that-both-forgot.md) for the rest of the week.

**Test.** `test_nor_more_than_it_joined_with…` in `tests/enrolment/test_greeting.py`, and the one after it.
