# The operator's orders

Date: 2027-01-04. Area: store.

**Problem.** An engineer who pauses, or sends farms to their shares, is usually worried about the feeder now. Until this,
an owner read the store's facts once, when a round opened, and a farm heard nothing but outcomes. An order would have
taken up to an hour, and a version could have been published after a confirmed pause.

None of the options below was a matter of speed, so only the chosen ones were built.

## How an owner hears

| option | why not, or why |
|---|---|
| at the next round | up to an hour late |
| move the fence, so that the owner starts afresh | strict, but every order costs 900 new handshakes |
| an etcd watch | nothing else uses watches, and they go silent without a quorum |
| **one `notice` key, read with each beat** | one more read in a transaction that is made anyway |

A beat is only prompt, not strict. So the transaction that stores an outcome also compares the revision of the feeder's
orders. If an order lands in the half second before a decision, the owner is treated as fenced and the round is taken
over. We first meant to decide again in place. But deciding closes the attempt, and a second way out of that state was
not worth having for so rare a case.

## To share

A flag in the outcome would arrive with the next outcome. A second outcome for one round would break "one outcome a
round", which the history check rests on. So there is one new message, `FallBack(round)`. It can only tighten, and so needs
no signature and no disk: a rebooted farm is in fallback anyway, and the owner sends it before any outcome.
The same message bridges a cap that starts before a round can be checked against it.

## Going back

The first idea was to offer the old policy as the only candidate. But a published allowance sits right at the cap in
most slots of the night, so an old one can be expected to fail somewhere, and the order would never be carried out. Slots are
checked apart, so the old allowance is offered with the ladder's rungs beneath it, and each slot takes the highest that passes.
The stress is today's. So the new version's digest usually differs from the old one's.

The order names the version that it replaces, and lapses once a later one exists. It needs no clock, and nobody has to clear it.

## Changes that time out

A change carries a key of its own, so the replica can repeat it until it knows. The command line never sends a change to
a second replica: it asks first whether the replica has a quorum, and if the answer to the change is lost, it says so and exits with 3.
