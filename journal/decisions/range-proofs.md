# Proving that each value in the sum fits its farm's connection

Date: 2027-01-05. Area: cap-check. Test: `tests/secagg/test_field.py`.

## The problem

An independent check at fa4d0f9 attacked the secure sum, one run for each figure. At 900 farms, one farm that understated its masked draw
put the feeder at 194% of its cap with no alarm, and one farm's garbage stopped all of 144 rounds and could not be traced. One keeper could move the sum. Two
had 897 honest farms barred. Any farm could get honest keepers named.

## Options

The figures are that check's, at 900 farms. Those marked * are estimates.

| option | one farm's reach | names it | cost |
|---|---|---|---|
| **Prio's proof on the existing masks** | its connection | yes | in a prototype: farm 0.5 ms and 13 KB, keeper 20 ms, owner 26 ms |
| Prio3SumVec, the reference code | its connection | yes | farm 0.36 s and 78 KB; keeper 80 s |
| PINE | 24 connections in one slot* | yes | not run |
| Bulletproofs | its connection | yes | 8 minutes at the owner* |
| random projections by keepers | 18 MW or more* | garbage only | they gave away a farm's shape in 29 rounds |
| bisection | a group's range | only by opening small sums | 7 more checks* |
| tighter tests on the sum | the tests' slack | no | none |

No VDAF for Python could be installed. Replicas can't be the aggregators, since together they would read every farm. So keepers verify a proof of our own
writing. [The document](../../docs/range-proofs.md) has the construction and the argument.

## The independent check of df258c4

It derived both arguments again from the code, held the parameters against the VDAF draft's security considerations, and compared the compiled arithmetic with
Python's integers (`tests/secagg/test_field.py`). The two papers were not to hand, so what is said of them rests on the draft's account.
**It found no fault in the field, the proof or the masks.** The parameters are far below the draft's: 2⁶² against an offline search, where it asks for 2¹²⁸.
We kept them, since a search is good for one sum and guessing the challenge is already cheaper.

The faults were all in how keepers' answers were counted. Each was shown through the round machines, on feeders of 9 to 60 farms.

| attack | result at df258c4 | now |
|---|---|---|
| A keeper gives its two fellows different seeds for its own share, then sides with one on the proof and with the other on the total | a share that was never proved went into the sum, and the round was refused, in 24 cases of 24 | a total counts only from a keeper whose sketches were the accepted ones |
| It gives one fellow a seed that doesn't open, and withholds its own total | a retry in every round | one retry; the group is then passed over |
| It parts its fellows over its own share, and lies about another farm | that farm was left out, in 3 seatings of 6 | the share of a pair's third keeper only breaks ties |
| A farm sends garbage, and one bad seed for one keeper; or lies about its own share as a keeper | left out, but never named | named if no choice of sketches makes its proofs hold |
| It sends garbage, and as a keeper keeps silent | never named | named in the next round, with another keeper in its seat |
| Two keepers accuse every farm while the third is silent | the round was refused with no retry | a retry |
| Three farms make groups differ in every attempt | new keepers were seated without end, so a coalition could wait for two of its own to share a group | keepers come from the day's first 18 |
| A keeper's card has an unusable key, which enrolment should have refused | every farm refused the check | it is not seated |

After the fixes, 300 random mixtures of these moves by one farm and 240 by two keepers of a group broke no promise
(`tests/hostile/test_random_cheats.py`, with `FUZZ_SCALE=2`). None of this ran over sockets.

## What was weighed and not done

- **Leave out any farm on which the three keepers differ.** All three totals would then agree, but one lying keeper could keep farms out all day.
- **Don't count a keeper's word on its own share.** One keeper could then have both its fellows left out.
- **Name on the word of two keepers when the third is silent.** Two hostile keepers and a reboot would name honest farms.
- **Retry whenever a farm is left out unnamed.** Any farm could then force a retry in every round, and a retry's sum has no real draw to hold against the feeder's meter.

A keeper that parts its fellows and lies about one of them looks exactly as that fellow would if it were the cheat. So one honest keeper can still be left out of one round in a day.
