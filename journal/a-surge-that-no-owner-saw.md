# A surge that no owner saw was not made up for

**How it showed.** Found while rerunning a check of the proof, on the real programs. The only replica was down for 100 s, in which load rose to over 170% of the cap. Batteries charged again afterwards, and the mean was 904 kW of 900. The proof rightly said `possibly`.

**Cause.** The regulator counts time with no reading as at its aim.

**Fix.** A meter's program keeps a quarter-hour of readings. After a gap or a takeover, the owner asks each meter for its mean since the quarter-hour began, and makes up for any excess. One meter's answer only holds charging back, and discharge needs two. The question never reaches back to a time at which draws were summed.

Counting a gap at the most that the feeder can draw was not built. After 100 s it would take a fifth of the cap or more from the rest of a quarter-hour, with or without a surge.

**Test.** `test_a_surge_that_no_owner_saw_causes_no_breach` and those after it, in `tests/live_loop/test_handover.py`.

**Cost.** Two small messages for each meter after a gap. A meter's program of release 0.5.0 reconnects instead of answering.

**What stays open.** Where the live sum steers, only checking meters can have measured the gap, and they are not asked. Farms' reports of it would be a new kind of sum. A meter that posts to the API has a past only as far as a running replica took its readings.
