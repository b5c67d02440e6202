# A paused farm took its right clock for wrong

Date: 2027-01-05. Area: clocks. Test: `tests/farm/test_round_start.py`.

**How it showed.** A farm was stopped 15 s before the hour, and woken 135 s after it. It then said that its clock was 135 s fast, and neither recorded nor steered
until the next round, or for a whole outage.
Found by an independent review of 2ad6c1b.

**Cause.** It took the age of an `Open` for skew, though the message had waited in the socket.

**Fix.** A delay can only make a clock look fast. If an `Open` makes it look over 30 s faster than it did, and the farm's greeting is over 30 s old,
the farm keeps its estimate and connects again. The `Open` that answers the new greeting can't have waited, and decides.

**Test.** `test_an_opening_that_waited_through_a_pause_is_no_proof_of_a_wrong_clock` in `tests/farm/test_round_start.py`.

**Cost.** One more connection after such a pause.
