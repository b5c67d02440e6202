# Orders while a round is unsigned

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_unsigned.py`.

**How it showed.** The store had a quorum, but two signers could not write. `to-share`, `caps add` and `farms revoke` were confirmed, and no farm
heard of them. If the worker was restarted in that state, no farm or meter could connect, and each abandoned `Hello` stayed in memory.
Found by an independent review of 2ad6c1b.

**Cause.** The owner read the operator's changes only between entries, and waited for votes without end: after storing an outcome, and before it
called a feeder loaded. A `Hello` waited for that with no deadline.

**Fix.** Votes are counted in a task, and the owner acts on changes meanwhile. That is safe, since the entry is already stored. A new owner waits
one second for the count, and then admits farms and meters without it. It withholds the outcome, since an older one could take a wiped farm back
(P4), and sends it when the count ends. Revised caps are compared with the round that farms heard open, and not with one that is only due, so a farm that
connects hours later still gets them. A `Hello` gives up at its deadline.

**Tests.** `tests/coordinator/test_unsigned.py`, and the last test in `test_takeover.py`.

**Cost.** None in format or protocol. A new owner lacks the check behind the last signed outcome, so until the count ends its live signal only scales
the firm limit.
