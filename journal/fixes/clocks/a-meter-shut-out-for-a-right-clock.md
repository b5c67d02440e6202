# A meter was shut out when its clock was set right

Date: 2027-01-09. Area: clocks. Test: `tests/meter/test_sources.py`.

**How it showed.** Found by an independent check of the meters, on the real programs. It counted as late for 748 s.

**Cause.** Its old lead was remembered for 10 to 20 minutes.

**Fix.** Three stamps that go on from an earlier time show that the clock was set, and the lead is forgotten. One is not enough, since it may be a late message.

**Test.** `test_a_clock_that_was_set_right_is_believed_again` in `tests/meter/test_sources.py`.

**Cost.** None.
