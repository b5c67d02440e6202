# A late command outlasts its grant

**How it showed.** A device that counts `hold_s` from a command's arrival acts on a grant for that much longer. Known from the project's own
documents, and listed by an independent review.

**Cause.** The hold took no account of the delay.

**Fix, in part.** The measured response time, up to 15 s, now comes off a grant's last holds. Delays of 8 and 14 s keep to the 30 s.

**Why the rest stays.** A battery that is d seconds late does now what it was told d seconds ago, and a farm can't know that a signal is its last until
the next is due, 10 s later. So it acts on that grant until 10 + d s after it, whatever the controller does: over 30 s, if d is over 20. The only way out
is to end each command before the next signal, which at 25 s halves the charging, and at 30 s ends it. The fault model has such batteries use the cap,
and `tests/live_loop/test_slow_batteries.py` requires 93% of it. The owner already counts a late battery's grant for its reported response time.

**Test.** `tests/farm/test_late_commands.py`. A delay of 25 s is marked as open.

**Cost.** A late battery dips sooner when a signal is missed.
