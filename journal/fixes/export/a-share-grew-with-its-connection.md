# An export share grew with its farm's connection

Date: 2027-01-10. Area: export. Test: `tests/drivers/test_endings.py`.

**Found by** an independent check of [the fix for caps that the shares fit](a-cap-out-of-reach-took-all-solar.md). Eight farms with connections of 110 kW were under a timed cap of 1,000 kW on export. `farms change` raised three to 215 kW. The signal held the cap, but once the only replica was killed the feeder exported 1,137 kW, where 0.7.0 exported nothing.

**Cause.** A share is a part of the farm's export connection, and the farm applied the last round's part to its new one. By the code, the same was already so under a usual cap. Under a timed one, every share used to be 0.

**Fix.** Until it hears an outcome for its new figures, a farm applies its share to no more than the connection that it was last checked with. The same run then exported 844 kW.

**Left.** A farm that answers the next check and then misses that outcome applies the old part to its new connection, until it is checked again or hears an outcome.
