# A Modbus device that hung up on a new connection stopped the farm for good

Date: 2027-01-05. Area: drivers. Test: `tests/drivers/test_sunspec.py`.

**How it showed.** Devices that take one client at a time often accept a second and close it. After a few such dials the farm never dialled again: it recorded
nothing, and its battery idled. `lowmere meter run` died.
Found by an independent review of 2ad6c1b.

**Cause.** pymodbus then keeps the closed transport, and says that it is connected. Writing to it raises RuntimeError, and only pymodbus's own errors closed the client.

**Fix.** Any failure of a request closes the client, and is an OSError.

**Test.** `test_a_connection_that_fails_in_any_way_is_made_again` in `tests/drivers/test_sunspec.py`.

**Cost.** None.
