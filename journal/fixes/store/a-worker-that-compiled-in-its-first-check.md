# A worker compiled in the middle of its first check, and was deposed

Date: 2027-01-05. Area: store. Test: `tests/cluster/test_programs.py`.

**How it showed.** On a busy machine, `test_an_owner_that_was_paused_or_cut_off…` failed because round 1, which has no fault, took four
attempts. Four workers took the feeder in turn, the last three about 2 s apart.
Who found it was not recorded.

**Cause.** A worker loaded the proofs' compiled code when it first judged a sum, inside its event loop. That takes 0.7 s of CPU from
numba's cache, and 4 s with an empty one, as after every upgrade. A worker that misses five heartbeats is deposed: 1.25 s in the tests,
and 2.5 s by default. Its successor then did the same, and each used up one of the round's six checks. With empty caches on the replicas, the
test failed in the same way at the first try.

**Fix.** A worker loads that code before its first heartbeat, as a farm does before it connects. Like a farm, it compiles what it can't
load, so a damaged cache does not keep it from starting. With empty caches the same test then passed. It is unchanged.

**Test.** `tests/cluster/test_programs.py::test_a_worker_compiles_before_it_can_own_a_feeder`.

**Cost.** A worker starts 0.7 s later, or 4 s with no cache. One that has never run a check holds 49 MiB more, or 79 if it had to compile.
