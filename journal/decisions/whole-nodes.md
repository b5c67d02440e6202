# Whole nodes in the simulator

Date: 2027-01-08. Area: tests. Test: `tests/live_loop/test_redating.py`.

**Problem.** [The seeded schedules](schedules.md) modelled the worker, the client, the farm's program and the API. Most old bugs were in those, and only
tests of real processes ran them: slowly, and never twice in the same order.

**Options.**

1. Pass a clock, a connector and a disk to every class. Not built: over twenty modules read the time themselves, and the gateway, TLS and HTTP would be left out.
2. Replace the event loop's sockets, and each module's `time`, `random` and `secrets`. Chosen: it needed no change to the programs. A context variable says which
   process a callback belongs to. So a pause holds exactly its callbacks, and a kill runs no `finally`, as a cancellation would.

etcd is still the model, now with a quorum. Farms' and signers' files are real, in a temporary folder. The checker is the live schedules', with more rules.

**Cost.** A seed of 1,021 s takes 11 to 18 s of a core with 10 farms, and 14 to 31 s with 20. A short one takes 4 to 10 s. That is about 100 times a plain
schedule, so those stay. A profile showed no one cause: control turns took 12%, and TLS reads and handshakes 8%. All the tests take about 250 s of a core.
Two processes with different hash seeds gave the same 22,530 events.

## What it found

Seeds 0 to 26 and the short seeds 100 to 195 were run, on code that was changing meanwhile. After the fixes, short seeds 196 to 239 all passed.

| what | found by | now |
|---|---|---|
| `verify` recomputed merges with a threshold of 0.2, and the vote used 0.15. So it called P2 broken once a parameter moved | 8 of the first 18 seeds | fixed |
| While every request to the store took over 1 s, no owner could load its feeder. One read kept a fixed deadline, and so did one at a worker's start. [The earlier fix](../fixes/store/every-disk-slow.md) was tested with slow writes only | `every_disk_stays_slow` | fixed |
| A slower ping dated a signal 0.13 s earlier than the one before. The farm then counted an increment that its owner no longer did: 8.3 kW of 7.0, for one tick | short seed 163 | fixed; `tests/live_loop/test_redating.py` |
| An owner that is cut off from the other replicas keeps the farms on its own relay for 12 heartbeats. Its successor starts after 6, and waits 10 s for farms. With heartbeats of 2 s it refused the round; with the default 0.5 s it does not | `owner_is_paused_or_cut_off_with_a_round_checked` | not changed. It costs a round, and no promise. That scenario now has the default heartbeat. Feeders of 10,000 farms have one of 1 s, which was not tried |

For the ping I first meant to keep the better of two pings' offsets. That is unsafe: if a farm's uptime has stood still, the old offset makes signals seem
newer than they are. So the newest ping still dates a signal, and earlier increments count for a shorter time to match.

## Old bugs, planted again

Each is found by a written scenario, which passes without it. How many drawn seeds it would take was not measured.

| bug | named as | at |
|---|---|---|
| A farm ran the version on an old disk | `RUNS_ACKNOWLEDGED` | 81 s |
| A cut-off farm fell back after three and a half rounds | `FALLBACK` | 126 s |
| A dead computer's last command outlasted its signal | `ALLOWANCE` | 128 s |
| An owner that no farm could reach kept its feeder | `RECOVERY` | 480 s |
| Rounds stopped while every disk was slow | `RECOVERY` | 500 s |
| A revoked farm went on for two rounds | `SHUT_OUT` | 36 s |
| A new cap waited for the next round | `CAP_IN_FORCE` | 35 s |
| A farm that was paused across an opening took its clock for wrong | `RECOVERY` | 290 s |
| A replica with a wrong clock listed no cap | `CURRENT_READS` | 64 s |
| Two survivors whose clocks differed left no owner | `RECOVERY` | the end |
| Orders did nothing while a round was unsigned | `TO_SHARE` | within that round |

## Statements reached

By coverage.py, over the seeds, the written scenarios and the errands, with no bug planted. Statements that run at import count, and files that are never imported count as missed.

| folder | statements | reached | most of the rest |
|---|---|---|---|
| `replica/` | 7,809 | 79% | OpenADR, the launcher and its checks, changes of replicas, fetched prices |
| `client/` | 664 | 88% | joining, which uses a blocking socket |
| `farm/` | 2,880 | 76% | suppliers' files, compiling, the program's entry point |

`farm/` was at 61% before the errand in which an installer checks a battery and imports a file. The worker is at 88%, the relay at 92% and the owner at 95%.

## Slow tests that it covers

None has been deleted. These scenarios have the same faults, and hold them to the same promises and to exactly which rounds publish.
The cluster tests also run real etcd, and `lowmere simulate` itself.

| test | scenario | what only the test has |
|---|---|---|
| `cluster/test_rounds.py`: a farm falls back after two rounds, and not sooner | `a_farm_is_cut_off_for_three_rounds` | a second farm that misses one round. "Not sooner" is judged at every step of every scenario with no order or wrong clock |
| `cluster/test_rounds.py`: a farm that loses its disk and then gets an old one | `farms_lose_their_disks_and_get_old_ones` | a corrupt file. Neither says which rounds publish |
| `cluster/test_replica_faults.py`: killing the owner in each phase | `owner_dies_after_each_entry` | two feeders. Keep it, as the smoke test |
| `cluster/test_replica_faults.py`: an owner that was paused or cut off | `owner_is_paused_or_cut_off_with_a_round_checked` | five replicas, and the death of etcd's leader |
| `deployment/test_wrong_clock.py`: two survivors, of which one is ahead | `one_of_two_survivors_has_its_clock_ahead` | what `status` says of workers |

Those in `deployment/test_signal.py` of a paused or cut-off owner, and the other tests of wrong clocks, have their faults here too, but assert more.

## What I got wrong

- I expected a cap that reached nobody to cause a breach. It did not: the API also sends farms to their shares. So the checker asks what each farm has heard.
- I expected an owner behind a firewall to be deposed by the count of stray farms. Relays report it lost first, so the scenario needs the firewall from the start.
- Seeds 11, 16 and 22 failed for want of readings after an empty disk, which is no fault of the programs. With every farm's readings lost, rounds are refused, so seeds no longer draw that.

**Not covered.** Sums are not recomputed from masked shares here, as they are in the plain schedules. Feeders this small have little or no fallback allowance.
Grants are bounded step by step only with batteries that answer at once; late ones are held to the cap's mean, which reached 93% at most (97% for export).
Each replica has one worker, and the cluster one feeder. Farms' clocks are never wrong.
