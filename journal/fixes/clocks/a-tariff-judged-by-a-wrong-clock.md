# A replica with a wrong clock judged a tariff by it

Date: 2027-01-06. Area: clocks. Test: `tests/hostile/test_a_replicas_wrong_clock.py`.

**How it showed.** Through a replica whose clock was hours out, prices with a gap, or all over a day old, were stored, and today's were refused as old (OPS-9, OPS-8, OPS-7).
Found by an independent check of the promises.

**Cause.** Those two checks go by the time, but loading a tariff did not ask whether the replica's clock was outvoted.

**Fix.** It does, as showing the tariff did. The answer is 421, so a command asks the next replica. It needs no majority of workers, so a tariff still loads after an outage.

**Test.** `test_prices_are_not_judged_by_a_clock_that_is_outvoted` in `tests/hostile/test_a_replicas_wrong_clock.py`.

**Cost.** One more read for each tariff.
