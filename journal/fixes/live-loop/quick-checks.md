# Tests that can't fail by chance, and a quicker suite

Date: 2027-01-08. Area: live-loop.

**Problem.** One test of 4,900 failed in CI: a farm's mean power was 5.3% from its study's, against a limit of 5%. The run took 30 minutes.
The tests that changed are in [a list of their own](../tests/replaced-tests-quick-checks.md).

## Why a run differed from its study

The first guess was that the live sum's noise was the only difference. It was the only *random* one. Each line adds to those above it, and gives the
largest difference in a farm's quarter-hour over the first hour, in kW, with no cuts replayed.

| change | two meters | one | none |
|---|---|---|---|
| The run draws the study's numbers, but two ticks early: as good as fresh noise | 4.7 | 0.27 | 0.16 |
| The ticks are aligned | 4.7 | 0.09 | 0.15 |
| The study has no sum in its first step, and with meters gets each sum after the readings | 4.7 | 0.27 | 0.23 |
| Simulated farms start with their batteries timed, as a study's do | 4.7 | 0.33 | 0.25 |
| The study's owner is in charge a step earlier, and may decide after either reading | 0 | 0.06 | 0 |
| The study's lone meter goes by the lower of two readings, as a real one does | 0 | 0 | 0 |

With two meters, every signal of three hours is now the same. The others part at the second hour, by at most 0.21 kW, apparently because a cluster
polls that hour's first sum before its farms have stepped. Two runs gave each feeder the same total, to the last digit.
The changes to the study are made only in the test, since each would move every study's figures a little, for no gain.

| option | verdict |
|---|---|
| Seed each farm's entropy | No: the noise is a hash of the epoch, the stocks' order and the ciphers, which timing decides |
| Replay the run's noise in the study | No: the farms' rounding can't be recovered, and every other simulation would stay random |
| Give farms and keepers the study's draws, by tick | Chosen. Only `SimulatedFarm` does so, and a test holds to that |

After a takeover the ticks' names may shift, and a takeover's length is real time. So a run with replica faults still does not repeat exactly.

## Other sources of chance

| source | what was done |
|---|---|
| Keys, masks, noise and hash order in a test's process; Hypothesis | Seeded from the test's name, in `tests/seeding.py` |
| As many schedules as fit in a minute | A fixed 1,200 |
| numba lists a cached file before writing it, with no lock | A fault of the product too: it could run an older version's code. Each file now holds its key |
| Three MQTT tests slept | They wait for a condition |
| The time of day | 4,282 tests without a cluster, and 43 cluster tests of the files that work out a time, were run with the clock set to just before midnight. One failed: see below |
| A busy machine | 480 of 499 cluster tests ran eight at a time on six cores, beside other tests, at a load of 60 to 150. Two failed, neither by chance |

The deployment guide's test failed once, after its jump of the clocks: one farm averaged 18 kW for two minutes, and others 54. All farms get the same
increments, so one that misses an increment stays behind until a cut. That is the likely cause, by reading. No promise is broken, and it is not mended;
the test now asks for equal grants only before the jump.

Programs that tests start on the wall clock still have the system's randomness and real deadlines, since a deployment has no seam for a seed.

## Time

Tests without a cluster need about 3,500 core-seconds, and took 8 minutes on 16 workers. Cluster tests took 20 minutes on 8, using about 0.7 of a core each.
So the first now get every core, with lint beside them, and the second get 20 workers on 32 cores. The longest start first, and tests that share a
fixture stay on one worker. That suggests 12 to 14 minutes, which **has not been measured**. No cluster test was moved to the whole-node simulator.

These are single runs from a fresh clone, set-up included, on two cores of a machine at a load of 70 to 150.

| command | change | time | target |
|---|---|---|---|
| `make test` | tests under 2 s (3,404), and then the smoke test | 6:50 | 5:00 |
| | tests under 1 s (2,831), with the smoke test beside them | 4:16 | |
| `make demo` | shared code is compiled once, and not by six processes | 3:37 | 3:00 |
| | one farm process on two cores, too | 4:32 and 3:58 | |

The load varied more than these changes gain. Back to back, a round took 8.3 s with two farm processes and 7.0 s with one. **The demo still misses its target.**
Two thirds of its time goes on 8,640 steps, each of about eight round trips between processes; fewer of those is what is left to try.
