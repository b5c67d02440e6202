# A control loop that waited for its disk

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_slow_disk.py`.

**Problem.** An independent check of the code made one save take 6 s. Samples, commands and reports stopped for 5.1 s, and the save counted as failed though it landed.

**Cause.** `ImpatientWriter` waited for its thread on the event loop.

**Fix.** It is deleted. A save goes to a thread, and its reply is sent when it ends, however late. The owner's next messages wait in order meanwhile, since the machine could otherwise answer one check twice. After 2 s, orders, caps and listings stop waiting, and are merged into what the save holds. Applying them at once and again in order was rejected: an old revision would then replace a newer round's caps.

**Cost.** An order can wait 2 s behind a slow save. Simulated farms, which have no control loop, still save in place.
