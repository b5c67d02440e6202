# Checking the proved sum

Date: 2027-01-05. Area: tests.

**The problem.** `lowmere verify` recomputed each sum from the traces and each farm's own noise, to 1/128 kW. Farms now round at
random to a 511th of their connection, and keepers add the noise. The traces alone no longer fix a sum.

| option | lets through | chosen |
|---|---|---|
| Allow one step a farm, and any noise that is not negative | a farm that always rounds down; keepers that add no noise; a sum that is a few kW low | no |
| Derive each farm's dither and each group's noise again, from the run's seed | about 0.01 kW | yes |

The price is that `verify/unmasking.py` must follow every change to how seeds, dither and noise are derived. It imports none of that code.
It does not check proofs: it opens the digits, and asks that a farm with one out of range is in no sum.

A farm that reboots can send two different draws for one check, with different seeds, and so different noise. The check takes
the one whose wrapped seeds the keepers were given. No test yet forces that case.

**What did not work.** Lifting the limit of six checks, as a planted bug, was not caught in two minutes of schedules, since few
reach a seventh. The planted bug is now an owner that checks again and again. A keeper that answers twice shows only if it is
asked twice, which no honest owner does, so `--hostile` schedules ask every keeper again on other terms.

**What it found.** One bug, at seed 212 of the first 300 hostile schedules: a keeper that reconnected just after the proofs were
judged was asked to total fewer than 8 farms. Keepers refuse that, so nothing was given away.

The cluster tests showed two more things. A group now needs two keepers, so two crashed farms in one group cost a second check;
the test that expected none now works that out from the seating. And a run and its study now part for good at the smallest
difference, since one level that is rounded the other way changes a farm's seeds, and so all of the noise.

## Runs, at 2aea648

The machine was heavily loaded, so no times are given.

| run | result |
|---|---|
| 400 schedules each: plain, `--live`, `--hostile` | none failed; farms named 99 times, all hostile |
| `benchmarks/soak --farms 300 --rounds 24 --farms-per-process 100 --hostile --seed 1` | 39 faults; 23 rounds published, and 1 lost with every replica down; no claim broken |
| `benchmarks/soak --farms 90 --rounds 14 --farms-per-process 45 --hostile --metered --seed 2` | 19 faults; 14 rounds published; no claim broken |

`benchmarks/operations` broke none of its 31 claims, at b922296 with 100 farms. An outside scorer found no fault and no breach in either soak. Neither was at 900 farms.

## A roster that understates its connections now causes breaches

The cluster tests' congested fleet gave small farms loads above their listed connections, and other farms 15% of the feeder
more than they had ever drawn. One test runs a feeder of it with no meter. These are three rounds of its study, for five seeds:

| | breaches | highest draw, of the cap |
|---|---|---|
| before the proofs (879c89c) | 0, 0, 0, 0, 0 | 0.981 |
| with them | 4, 5, 7, 5, 8 | 1.038 |
| with them, and each connection raised to its farm's peak | 0, 1, 0, 0, 0 | 1.032 |

The sum now cuts each farm to its connection, so the excess was missing from it. Reserving for reported peaks instead would let
one farm refuse every round, so the fleet's connections were raised.

We then tried to keep the old fleet, with a reserve that one farm can't move: each reported excess counted up to the second largest
(f6133ee, since removed). The unmetered feeder has a single large excess, 13% of its cap, and still reached 100.1%. The metered one counted the load
twice, and had a round refused. One farm's true report of such a load can't be told from a false one, and P7 forbids acting on a false one. So
no system that keeps P7 can promise the cap on that roster. The farm raises an alarm, and the operator corrects the roster.

The breach that is left is in round 1. The next candidate up passed in that slot, at 999.7 of 1,000 kW on last week's load, and
the load that no farm had drawn before came on top. With no meter nothing can see that in time.
