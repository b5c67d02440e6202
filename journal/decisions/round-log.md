# A round is a fenced log

Date: 2027-01-04. Area: keys.

**Problem.** A new owner must finish a round from what is stored; a transaction that timed out may have
committed; a paused owner wakes up believing that it still owns. All three are traps named in the design.

**Options.**

1. One mutable record per round, updated by compare-and-swap, with updates under keys of their own. Each step
   needs its own comparison and its own "did that commit?" question. Not built: seven steps would have meant
   seven recovery paths.
2. An append-only log per feeder, one entry per transaction, one transaction in flight. The round's state is
   a fold over the entries, the same fold for the owner that wrote them and for one that takes over. Chosen.

Every append compares two things: the owner key's revision (the fence) and the revision of a `tip` key that
names the last entry. If the comparison fails, the owner reads the tip: its own name there means that an
earlier try committed. So there is one recovery path, in one function.

**A wrong first idea.** Comparing "this entry's key does not exist" instead of a tip looked enough. It isn't
once old rounds are deleted: a delayed copy of a deciding transaction would pass again and put an old head back.

**A version bears its round's number.** Version 17 is the one published in round 17, and refused rounds leave
gaps. Rounds come from the clock, so even a cluster restored from an old backup moves on to unused numbers.

**Every outcome carries the active policy**, about a kilobyte. A farm that has missed any number of rounds
catches up from one signed message, and there is no "fetch version n" request to get wrong.

**One trap that the design doesn't name.** A farm back with an empty disk can't tell an old outcome from the
newest, and a cut-off owner would happily give it an old one. So a rebooted farm says so in its `Hello`, and is
answered only after a transaction begun after that `Hello` has shown that the worker still owns the feeder.
