# `simulate` lost what a cut-off owner had done

Date: 2027-01-09. Area: store. Test: `tests/cluster/test_live_loop.py`.

**How it showed.** A cluster test failed in 2 of 8 runs on busy cores: with every replica cut off and no meter, the run recorded no signal at all, though the owner had sent some on its lease.

**Cause.** The runner waited 0.25 s for the answer of any worker under a fault. A cut-off worker waits up to three times for half of that, for relays that it can't reach. So the runner gave up first, took the feeder for unowned, and let simulated time race on while the lease still ran.

**Fix.** Only a paused worker, which can't answer, gets the short wait. The test then passed in 12 of 12 runs on the same cores.

**Test.** `test_with_every_replica_gone_in_mid_hour_time_goes_on_and_the_signal_lapses` in `tests/cluster/test_live_loop.py`, unchanged.
