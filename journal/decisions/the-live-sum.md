# The live sum

Date: 2027-01-08. Area: live-loop. Test: `tests/secagg/test_live_sum.py`.

## The problem

With no feeder meter, the owner ran blind for an hour, and the check had to foresee everything. It needed the feeder's draw every 10 s, from the farms' own meters,
without reading any one of them (P5), and without one farm being able to stop the sum or move it beyond its connection (P7).

## Options

| option | why not |
|---|---|
| A range proof with each report | At least 10.8 KB a tick at a keeper of 900 farms, or 93 MB a day (calculated) |
| Check only some reports | An unchecked one can be any number |
| Pads with tags on each report, a fixed roster, and a digest of the orders heard | A prototype. Digests deadlocked after a lost signal, tags blamed honest farms for a repeated deal, and a restarted farm waited up to an hour |
| **Proved pads, with joins at any time and entries that stand alone** | Chosen |

The price of dropping the tags is that replicas which cheat can read a farm. They could anyway, by sending it a signal of its own.

## What differs from the prototype

- **A nonce, and no saved numbers.** A keeper must give one challenge for a stock, even across a restart: a fourth opened every pad of a short stock. The prototype saved each epoch's number.
  That fails with an old disk, and needs a rule for wrong clocks. Now each seed is bound to a nonce that the keeper drew when it started. It also tells the owner at once that a keeper has restarted.
- **Seeds are passed on before anyone asks.** Each sketch carries the seeds, wrapped for the keeper's fellows. That costs 88 B a stock and no round trip. Asking afterwards let a hostile keeper spoil 20 ticks in 1,200; now it spoils none.
- **7 bits, in units of 1/127 kW.** A range in whole kW then has an exact step. In the hourly sum's units, the top of a 5 kW range would be 1 kW out.
- **No report in the stock.** Two epochs run side by side for up to three ticks, and the owner asks the keepers of only one.
- **A farm is carried for three minutes, not to the epoch's end.** While carried it is counted and reserved for, which takes its room twice.

## The line: a wrong guess

I had the owner poll at each tick, so that farms needed no timer, and guessed that this would cost 22 MB a month. On real sockets a tick took five packets and 118 MB a month, and the whole came to about 160.
On a line where the report's ack can't wait for the signal, it would be 173.

| change, each by itself | MB a month |
|---|---|
| A farm that gets signals promises its next report, for 30 ticks | ticks 118 to 87-96, measured |
| Replace a keeper after 15 missed ticks, not 6 | a keeper that is away for two minutes costs no deal, at 12 MB for one deal an hour |
| Not done: drop the signal's signature, which TLS duplicates until there are relays | 17, calculated |
| Not done: shorter names and ticks; 6 bits | 2; 2, calculated |
| Not done: shorter epochs, so that an extra deal costs less | none: the cards and seeds of each deal outweigh it |

Simulated farms have no timer, so they are polled at each tick. `tests/secagg/test_live_sum.py` runs both ways.

## Ticks that give a sum

At 900 farms with 5% of replies 1 to 12 s late: 99.7% and 99.2%. When each late reply misses its tick, and holds up the farm's next ones, 87%, with deals at their limit of 12 an hour.
Two keepers of a group are then often both behind, which looks like a failure. Waiting for a second failed tick would deal less, but then a real failure left a gap of 34 s, in which grants lapse. Now it is under 25 s.

## Found by tests

- Every owner numbered its epochs from 1. Two keepers that held the last owner's epoch 1 agreed on garbage (17 of 300 seeded schedules). Epochs now have names, and a total outside the farms' summed range is no reading.
- A farm whose stock failed kept a new owner waiting for its batch, and so delayed the first sum by a tick (fuzzing).
- After a pause, a late poll set off reports that were 9.85 s late. The next poll now goes to every farm.

## Privacy

docs/security.md has the figures. On another fleet of 30, whose farms vary more from day to day, the mean farm gave 3 to 4% to the live sum, 1 to 4% to a meter, and 38% with late farms dropped.

- **The aim of no more than a meter is met from day to day, and for steps. It is missed for the usual day**: 23% against 19% for the mean farm after 28 days, and 31% against 20% for the largest.
  The step where a farm returns can't be hidden by carrying it. A secret stand-in would hide it only if it were new each time, and the reserve would have to cover its whole range.
- Carrying for 42 minutes left too few steps for the fits to be stable in 14 days, so I can't say what it gains.
- I also took the live sum from later hourly sums in a whole study. That found nothing even with no noise and no defence, since other farms' outages and mended readings swamped it.
  An attack that can't succeed tests nothing, so only the idealised one is kept (`tests/limits/test_subtraction.py`).

## The hourly sum's noise

Cheating replicas read single readings to 0.85 kW under noise of 200. The least of n exponentials is wrong by 1/n, and each member of a group could total a different set.

| change | what it gains by itself |
|---|---|
| Three exponentials, one from each group, in place of one in all | n sums leave about 1/sqrt(n) of the noise. The mean rises to 1.73 deviations; a bell would have needed a margin of 5 |
| A total opens only with two members' parts of its key | 6 sums a round, not 18 |

One round now leaves over a third of the noise. The higher mean takes room: the whole of it costs 0.012 of the optimum on 30 farms in January.

## A lone meter

Its program answers only with its excess over the sum **and the reserves**. An excess over the sum alone would show an absent farm in steps of 2% of the cap.
A control system's post reaches a replica whether it is wanted or not. So while such a meter is enrolled and two don't steer, no draws are summed. That needs no memory of recent posts.
