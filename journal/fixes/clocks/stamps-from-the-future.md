# `meter check` passed stamps from the future

Date: 2027-01-09. Area: clocks. Test: `tests/meter/test_sources.py`.

**How it showed.** Found by an independent check of the meters, on the real programs. An MQTT meter's clock was 100 s fast, and its readings came 60 s late. `meter check` called them 0.9 s old.

**Cause.** Any lead of up to two minutes was taken for the whole of the clock's error.

**Fix.** The check refuses stamps that are over 5 s ahead, as it does those that are 5 s old.

**Test.** `test_the_check_refuses_stamps_from_the_future` in `tests/meter/test_sources.py`.

**A clock that gains later.** Its lead is seen, and added to each age. But it was forgotten after 10 to 20 minutes of a delay, which then hid. It is now kept until the stamps go back, or are right to 5 s. So a fast clock that is set to another wrong time during a silence counts as late until the meter's program restarts. `tests/meter/test_stamps_ahead.py` has both.

**What stays open.** A clock that gains while its readings are already late, or is fast by just the delay. Its messages are the same as those of a prompt meter whose clock is less fast, so no rule on stamps can tell them apart. Refusing all such meters while they run would end awards for a harmless drift. If both meters are late, the owner finds that from the batteries' steps.
