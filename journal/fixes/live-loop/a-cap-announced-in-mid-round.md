# `study` and `simulate` ignored a cap that was announced in mid-round

Date: 2027-01-05. Area: live-loop. Test: `tests/sim/test_sudden_caps.py`.

**How it showed.** With a cap in `caps.csv` announced at 21:05 for 21:15, batteries charged on until 22:00, and the run reported three breaches, at
163% of the cap. A real co-op would have sent the farms to their shares.
Found by an independent review of 2ad6c1b.

**Cause.** Both gave the owner its caps only as a round opened.

**Fix.** In the interval of the announcement they do what `lowmere caps add` does: the owner gets the cap, and the order to go to the shares if the
cap starts before the next round can check it. A simulation runs its farms up to that interval first, and waits until they have heard. `verify` works
out from the fleet folder when such an order is due.

**Test.** `tests/sim/test_sudden_caps.py`, with meters and without.

**Cost.** A study makes seven more calls an hour to its farms' processes. If a simulation's store is down at that moment, the cap is known from the
next round, as before.
