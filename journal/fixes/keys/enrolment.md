# Enrolment

Date: 2027-01-04. Area: keys.

## The problem

Until now a farm's folder was made where the co-op's keys are, mask secret and all. A real farm must make its own
keys, yet its card must be signed by a key that no replica holds, and the operator is not there when it joins.

## The card

| option | why not, or why |
|---|---|
| replicas hold the enrolment key | they could invent keepers, and read every farm |
| the operator signs each card after the join | the installer waits for the operator, who can't tell the farm's key from one that a replica put in its place |
| **the token holds a one-time key that the enrolment key has vouched for** | chosen. A card's signature grows from 64 to 160 bytes, and takes two verifications |

Cards travel to every keeper in every round, so I measured it: `benchmarks/round 900 --rounds 16`, four runs each in
turn on an idle 32-core machine. "Before" is the same code with one link and no read of the register at each round.

| | turnaround p50, s | p99, s | coordinator CPU, ms a round |
|---|---|---|---|
| before | 0.279, 0.242, 0.291, 0.236 | 1.056, 0.738, 0.805, 0.861 | 838, 740, 820, 742 |
| after | 0.236, 0.280, 0.263, 0.250 | 0.768, 0.744, 0.789, 0.679 | 739, 822, 789, 767 |

No difference shows. Feeders of 10,000 were not measured; their list of cards nearly doubles, so the bytes that
may wait for a slow farm went from 1 to 2 MiB.

**What I missed at first.** A farm that signs its own card can put any key on it. Keepers refuse a whole sum that
holds an unusable key, or one key twice, so one hostile farm could have refused every round. Now a join checks
the mask key, and only that card is admitted afterwards.

## Revocation

A list of revoked certificates grows for ever, and a counter in the certificate goes wrong after a restore. The
register instead holds the fingerprint of the one key that may speak for each farm. A renewal keeps that key, so it
writes nothing to the store and replaces one file on the farm. The cost: renewing doesn't shut out a stolen copy.

## A lowered share

A cut-off farm goes on using its old share, so that stays taken until the farm confirms, or can no longer charge.

- An owner that has been replaced could give a farm its old share back after the cut was confirmed. Numbering the
  changes would stop that, but a restore would turn the numbers back. Instead an owner that disagrees with a farm's
  `Hello` reads the store again before it says anything.
- Cut, raise, cut: a late confirmation of the first cut must not free the second. It names the register's revision,
  and the transaction compares it.
- The listing is in the same saved record as the outcome, so no farm can save a later outcome without it.

Not covered: a farm that confirms, reboots from an older disk, and can't reach the cluster, uses the older share
until that disk's limit is a day old.

## Measured

Three replicas and 900 farms on one busy machine, one run:

| | |
|---|---|
| `farms invite --all` | 1.0 s; a token has about 680 characters |
| 100 joins, one after another | 5.0 s |
| 800 joins, 16 at a time, a replica killed after 3 s | 71 s; none failed, and each is recorded once |
| from a revocation's answer until the farm is dropped | 0.25 to 0.46 s, five farms |

Joining at once is slower than in turn, since a feeder's register is one key and all but one writer must try
again. That one key is also what keeps the shares under the cap, and installers don't arrive 16 at a time.
