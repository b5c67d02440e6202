# Receipts named no update that a farm of 0.7.0 had sent

Date: 2027-01-10. Area: farm. Test: `tests/upgrade/test_wire_of_the_last_release.py`.

**How it showed.** In [an independent check of the tick](../../measurements/check-of-the-tick.md), all 390 receipts that upgraded owners gave to farms of 0.7.0 had other digests than their updates. The updates counted. But such a farm ignores the receipt, and so does not know that its declared peak was counted.

**Cause.** The digest is of the update's MessagePack bytes. msgspec chooses the size of a struct's header by how many fields its type has, whether they are set or not. Two new optional fields took `LocalUpdate` from 14 to 16, which needs a longer header.

**Fix.** The digest is taken over the fields that are set, as a plain map. The wire and the store are unchanged.

**Left.** An owner of 0.7.0 drops the two new fields, so its receipt does not match an upgraded farm's update that sets one. Replicas are upgraded first.
