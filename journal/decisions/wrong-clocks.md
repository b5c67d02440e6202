# When every replica's clock is wrong

Date: 2027-01-04. Area: clocks. Test: `tests/deployment/test_wrong_clock.py`.

## The problem

An independent attack set all three replicas' clocks 30 days ahead for 15 s, as one bad time server would. Replicas only compared
clocks with each other, so round 518,433 was opened and decided. No lower round could follow, and `status` said that rounds
were running. Reading the code showed more: that one decision deletes all earlier evidence, and a cap added at such a time
drops the caps in force as ended.

## Options

| option | why not, or why |
|---|---|
| Refuse a jump against the monotonic clock | Not enough alone: a replica that restarts has seen no jump, and a clock that is set right looks the same |
| Wait for the operator before skipping rounds | A real outage would then never end by itself |
| Skip rounds only slowly | A version would no longer bear the round of its hour, which farms check |
| Move the epoch after a jump, so that numbers go on upwards | It would undo even a published round. But farms check rounds against the epoch that they joined with, and must, or one replica's keys could pin them |
| **Ask the farms' clocks, with the operator as the last resort** | Chosen. Farms are many, and are set apart from the replicas |

These were weighed by argument; only the last was built.

## What was built

`coordinator/clock_guard.py` decides. Farms give their time in `Hello` and `Ping`, and the owner holds it against its monotonic clock.

- **An ordinary round asks nobody**, so farms with wrong clocks can't stop rounds, and a failover waits for no vote.
- **After a jump, before skipping a round, or with a last round in the future**, most of the roster must agree. So that an outage
  ends even if many farms stay away, 8 are enough once no more arrive, if they are most of those that came.
- **A jump that would skip rounds must also last a quarter of a round**, in case the farms share the time server.
- `lowmere confirm-clock` stands in for the farms. It sends the operator's own time, and is refused if that differs.
- **Future rounds that published nothing are withdrawn** (`store/future_rounds.py`). They used no version number, so P1 holds,
  and the active version stays, so P4 does. Their updates are deleted with them (P2). The reserve then covers any limit that they sent.
- **A published one is not withdrawn.** Farms would have to go to a lower version than they acknowledged, and if it is the
  present clocks that are slow, true versions would be lost.
- The API refuses what rests on the time when its clock is two rounds from the last one. After a long break, 24 rounds delete no evidence.

Tariffs are never pruned, and operators' tokens never expire. A farm already refuses a renewed certificate that is not yet valid.

## Dating changes

A change's key was its replica's time, and a simulation filed it under a round by that time. Now the key always sorts after the
last one, the date is the one that most beating replicas agree on, and a simulation files it by the store's revision. Refusing
changes through an outvoted replica would have been simpler, but `to-share` and a revocation must work whatever the clocks say.

## Measured

`tests/deployment/test_wrong_clock.py` runs three real replicas and nine farms, with rounds of 3 s: a month forward and back, with and
without a restart; a stored future round; a real month's outage. On fa4d0f9 the plain jump and the dating of a change were tried, and both fail. In one run by hand with one replica, `status` said that rounds
were held 3.2 s after the jump, and farms saved a new version 1.2 s after the clock came back.

The error is added to Python's clock only. etcd and TLS kept the true time, so a jump outside the certificates' dates, which
would stop new connections while it lasted, was not tried. Nor were hourly rounds, except in the guard's own tests, or 900 farms.
