# What shortened a round after its deadline, and what is left

Date: 2027-01-10. Area: cap-check. Test: `tests/protocol/test_prepared.py`.

**Problem.** At 7c100eed, with no outside copy, 900 farms had a p99 of 0.64 to 0.73 of a plain Flower round, and 10,000 farms 4.5 to 4.8 s. The targets are 0.35 and 2 s, with the copy on.
Farms [go on evaluating the merged policy](no-early-sum.md). **Both targets are still missed.**

`benchmarks/flower 900 --rounds 12 --no-ticks`, in turn on 32 cores that ran nothing else. The later commit has all of this release's changes, and not only those below.

| three runs each | 7c100eed, with no copy | now, with the copy and a month's history |
|---|---|---|
| p99, s | 0.70, 0.54, 0.55 | 0.63, 0.57, 0.52 |
| over a Flower round | 0.76, 0.69, 0.82 | 0.83, 0.71, 0.68 |
| a farm's CPU in the round, ms | 11.4, 10.6, 11.0 | 9.6, 9.2, 9.1 |
| a farm's CPU in the hour, ms | 129, 118, 125 | 145, 138, 138 |
| farms' memory, MiB | 1,430, 1,386, 1,404 | 1,639, 1,591, 1,640 |

So the changes have paid for the copy, and **the p99 is no different**. The last two rows grew, and the cause was not traced. What a farm prepares is about 4 KB, by calculation, of its 1.8 MB.
10,000 farms were run only once, with probes and no pair: a p99 of 5.8 s in round 1, and 4.7 s in round 2.

Other figures are CPU time from one run each, on a machine whose load average was 60 to 120, unless they say otherwise.

## What each change gains by itself

| change | measure | before | after |
|---|---|---|---|
| `beyond_connections` works out its array once, and not for each farm | the decision at 10,000 farms, ms | 371 | 154 |
| `Lacking` has rows only for farms that lack readings | the same | 371 | 210 |
| both, with the same bytes out; and in a quieter minute | the same | 371; 227 | 61; 59 |
| A roster keeps its summed connections | the live loop's limits, before the outcome is sent, ms | 72; 48 | 30; 31 |
| A farm keeps its writing thread, and no longer starts one for each save | each of its two saves, µs | 480 | 150 |
| The state file is written without a buffered file | the same, less the sync, µs | 320 | 180 |
| A farm prepares its load and gaps, under a digest of their inputs | its check, µs | 450 | 190 |
| It takes in new prices when the round opens. **Only simulated farms gain**: a real one has had a control step by then | its check, µs | 270 | 80 |
| A signer reads its coming vote with the head, and the right evidence when it votes again | requests from the outcome's commit until it is signed | 68 | 56 |
| `Proposed` is stored without the check's state, once all replicas are upgraded | that commit at 400 farms; at 10,000, calculated | 53 KB; 1.1 MB | about 1 KB |

The thread was the surprise. I had expected the planner or the proof, but starting two threads cost as much as both together.

**Prepared and dropped.** A farm's envelope, plan inputs and price ladder don't depend on the merge either. Preparing them took its bids from 741 to 684 µs, and cost about 300 µs at the opening:
with cold caches, the digest that proves them fresh costs nearly what they do.

**Not prepared.**

| | it costs after the deadline | why not |
|---|---|---|
| Masks, wrapped seeds and the proof | 390 µs | Each follows from the candidate and the levels that it hides, which is what keeps a mask from being used twice. Keepers derive theirs from the same digest, so it needs a new sum format |
| Scenarios | part of the plan's 140 µs | They depend on the merged parameters, and on the present reading |
| Key agreement | nothing | It was already done when the round opens |
| The save before a share, made ahead as a reservation | one of a farm's two syncs | A farm that rebooted in the upload window would then be left out of the check |

## A farm that never finds a new owner

A new owner waited the grace period for it, and then a quarter more for uploads: 12.5 s. Now, once nearly all are back, it goes on after a lull. Until the grace period ends the farm is still expected,
so the check waits for it as for any other, and in full if the sum needs it.

The real `Gathering` and `Stragglers`, on modelled rural lines, with a takeover at the deadline. Lines take about 0.3 s, and 2% take 1.5 to 4 s. 5% reconnect, in 0.3 to 2 s.
Farms behind a dead relay notice in up to 3 s, and a tenth of them need a second dial. One farm is silent. Times are medians, from the takeover until the shares are closed.

| farms | behind a dead relay | before | now | with no silent farm, before | working farms checked, before | now |
|---|---|---|---|---|---|---|
| 20 | none | 13.4 s | 5.2 | 4.6 | 98.39% | 100% |
| 20 | a third | 16.5 | 8.4 | 7.4 | 98.39% | 99.81% |
| 100 | none | 15.3 | 5.6 | 5.5 | 97.87% | 97.87% |
| 100 | 8% | 17.0 | 7.5 | 7.6 | 97.87% | 97.85% |
| 100 | a third | 18.5 | 9.0 | 9.5 | 97.87% | 97.87% |
| 900 | none | 15.8 | 5.9 | 5.8 | 97.86% | 97.86% |
| 900 | a third | 23.9 | 13.3 | 15.2 | 97.86% | 97.86% |

The 2% that are missing are the slow lines, which [miss a new owner's first check](the-last-farm.md), as before. With no silent farm, the worst loss was on 20 farms: 98.40% became 98.31%.
If the check had already begun, the silent farm still costs about 2.6 s, and cost 9.8. Only this lull was tried, and no real line was.

**A slow farm that falls silent** was waited for in every check until its lag had faded: for a lag of 8 s, about 17 checks. Now it is two. By then the faded wait is under its lag, so a steady line loses nothing.

## The trace, and the roofline

On 32 quiet cores, with the copy on, and before `Proposed` was made small. In that run of 900 farms, round 1 had a p99 of 1.36 s, which the paired runs did not repeat. The probes' own marks add some 10 ms to each step at 10,000 farms. Milliseconds, of round 2 at 10,000 and the median later round at 900:

| until | 900: wall | farms' CPU | 10,000: wall | farms' CPU | owner's | three relays' |
|---|---|---|---|---|---|---|
| the check is sent: three commits and the merge | 33 | | 224 | | 148 | |
| shares are in | 235 | 3,022 | 1,820 | 41,780 | 801 | 2,877 |
| proofs are judged | 69 | 314 | 843 | 7,284 | 395 | 793 |
| totals, and the decision | 28 | 36 | 293 | 603 | 242 | 33 |
| it is stored, copied and signed | 109 | | 295 | | 62 | |
| all have saved | 157 | 1,200 | 1,376 | 21,230 | 433 | 1,368 |

That disk took 30,000 syncs a second, so two a farm are 0.06 s at 900, and 0.67 s at 10,000. **The floor is now the packed farms' CPU**: 4.2 and 63 CPU-s on 32 cores are 0.13 and 2.0 s.
With caches warm a share's rounding, masks and proof take 220 µs, and between two sleeps on the disk 520. No one part of the rest is over a tenth.

What does not queue for those cores is 0.24 s at 900 farms, and the target is about 0.29. Of that, signing with the copy is 0.1 s: a dozen requests to the store in a row, and three syncs.
At 10,000 it is 1.7 s. A keeper's sketches take 15 µs a farm when warm, and took 40 there. The owner's profile is flat.
So neither target is within reach of tuning. It needs fewer steps: one commit before the check, votes that need no second read, and keepers that sketch as shares arrive.
