# The keepers of a very large feeder were dropped

Date: 2027-01-05. Area: cap-check. Test: `tests/coordinator/test_gateway.py`.

**How it showed.** With 10,000 farms and keepers on lines of 50 Mbit/s, keepers were dropped 1,839 times, and the round was refused.
Found by an independent review of 2ad6c1b.

**Cause.** A keeper's `Query` parts, 2.7 MB in all, are written in one go, and a connection with over 2 MiB unsent was taken for a farm that doesn't read.
The keeper came back, was sent them again, and was dropped again. A new keeper's `KeyExchange` is over 2 MB too, so the next message dropped it.

**Fix.** The limit is now 2 MiB beyond the most that the worker itself has written to that connection in one turn of its event loop. That follows the roster and
the length of its names, and no message from a farm can raise it. A larger constant would have let every farm hold that much.

**Tests.** `tests/coordinator/test_gateway.py`, which also shows that a farm that doesn't read is still dropped at 2 MiB. Over a relay of 50 Mbit/s, a keeper of 10,000 farms got all 20 parts.

**Cost.** A keeper that doesn't read can hold its questions' size more of a worker's memory.
