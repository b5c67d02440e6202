# The promises, checked on a tree of limits, faulty links and slow disks

Date: 2027-01-10. Area: tests. Test: `tests/promise_check/test_limit_rules.py`, `tests/datagrams/test_replays.py`, `tests/timed_caps/test_farm.py`.

Someone who wrote none of the product extended `benchmarks/promises` and ran it. Two or three runs shared eight cores, on a machine with a load of 100 to 180. The check's batteries had reported no reserve, so those with a backup never discharged in the first two runs.

## The runs

| commit | options | rounds | faults | confirmed changes | broken |
|---|---|---|---|---|---|
| aa4d2fa0 | `--layout branches --ending recover --seed 101` | 140 | 61 | 3,356 | none |
| aa4d2fa0 | `--replicas 5 --layout meters --ending rebuild --seed 102` | 161 | 59 | 3,651 | none |
| before 7f8535c7 | `--layout meter --ending theft --seed 103` | 63 | 19 | 685 | the OpenADR poll; slow disks; four new rules that were wrong |
| before 7f8535c7 | `--replicas 5 --layout tree --ending restore --seed 104` | 108 | 78 | 4,595 | the same two; 1 kW past an award; new rules that were wrong |
| before 7f8535c7 | `--layout branches --upgrade-from 0.6.0 --ending rebuild --seed 105` | 87 | 60 | 3,195 | P8 and FRM-2 at farms of 0.6.0, which a slip of the check never upgraded; two rules that were wrong |
| before 9d6255aa | `--layout meter --faults slow-every-disk:300ms --seed 107` | 18 | 18 | 292 | USR-4, REP-5: it never settled |
| 5711f9d3 | `--upgrade-from 0.6.0 --seed 109` | 152 | 62 | 3,233 | none |
| 5711f9d3 | `--layout meters --ending breach --seed 110` | 60 | 21 | 874 | a rule that took a right refusal of `apply` for a failure |
| 5711f9d3 | `--layout tree --ending theft --seed 112` | 75 | 61 | 2,745 | none by the rules, but see the lost limits below |
| 905e4d4a | `--minutes 24.5 --layout branches --seed 113` | 136 | 115 | 8,421 | P8 and SIG-1 by up to 1.1 kW; USR-4 for 3 s. Its one whole quarter-hour was within every cap, and within the proof's bounds |
| 6213560c | `--minutes 4.5 --layout tree --seed 6901` | 35 | 23 | 1,286 | none |
| 6213560c | `--minutes 4.5 --replicas 5 --layout meter --seed 6902` | 69 | 29 | 1,452 | none |

Rounds were of 6 s, or of 12 s in the later runs with branches.

`benchmarks/scale here 10000 --feeders 100 --light --replicas 5 --rounds 3 --round-s 240 --fault-every-s 90 --history-days 3 --seed 108` killed, wiped, paused or rolled back two replicas every 90 s. All 300 rounds were published, no grant lapsed, all 7,822 sums were exact, and no outcome was wrong. Turnaround's p99 was 28 s.

## What was found

- **Lost limits.** A farm that hears of a replica list that may revoke drops its prices and caps until it connects. Its own limits went with them, and a branch exported 226% of its cap for 2 s. The rules allow 60 s, so only the printed peak showed it. Such a farm now exports only what an import cap needs. With Keep full it also passed its own limit on import. Since c9642849 it charges nothing meanwhile. No run of the check has that last change.
- **A replayed timing** set a farm's timer from its later arrival. Reports came 3 to 20 s late, and a sum had only 8 fresh farms of 12. A farm now takes each reply once.
- **An OpenADR poll** raised `AttributeError` when another change of its feeder came first, so the limit waited for a later poll. Fixed.
- **Every disk at 0.3 s a sync** makes the store lose its leader every few seconds. The election timeout is 0.5 s, which is the likely cause. No answer was wrong, and 0.1 s passes. It is open.
- **A farm under an export limit** raised its charging and lowered its solar in one step, and so drew 1.2 kW past an award of 0 for 0.8 s. The longest run had 14 more such commands, of up to 1.1 kW past it. It is open.
- **A hung owner while 30% of datagrams were lost** let nine farms' grants lapse for 3 s. It is open.

## Planted bugs

Eight were put in the real source: a network operator's scope ignored, a roster replaced unchecked, a site's limit dropped, signals dated 20 s late, fallback twice as late, a silent meter that still vouches, a receipt for an update that is not stored, and an older version acknowledged. Six were found in the first run. The site's limit was missed, since it seldom bound, so it is now under the load. The roster's was masked by another. A second run found both.

## Rules that changed

- A draw need not be shown while datagrams are lost, or in the first 30 s after UDP is blocked. A sum can then be over 2 s late, and MON-2 drops the last. Signals are still required.
- In an upgrade, `why` may have two wordings of a round, if they have different fields and the same outcome, version and spare room.
- OpenADR's audit entries are held to its events, and not to operators' requests. `apply` may be refused while others write.
- The caps' rules end where the closing overload begins.
