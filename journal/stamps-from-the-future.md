# `meter check` passed stamps from the future

**How it showed.** Found by an independent check of the meters, on the real programs. An MQTT meter's clock was 100 s fast, and its readings came 60 s late. `meter check` called them 0.9 s old.

**Cause.** Any lead of up to two minutes was taken for the whole of the clock's error.

**Fix.** The check refuses stamps that are over 5 s ahead, as it does those that are 5 s old.

**Test.** `test_the_check_refuses_stamps_from_the_future` in `tests/meter/test_sources.py`.

**What stays open.** A clock that goes wrong later, or is fast by just the delay. Its messages are the same as those of a prompt meter whose clock is less fast, so no rule on stamps can tell them apart. Refusing all such meters while they run would end awards for a harmless drift. If both meters are late, the owner finds that from the batteries' steps.
