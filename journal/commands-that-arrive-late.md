# A late command outlasts its grant

**How it showed.** A device that counts `hold_s` from a command's arrival acts on a grant for that much longer. Known from the project's own
documents, and listed by an independent review.

**Cause.** The hold took no account of the delay.

**Fix, in part.** The measured response time, up to 15 s, now comes off a grant's last holds. Delays of 8 and 14 s keep to the 30 s. More can't come
off: signals come every 10 s, and a command would end before the next. Giving later batteries no award would end the rest, but the fault model has
them use the cap at 30 s late.

**Test.** `tests/farm/test_late_commands.py`. A delay of 25 s is marked as open.

**Cost.** A late battery dips sooner when a signal is missed.
