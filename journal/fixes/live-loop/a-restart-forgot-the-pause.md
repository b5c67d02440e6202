# A restart forgot the pause that a full feeder had set

Date: 2027-01-09. Area: live-loop. Test: `tests/farm/test_signal.py`.

**How it showed.** Found by an independent reading of the grant. A signal tells farms not to climb to their allowances if it lapses. A farm that restarted, and then heard an outcome but no signal, climbed anyway.

**Cause.** The pause was kept with the grant, none of which is saved.

**Fix.** A farm saves a pause when it first hears one, and starts with it after a boot. It is cleared with the next outcome at which a fresh signal has none, so a flickering signal costs at most one write a round.

**Test.** `test_a_restart_does_not_end_the_pause_that_a_full_feeder_set` in `tests/farm/test_signal.py`.

**Cost.** Such a farm waits for the whole two hours again, unless a signal comes.
