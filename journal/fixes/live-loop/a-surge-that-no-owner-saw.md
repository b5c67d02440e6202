# A surge that no owner saw was not made up for

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_handover.py`.

**How it showed.** Found while rerunning a check of the proof, on the real programs. The only replica was down for 100 s, in which load rose to over 170% of the cap. Batteries charged again afterwards, and the mean was 904 kW of 900. The proof rightly said `possibly`.

**Cause.** The regulator counts time with no reading as at its aim.

**Fix.** A meter's program keeps a quarter-hour of readings. After a gap or a takeover, the owner asks each meter for its mean since the quarter-hour began, and makes up for any excess. One meter's answer only holds charging back, and discharge needs two. The question never reaches back to a time at which draws were summed.

Where the live sum steers, nothing can be asked: a meter's mean less the sums would show a missing farm. So a gap between sums, beyond its first minute, counts at all sites' connections, or at twice the usual cap if that is less. That holds charging back until the quarter-hour ends, and asks for no discharge. The next owner keeps it. At first that cost a simulated takeover minutes of charging, since the record was stored once in a real second. It is now stored at each tick too.

**Test.** `test_a_surge_that_no_owner_saw_causes_no_breach` and those after it, in `tests/live_loop/test_handover.py`.

**Cost.** Two small messages for each meter after a gap. A meter's program of release 0.5.0 reconnects instead of answering. Where the sum steers, each second of a gap costs up to a second of the whole cap in charging, with or without a surge.

**What stays open.** A surge in that first minute. With 30 s in its place, two ordinary takeovers cost up to 1.7% of three hours' charging, where a cluster test allows 2%. One more tick would have failed it. A meter that posts to the API has a past only as far as a running replica took its readings.
