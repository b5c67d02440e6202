# The round's phases, and repeats in the coordinator

Date: 2027-01-05. Area: live-loop.

`RoundMachine` worked out where it was from a row of flags, and held the live loop's controller, so `feedback/` had to import
from `limits/` and `protocol/`. The API had a loop of read, compare and retry in nearly every handler that changes
anything. None of what follows was meant to change behaviour, and the four recorded studies' digests are unchanged.

## Phases

`TRANSITIONS` in `protocol/owner/round.py` is the only thing that moves the phase, and an event that it lacks raises.
Two events are not stored: the end of uploads, and a failed attempt. So a new owner can't replay the log through the
table; it takes its phase from what is stored, which is never later than the choice of keepers.

The machine now returns what the live loop must know as data, and is given one function that reads the meters' last
hour. Passing that reading to every `advance` would have been purer, but would compute it for each farm's message.
This made the source 97 lines longer.

## One read-modify-write

The options were a function that takes a closure, as `update(lambda: ...)`, or running the whole handler again. We took
the second, since it needs no nesting. What a handler reads through its `RequestContext` becomes a condition of its
commit, so none can be forgotten. A few changes now depend on more than they did, such as a new cap on the roster that it
was checked against. That can only cause a retry. It took out 95 lines.

## One failure detector, and one limiter

Together they took out only 36 lines, against a guess of 110. They share their mechanism, but their policies really
differ, and we kept both. A worker counts its own heartbeats, so that an outage of the store kills nobody, while the
monitor has none and must use its clock. The farms' port paces handshakes by the event loop's load, and the API bounds
the bytes and the time of clients with no login.

## The short signal stays

A signed signal is 98 bytes in a young cluster and 105 in an old one; its short form is 82 and 89. At one every 5 s,
16 bytes are 8.3 MB in 30 days. That is what brought the mean farm from 151 MB to 143, under the target of 150
([the measurement](../../decisions/cheating-replicas.md#traffic)).
