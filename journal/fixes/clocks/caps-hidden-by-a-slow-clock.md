# `caps list` hid a cap from a replica with a slow clock

Date: 2027-01-10. Area: clocks. Test: `tests/hostile/test_reads_beside_changes.py`.

**Found by** an independent check of the core. With one replica of three stopped, another an hour slow said that there were no caps.

**Cause.** The list left out caps that were set after its own "now", and one other replica can't outvote a clock.

**Fix.** It lists them.
