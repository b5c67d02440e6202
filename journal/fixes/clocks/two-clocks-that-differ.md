# Two survivors whose clocks differ

Date: 2027-01-05. Area: clocks. Test: `tests/coordinator/test_split_clocks.py`.

**How it showed.** With one replica of three down, and another's clock over two minutes out, no feeder had an owner.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** A worker may own only if most live replicas agree with its clock, and of two neither has that.

**Fix.** With no majority, the latest time that most replicas have reached stands in for it: of two, the slower. That clock can open no round early. Its owner opens a round only if
most farms' clocks agree, and it doesn't date a recovery.

**Tests.** `tests/coordinator/test_split_clocks.py`, and `tests/deployment/test_wrong_clock.py`, with real replicas.

**If the slower clock is the wrong one,** rounds were still held. But a signer doesn't refuse a round that has not begun by its clock: it signs once it has. So when most farms' clocks differ
from the owner's by under half a round, its heartbeats now say that it gives way, and the other replica owns. That one too opens a round only if most farms agree. If both are outvoted, the slower owns again.
A replica stops giving way when its clock is set. At first it didn't, so if the other's was far ahead, setting the slow one right no longer brought rounds back.
Nor did setting the *farms'* clocks right, if it was they that had been minutes out: the replica that was far ahead kept the feeder, since its error was too large for giving way.
Now any error is enough once another replica gives way. While both do, the one that doesn't own asks the farms again after a round, in case they have been set to its time; that costs two changes of owner a round,
while the clocks stay so. This was tested in one process only, by `test_it_gives_the_feeder_back_however_far_ahead_it_is`.
With real replicas, hourly rounds and one clock 150 s slow, farms had the next version 30 s after its round began.

**Cost.** The owner [turns farms away](an-owner-that-is-outvoted.md) until most of their clocks agree with it. Outcomes are late by as much as the slow clock is over two minutes out, and `status` raises
`round_unsigned` while they wait. Heartbeats have one more field. The test that was expected to fail asked for the opposite of the first test in its file, of the same two clocks; it now says which was outvoted.

**Still open.** If the slower clock is out by half a round or more, rounds are held: its signature would come too late to be of use. It can't sign sooner on the other's word. All that it sees is the same as if its own clock
were right, and the other's key were stolen and used to publish from the future (P7). Statements of the time that farms sign could tell the two apart. That is a new message and a new rule for signers, for two faults among three replicas, and was not built.
