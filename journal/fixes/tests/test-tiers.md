# A quick tier of tests, and the full suite

Date: 2027-01-04. Area: tests.

**Problem.** `make test` ran all 1,030 tests and needed root to install a broker and a browser. A review put it at about
30 minutes and 19 GB on a small machine.

**Disk.** Each etcd member preallocates 128 MB of log, and pytest kept every test's folder. Now it keeps only those of failed tests.

**Time.** One run of the whole suite at 88b1755, on 8 cores of a busy machine (load 18 to 45 on 32 cores):

| tests | number | their times, added up |
|---|---|---|
| `cluster` | 152 | 1,983 s; the longest, the deployment guide, 192 s |
| whole studies of hard fleets | 41 | 308 s |
| random schedules, and their planted bugs | 24 | 108 s |
| privacy attacks, and `compare` | 3 | 49 s |
| the rest | 810 | 209 s |

| option | verdict |
|---|---|
| Fewer seeds, rounds or farms by default | No: the same test would then mean two things, and the weaker would be the one that people run |
| One cluster for each module | Not tried. It would save set-up, but tests that break a cluster would depend on their order, and 2,000 s would not become 300 |
| A list of the quick tests | No: a new unit test would be left out unless someone remembered it |
| Markers that take a test out (`cluster`, `slow`, `tools`), and one that puts a cluster test back (`smoke`) | Chosen. A new unit test is in the quick tier, and a new cluster test is not |

The smoke test kills the feeder's owner in each of five phases, with three replicas, real etcd and 24 farms. The schedules' long sweep is
unchanged, and a new quick test runs its first 20 seeds.

**Workers.** pytest's `-n auto` counts the machine's cores even under `taskset`, so `scripts/count-cores` counts those that may be used.
Its default scheduler hands out tests in long runs: with three workers, one was still working through the hard fleets after the others
had finished. `--dist worksteal` shares them out. Cluster tests get four cores each, where they had eight; the run above gave them fewer than two.

**Result.** `make test` at 66f9c1f, in a fresh clone after `make setup`, with cold numba and mypy caches, on two cores of the same machine
(load 57), as an unprivileged user with no broker, browser or checker on the PATH: 888 tests in 122 s, lint included. Temporary files peaked at
740 MB, beside 983 MB for the clone and `.venv`. Three new studies added 56 s of test time within minutes, and are now marked `slow`: watch the
list of the slowest tests.

`.ci/run` has not been timed on 32 free cores. The figures above suggest 7 to 9 minutes: the two tests of the deployment guide (192 s, and 143 s
under systemd) may fall to one worker. On two cores, cluster tests run one at a time, for what should be about 40 minutes.

**What failed.** One cluster test failed in that run: `test_transactions` expected no answer from a replica that it had just sent SIGSTOP.
`kill` returns before the threads have stopped, and on the busy machine etcd still answered 10 of 200 such reads. The test now waits until
every thread has stopped (0 of 200), and keeps its deadline.
