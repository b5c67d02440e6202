# "Fatal error on SSL protocol"

Date: 2027-01-05. Area: live-loop.

**How it showed.** A traceback from inside uvloop, now and then, in a process that had been paused. Earlier attempts to reproduce it failed.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** It takes a dial whose answer is already waiting when it is cancelled, as when a process wakes to find both that and its own timeout. uvloop finishes the handshake and
schedules its last write; the cancellation closes the socket; and the write then fails with a `RuntimeError`, which uvloop reports as fatal. Nothing is lost: the connection had been given up.

**Fix.** The order of those steps is inside the library. The log leaves out that one report, for that one error, as uvloop itself does for every `OSError` on a connection.

**Test.** `tests/test_logs.py` makes it happen every time, and shows that any other error is still logged.

**Cost.** None.
