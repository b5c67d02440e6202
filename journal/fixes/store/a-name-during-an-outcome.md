# A farm's name was lost if its bad message came while an outcome was stored

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_named_farms.py`.

**How it showed.** A review of the known bugs found it in [the earlier fix](a-named-farm-and-a-failover.md).

**Cause.** The name was stored for the outcome that had just been made without it, so a later owner took it as dealt with.

**Fix.** After each outcome, the owner stores again the names that came too late for it.

**Cost.** One write, in such a round. A name is still lost if the owner dies before its write, which has an expected failure. Holding the rejection back until then was not tried.
