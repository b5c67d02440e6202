# A moved farm charged by its old feeder's allowance

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_round_start.py`.

**Found by** an independent check of the clients. Between `apply` and its new join it drew 70 kW with no grant, and its new feeder's mean was 250 kW under a cap of 230.

**Cause.** A farm that was turned away for good only fell back, and kept its allowance.

**Fix.** It charges nothing until it has answered a check again. A revoked farm can't tell that it was not moved, so it stops charging too. A moved farm that never reaches its old owner, being cut off or on a feeder that was removed, still keeps that allowance.
