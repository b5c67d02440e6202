# A moved farm charged by its old feeder's allowance

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_round_start.py`.

**Found by** an independent check of the clients. Between `apply` and its new join it drew 70 kW with no grant, and its new feeder's mean was 250 kW under a cap of 230.

**Cause.** A farm that was turned away for good only fell back, and kept its allowance.

**Fix.** It charges nothing until it has answered a check again. A revoked farm can't tell that it was not moved, so it stops charging too.

**A feeder that was removed** has no owner to turn it away, and relays answered as if that owner were only late. Workers now send relays a digest of each feeder's id. A relay turns a farm away for good if its feeder has no owner and is on no linked worker's list, while most of them reach the store. It [waits two beats first](a-stale-relay-called-a-feeder-removed.md). The digests cost 4 bytes for each feeder in each `Registered`. Its test is in `tests/coordinator/test_removed_feeders.py`.

**Left.** A farm that is cut off sees the same whether it was moved or not, and P4 lets one that was not moved keep its allowance. Its new feeder reserves for its whole connection meanwhile, but that helps only where others can yield as much. A restart ends the allowance.
