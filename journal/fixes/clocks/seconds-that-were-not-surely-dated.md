# Seconds that were not surely dated counted as safe

Date: 2027-01-10. Area: clocks. Test: `tests/live_loop/test_changes.py`, `tests/coordinator/test_proof.py`, `tests/coordinator/test_changes_under_a_fast_clock.py`.

An independent review traced three known issues to that one cause.

**A clock that was set back by under two minutes** gives a full quarter-hour more readings. They raised only its most, so a surge from the last quarter-hour could prove a false breach, and a true one at the end raised no alarm. They now lower its least too. For the alarm they replace as many seconds at the interval's mean. Replacing idle seconds would page on every full feeder after a set-back.

**With under three farms connected** nothing can show a wrong clock, and the proof signed `no` for the wrong quarter-hour. Each interval now records the part of its time with no witness, and the proof counts that part at its worst. The mark is made with the reading, since witnesses that come later may see a clock that has been set right. Steering and alarms are unchanged: doubting the clock there too would cost such a feeder 13% of its cap. Two farms that both disagree with the clock now do put it in doubt, since only one may lie.

Cost: a metered feeder with under three farms in touch proves nothing, unless the operator runs `confirm-clock` in that round.

**A cap from now** took its start from a clock that might be fast. It is now stored with a start of 0, and holds at once by any clock. That needs no new format, so a replica of the last release reads it, and obeys it as before. The look at the slowest replica's clock is deleted. An OpenADR cap is known no later than its start.
