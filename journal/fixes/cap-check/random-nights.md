# Random nights that breached the cap

Date: 2027-01-06. Area: cap-check.

An independent check had found that 5 of 700 random nights in a model breached the cap, and had not traced them. Its generator was not kept, so those five can't be replayed.

700 new nights were made on `Night` in `tests/limits/test_known_loads.py`: 200 farms, no meter, and batteries that are never full. Each had one or two routines of 10 to 35% of the cap, daily, on five days or on one,
lasting from 15 minutes to 2 hours. Tonight was a past day, moved and raised within the design event. In two nights of five, groups of farms were away in each of the four rounds.

Eight breached, all with the whole rise. Each was traced by its stored terms and its candidates' sums.

| nights | worst | cause |
|---|---|---|
| 4 | 106% | [The design event on the worst day, at farms with batteries](the-design-event-on-the-worst-day.md), each of them moved too. Known, and since fixed |
| 2 | 105% | [A smaller shift under a lower allowance](smaller-shifts-under-a-lower-allowance.md). Known, and since fixed |
| 1 | 102% | [A late peak at farms that missed the last round](a-late-peak-at-farms-that-were-away.md). New, and fixed |
| 1 | 106% | Farms that were never heard. New, and open: see below |

## Farms that were never heard (open)

Eleven sites were in no round, and had a routine of ten times the others' load. Without their routine that night draws 96%. [The guess for such farms](hard-fleets.md) has the others' shape, and is at most three times their highest peak.
Only their connections bound them, and one such farm [must not be taken to fill a roomy feeder](../../../tests/limits/test_never_reported.py).

**What was tried.** Until it is heard, such a night is the same to the check as one on which those farms draw little. So the only sound reserve is their stated connections, and that was built: in open slots, with no event on top.

| | before | with their connections reserved |
|---|---|---|
| The test's night: 40 farms listed at 900 kW | 109% of the cap | 64%: no charging |
| A like night, with those farms listed at 145 kW | 113% | 91% |
| A quiet night at 16% of the cap, with 1, 4 and 10 farms of 200 never heard, each listed at 900 kW | 96%, 93%, 88% | 88%, 60%, 16%: no charging |
| `largest-batteries-never-heard` in `tests/hard_fleets`: 2 farms of 24, whose connections are 64% of the cap, and a mean load of 31% | charges, with no breach | no charging in three days |

It holds the cap by closing slots on feeders that have room, and fails that test, so it was not kept. Four tests of farms that join late also lost charging in the round in which they joined.

A second attempt counted those connections as the one-off, added in quadrature, so that many farms would cost less. The test's night then drew 64%, with no charging, and the quiet nights 89%, 78% and 63%.
But with those farms listed at 145 kW, the test's night drew 105%: a routine that farms share adds in full. `largest-batteries-never-heard` still never charged. It was not kept either.

An operator who knows such farms' load can list them as [not installed](../../../docs/rolling-out.md), and state it.

**Test.** `test_a_routine_of_many_times_the_others_peaks…` in `tests/limits/test_never_reported.py`, expected to fail: 109% of the cap.
