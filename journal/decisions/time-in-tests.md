# Time in tests

Date: 2027-01-10. Area: tests. Test: `tests/test_jumping_time.py`.

**Problem.** Two of four runs of CI were refused for a test that failed by chance. There are 557 cluster tests, and an independent check found 340 others that waited on a real timer.
The rule is now that a test may control the time, or use real processes, but may not assert timing on real processes. [The changed tests](../fixes/tests/replaced-tests-real-time.md) are listed apart.

## Which cluster tests are exposed

The guess was that `running_coop`'s 3 s rounds, 1 s windows and 0.25 s heartbeats make most of its users fail after a stall. **It was wrong.** The tests of 7b5d35a1 were run on five cores of a machine
at a load of 70 to 180, and all their processes were frozen for 1 to 3 s every 15 to 20 s on average, as `scripts/with_stalls.py` does.

| tests | at once | stalls | result |
|---|---|---|---|
| `deployment`, `enrolment`, `meter`, `drivers`, `tariffs`, `openadr`, `hostile`, `upgrade`, `farm`; not the guides, the lowest versions, the stolen replica or the meter on the wall clock | 8 | 61 | 222 passed, 3 expected failures |
| 24 of `cluster`'s tests of the live loop, rounds, replica faults and separate machines | 3 | 62 | all passed |
| 5 of `verify`'s 119, beside seven other cluster tests | 3 | not counted | all passed |

They wait for progress, heartbeats are counted and not timed, and a simulation takes a stall for one step. So those timings stay: longer ones would slow every test, and mend nothing that was seen.
In a later run with no stalls, ten tests at once on the same cores took several times as long as usual. Two tests of a stolen replica then ran out of their 120 s. They passed after a change to that file, on less starved cores.
One run can't show that a failure of one in a thousand is absent. Stalls of single processes and of disks were not tried. By reading, they would fail the simulations that assert
an exact count of checks or of checked farms, since an owner waits only 0.75 s for stragglers, and 2 s for a keeper.

What was done instead is to remove two sources of chance that no stall shows reliably:

- **Limits of a few seconds on real programs.** An emergency cap's 30 s moved to whole nodes. The rest are marked `deadline`, and run last.
- **The time of day.** A test of 30 s met a new quarter-hour in one run of 30. Tests of deployments, farms and meters now start at 10:01 UTC. Only `time.time` moves, and only forward, so certificates stay valid.
  The cost is that they never cross a quarter-hour by luck; whole nodes cross one in every seed. The date still varies. Browsers, Home Assistant and openleadr keep the real clock, so their tests do too.

## Tests without a cluster

| option | result |
|---|---|
| `JumpingLoop`, as in the schedules | It has no sockets or threads, which most of the 340 use |
| A real loop that jumps whenever no socket is ready | Not tried: a timeout would run out while a thread writes a file or shakes hands |
| It jumps once `/proc` shows every other thread asleep, twice over | Of about 690 `async` tests, 15 failed: other threads' loops and sleeps kept the real time, and a broker is another process |
| Other threads' waits go by the same clock | Three still failed. `multiprocessing` spins until the clock moves, and two entries of an audit log got the same time |
| Each read of the clock takes a microsecond, and child processes count as threads. **Chosen** | Of 2,136 tests in files that do I/O, only one function needed a change. Then 5,291 quick tests and 601 slow `async` ones behaved as before, on starved cores |

It needs Linux, as the product does. It can't see a timeout on a lock or a blocking socket, nor the kernel's timers. A test that is not `async`, and runs a server in a thread, still has real timeouts.
The guard fails a real `time.sleep` of over 0.1 s. It lets shorter ones pass, and ignores timers that fire in such a thread, since whether those happen depends on the load: the guard itself would fail by chance.

## `make test`

It took 618 s on two cores. Its 5,291 tests needed 476 s of CPU, since many had no recorded duration.

| tests that are kept | CPU, s |
|---|---|
| all | 476 |
| under 1 s, with their variants | 239 |
| under 0.5 s. **Chosen** | 160 |

Lint now runs beside them. From a fresh clone, after `make setup` and with nothing compiled, it took **251 s** and 342 s of CPU for 4,147 tests. That is one run, on two cores of a machine at a load of about 90, with two failures that had other causes.

`make test-all` runs 24 cluster tests at once on 32 cores, where it ran 20, to pay for the last phase. By the recorded durations that saves about 95 s. **It was not timed.**
