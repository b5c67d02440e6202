# An independent check of the live loop

Date: 2027-01-05. Area: live-loop. Test: `tests/meter/test_wall_clock.py`.

The checker wrote none of the loop. It listed what P1 to P6, P8 and the documents promise, and recorded what farms, meters and
operators sent and got back under faults. Everything ran on one machine that others were using. The code was 7966e2b unless another is named.

## Promises, and what was seen

| promise | how it was tried | result |
|---|---|---|
| P1 to P6, P8: [the claims](../../docs/guarantees.md#the-claims-on-a-metered-feeder) | `benchmarks/soak --metered --spiky --farms 120 --rounds 48 --seed 1207`: 52 faults, of 19 kinds | all kept, over 3.8 million steps; no breach; 2 rounds lost, with every replica down. An outside scorer agrees |
| the signal outlives its owner | nine farm programs and `lowmere meter` on the wall clock, with 10 s rounds; the owner killed, then its successor paused | no farm left bold. The new owner's first level overshot: 104% of the cap, for 2 to 5 s |
| firm within 30 s of the last signal | the same, with every replica paused | 11 s, since the next round was then missed; 25.0 s in the run with delay and loss |
| `to-share`, and a sudden cap, act in seconds | the same | all in fallback 0.4 s after the answer; the signal steered to the new cap from the next round |
| the signal goes on through `pause` | the same, with a sudden load to 118% of the cap | under the cap in 4.7 s, and once more over it, by 4% for 5 s |
| a revoked meter stops counting | the same | all on firm, and giving back, in 0.8 s; `status` said that the draw is not known |
| a wrong clock releases nothing | the owner's loop alone, on a simple feeder, its clock stepped by ±10 s, ±100 s and ±1 h | no breach |
| a meter that reads low sends farms to firm before a breach | the same, with failures that something else hides | **broken in three ways**: see below |

## What was fixed

On the simple feeder of `tests/live_loop`, bold charging alone is 115% of the cap. The first three reached that, for whole intervals.

- **Two meters.** A round compares the farms with the higher one, but ended the doubt of both. A halved meter then counted as sound, with
  no alarm, and steered once the other fell silent. Meters are now compared with each other.
- **A change of owner.** The new one judged afresh, and a meter with a lost phase passed. It now takes over the last one's finding.
- **A meter that averages.** A fall was measured from the reading before. The simulators read every 5 s, but `lowmere meter` reads every
  second, so a halving spread over 2 s was no fall. It is now measured from the highest reading in 5 s, which changes nothing at one in 5 s.
- **One impossible reading**, such as an int32's highest watts, held the level at −1 five minutes later. Its hour then counted as other
  load of 2.7 times the cap, and as a bias that hid any drift. Such a reading now counts as none.

## After the fixes, at 3ff97e5

| run | result |
|---|---|
| `benchmarks/soak --metered --spiky --farms 60 --rounds 40 --seed 1208 --replicas 5`: 41 faults | all kept; no breach; 1 round lost, with every replica down |
| `simulate`, 200 farms of an outside fleet with a cheap window, 48 rounds; the owner killed twice and paused twice in the cheap hours, and 4 other faults | all kept; no breach; every round published |
| `tests/meter/test_wall_clock.py` | under the cap in 14.9 s, twice; on firm in 15.2 s |

A soak of 120 farms that was started on 879c89c by mistake was stopped after about 18 rounds, and not judged.

## What is left

- **`simulate` was 0.017 under its study** in that run: 0.891 of the optimum against 0.908, where 0.01 is the aim. The savings were 5,196 and 5,206.
  The signal was never withdrawn for a fault, but the feeder drew up to 1.4% less in the two hours from the second pause. Most of the gap
  is in the denominator. Over the scored half the savings were 2,989 and 3,000, but the outside scorer's bound, which prices the cap from a
  sample of farms, was 3,354 and 3,304. With every farm in that sample it was 3,375 and 3,370, which makes the shares 0.885 and 0.890.
  On three other runs, of another fleet, the two agreed to 0.004 as scored. At d1f5374 this fleet and its faults gave 0.896 and 0.893.
- **A failure that is not seen as a fall from near the cap.** At 65% of the cap, or during 30 s of silence, a meter that went to 0.2, 0.33 or
  0.67 of the draw gave 115%, with no alarm until a round. At 0.4, 0.5 and 0.6 it was caught. Suspecting those parts after every small fall would keep sound
  meters out of use too, so this is now under [what can't be caught](../../docs/live-loop.md#what-cant-be-caught).
- **A computer that dies while its signal is ageing** leaves a bold command for up to 40 s after that signal. A shorter command would
  make the SunSpec driver arm its timer again, through zero. This was read from the code, and is now in the farm's guide.
- **A sudden cap reaches the signal, the page and the alerts only with the next round.** Farms are on their shares meanwhile. This too was read from the code.
- A sudden cap is dated from the start of its quarter-hour, so draw from before the order can count towards a breach.

## Delay and loss

Sixty real farm links, ten to each kind of line, ran against three replicas with the default timings. Their TCP packets went through a
TUN device that delayed and dropped them. The meter's line and the replicas' own were perfect.

| each way: delay, and loss | left a sound owner, in 300 s | time with no signal | the same, in 60 s of a paused owner |
|---|---|---|---|
| none; 50 to 70 ms and 1%; 300 to 400 ms and 1%; 100 to 150 ms and 5% | 0 | 0 | 0 |
| 300 to 500 ms, 5% | 0, but dialled the standby 3 times | 0 | 0 |
| 300 to 500 ms, 15% | 7 times, in 38 dials | 0 | 0.6% |

So only a very bad line makes a farm leave, and it is back before its signal lapses. Its handshakes are not in the 136 MB a month.

## Changes to fault tests

| change | finding |
|---|---|
| the lost-quorum test waits for a file to exist | as strict: the same content is still required of every replica, in the same time |
| the wall-clock test removes its load in three steps | as strict: that is preparation, and the limits and loads are the same. A third of the draw lost at once is documented to end in firm limits |
| its preconditions: 93% of the cap for 90%, and a level of 1 | stricter |
| the sudden load in `test_bad_meters.py` runs for 35 s | its last step begins at 30 s, so it holds the promise. The feeder was under the cap from 10, 20 and 25 s |
| the other changes since 162c3fc | additions, and planted bugs that follow moved code. No limit, seed or workload of an older test has changed |
