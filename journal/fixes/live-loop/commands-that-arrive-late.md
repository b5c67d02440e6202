# A late command outlasts its grant

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_slow_batteries.py`.

**How it showed.** A device that counts `hold_s` from a command's arrival acts on a grant for that much longer. Known from the project's own
documents, and listed by an independent review.

**Cause.** The hold took no account of the delay. A first fix took up to 15 s off it, and an independent review disputed that limit. That fix also went on sending
the whole award for a second at a time, so even a battery that was 8 s late charged after the 30 s. Its test looked at one moment only.

**Fix.** The measured response time, up to 19 s, comes off an award's commands. Once none is left, the battery is told only what fits its fallback allowance.
Delays of up to 20 s keep to the 30 s, to the second by which a hold is rounded. Discharge, and charging within the allowance, are no longer cut short.

**Why the rest stays.** A battery that is d seconds late does now what it was told d seconds ago, and a farm can't know that a signal is its last until
the next is due, 10 s later. So it acts on that grant until 10 + d s after it, whatever the controller does: over 30 s, if d is over 20. The only way out
is to end each command before the next signal, which at 25 s halves the charging, and at 30 s ends it. The fault model has such batteries use the cap,
and `tests/live_loop/test_slow_batteries.py` requires 93% of it. The owner already counts a late battery's grant for its reported response time.

**Test.** `tests/farm/test_late_commands.py`, at every second. A delay of 25 s is marked as open.

**Cost.** A battery that is 15 to 25 s late has no time to spare for a late signal. Ten that were 17 s late used 83% of the cap when every signal took a second to arrive,
and 79% at three seconds. They had used 98% and 96%.
