# Checking the live signal

Date: 2027-01-05. Area: live-loop. Test: `tests/verify/test_planted_live_bugs.py`.

[The history check](../../decisions/history-check.md) knew one dispatch an interval and one allowance. On a metered feeder a farm takes 180 steps
an interval, under a bold allowance and a signal. P8 and the bold half of P3 had no check but the live loop's own tests.
[The claims](../../../docs/guarantees.md#the-claims-on-a-metered-feeder) were written apart from that code.

## What is recorded

48 rounds of 200 farms are 6.9 million steps, and about as many signals heard. As events of some 60 bytes each, that would be
over 800 MB. So a farm's steps are one compressed array, with the signals among them by number, and each distinct signal is
stored once a host. The array is written at the farm's next other event, so the file still has the farm's own order, and its limits
are constant within one array. The whole history of such a run, at 100 farms a process, is 127 MB, and `lowmere verify` takes 15 s on two cores.
With one farm to a process, every farm stores every signal.

## Choices

- **A signal's age is read from the true clock,** not worked out from pongs, which would repeat the farm's own method. In
  `lowmere simulate` all nodes share one uptime, so that leaves the dating itself untested there. The schedules give each owner
  and each boot of a farm an uptime of its own.
- **Two levels at each step.** The farm *may* use a signal until 30 s after its issue, and *must* obey it for the first 20.
  Between, either the signal or the firm limit will do. So the check holds the promise, and not the farm's 25 s.
- **Giving back** is checked against the slowest way that would still end the interval at the firm limit. The farm is much quicker.
- **The lease is in real seconds,** while simulated time runs hundreds of times faster. Farms' histories alone can't time it:
  if all farms stay with the old owner, none sees the new one. So the director records when it first sees each fence.
- **Separate schedules for the signal.** The existing ones squeeze an hour into 8 s, where a lease of 3 s would last 22 minutes of the
  feeder's time. The new ones run five minutes around a round's start at the true pace. The old seeds and workload are as they were.

Borrowed: the mending of a faulty meter, the codec, and the step's length. The bold sections' layout, the signed bytes, the 15 s in which a
farm allows for its earlier load, and the 45 s taper at the backup were read from the code. So the two could share a mistake there.

## What it found

**An overtaken signal could be used.** 21 of the first 1,000 schedules failed. While a farm awaited a pong, a replayed or reordered
signal displaced a newer one, a withdrawal too. After a visit to another owner it forgot the first one's newest signal. And a withdrawal
that could not be dated yet did nothing. Each was bounded by the signal's 25 s. A farm now remembers each owner's newest signal, and a
newer one ends the one held at once. After that none of 10,000 schedules failed (adfc45c): 3.2 million signals, 28,653 of them from a
replaced owner within its lease, and 19,777 withdrawals.

**The bold reserve did not cover unchecked farms.** It took their load to have the checked farms' shape, with no margin. On spiky fleets
with one to six farms unchecked it was short in up to 8 slots of a round, by up to a fifth (15 of 72 kW). Twice, the sum with their true
draws was over the cap: 853.6 of 850 kW, and 10,014 of 10,000. Without the sum's noise, which is always positive, those totals were 12 and 32 kW
under it, and another round's was 2.4 kW under. The bold reserve now has the firm one's spread for unchecked farms (b8c1051). That is nothing when all are checked.

| share of the optimum, 200 spiky farms, 120 rounds of `lowmere study` | before | after |
|---|---|---|
| the fleet's own faults file | 0.792 | 0.792 |
| 5% of the farms cut off throughout | 0.738 | 0.730 |

Leaving the noise out of the claim would have passed both runs. That was not done: the reserve would still have been short.

| on the real cluster, 3 replicas, random faults | before b8c1051 | the same seed after |
|---|---|---|
| `benchmarks/soak --metered --farms 60 --rounds 40 --seed 1`: 41 faults | all kept | not run again |
| `benchmarks/soak --metered --spiky --farms 200 --rounds 48 --seed 2`: 53 faults, 6.4 million steps | P3 broken once | all kept |
| 40 spiky farms on 2 feeders, 28 rounds, with backups, tight connections, missing readings, load shocks, and up to 30% cut off | P3 broken once | all kept; a new seed too |

No run had a breach of the cap, or broke P8. Two things were seen and not changed:

- In the first soak a meter read half for one hour at 09:00. The feeder then had no bold allowance for 14 rounds, through that night's
  cheap hours, until a round confirmed the meter.
- In one run of the second, a worker that woke from a pause logged a traceback from inside uvloop's TLS, for a connection that was
  already closed. The soak fails on any traceback. It did not come again, and three small attempts to reproduce it failed.

## It can fail

`tests/verify/test_planted_live_bugs.py` plants 19 bugs, each in a real cluster of 16 farms for 2 or 3 rounds, and all are caught.
The same five scenarios with no bug break nothing. The schedules catch 8 more, all by seed 11.

Wrong guesses:

- The first scenarios put their faults in round 1, and tested nothing: its bold allowance is the firm one. The runs without a bug now
  assert that some step charged beyond firm, and that each claim was checked.
- The 60-farm soak never reached a give-back or a negative level. Ordinary fleets seldom need the signal, so soak with `--spiky`.
- Removing the lease is not enough to make an old owner signal. Its worker also drops the feeder when it loses its quorum,
  so that scenario takes this second guard away, with the bug and without.
