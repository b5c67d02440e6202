# A liar counted at twice its connection

Date: 2027-01-09. Area: cap-check. Test: `tests/hostile/test_false_gaps.py`.

**How it showed.** Found by an independent check of the rounds. A farm added its whole connection to the sum, and said that it had withheld its whole week. Every round was refused, nobody was named, and `farms overrule` changed nothing (P7).

**Cause.** The range proof does not show that a draw lacks what its farm has withheld, so the farm was both summed and reserved for.

**Fix.** When one farm's withheld time is all that refuses a round, a notice says which farm. An overruled farm that tells of any gap is left out of the sum, and so counts once. It stays in if the sum needs it: an independent check found that overruling an honest farm had left a feeder of eight with none.
An honest farm with an empty disk says the same, so the owner can't act by itself. Until the operator does, rounds are refused, as for [any farm that declares too much](an-absent-farms-load-refuses-the-round.md).
Scaling each value's range by the withheld part would need no operator. It was not built: keepers would have to learn every farm's absences, and the liar could still stop rounds in that other way.

**Test.** `tests/hostile/test_false_gaps.py`.

**Cost.** An overruled farm that really has a gap gets no award for up to a week.

## Still open

The summed days hold withheld time too, so the reserve for it now ends at their mean. That only narrows the fault. The days are each farm's highest demand in 90 minutes with no sun, which leaves a liar room. And they can't bound readings that a farm says it has lost.
`test_a_farm_whose_whole_connection_fits_stops_no_round` is expected to fail.
