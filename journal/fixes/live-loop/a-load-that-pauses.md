# A load's short pauses hid it from checking meters

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_checking_meters.py`.

**How it showed.** Found by an independent check of [the held excess](an-excess-that-was-granted-again.md), on the real programs. An unlisted load of 400 kW paused for one second in four. Batteries held the branch at 1,120 of 800 kW, with no alarm.

**Cause.** A meter answered by its lowest reading of 10 s, since a mean would blame sound meters after each cut.

**A first fix** took the lower of the means over each half of those 10 s. A load that cycled in step with the ticks still hid, and so did any short pulse. It also blamed sound meters when batteries stopped late in a tick.

**Fix.** The meter remembers its last questions. A tick lies between two sums, so its whole mean is compared with the higher of the two, and no cut can make that an excess. A minute's mean is compared likewise, and decides whether the meter vouches. Every second then counts, whatever the rhythm. A meter is over a cap if both halves of the tick are, or each of the last six ticks. Export is treated alike, and no message has changed.

**Test.** `test_no_rhythm_hides_load_from_the_meters` and those around it, in `tests/live_loop/test_checking_meters.py`.

**Cost.** The highest tick's excess is held for two minutes, so rare pulses take more room than they use.
