# Totals show a farm that stands out (open)

Date: 2027-01-09. Area: cap-check. Test: `tests/secagg/test_attacks.py`.

**How it showed.** In [the attacks on the sums](../../decisions/three-subtractions.md). Weeks of totals show much of the usual day of a large farm, or of one that alone joins, leaves or is missing. An independent review found this listed as a limit, though P5 has no such exception.

**Why it has no fix.** P3 needs a total that is right to within the feeder's spare room. Take two fleets that differ only in one farm, by more than that room. One must be refused and the other need not be, so their totals must differ by more than any noise.
The same holds for the totals before and after one farm joins. Noise that hid such a farm would have to be reserved for, and would take at least its whole load out of the room.
That proves it only for a farm that is larger than the spare room. For smaller ones, the attacks found no noise that a feeder could afford.

**Tests.** Those marked `still_open` in `tests/secagg/test_attacks.py` and `tests/limits/test_subtraction.py`.

[Leaving other farms out with a missing one](../../measurements/hiding-a-farm-that-is-missing-alone.md) was tried later, and failed.
