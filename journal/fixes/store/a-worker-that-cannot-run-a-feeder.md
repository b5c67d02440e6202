# A worker that could not run a feeder kept it

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_resignations.py`.

**How it showed.** A co-op's own merge rule was installed on two replicas of three. The third took two feeders, and failed 61 times. They had no round, and `status`
said that rounds were running, and exited with 0.
Found by an independent review of 2ad6c1b.

**Cause.** After any failure of an owner, its worker waited 5 s and took the same feeder again. Nothing recorded the failure.

**Fix.** It now resigns the feeder, with the error, [as an owner that is out of reach does](an-owner-out-of-reach.md). If every worker fails they take turns, and
`status` says that rounds are not running (`owner_failing`) until one has decided a round. If another can run it, that is the notice `feeder_given_up`.

**Tests.** The last three of `tests/coordinator/test_resignations.py`. With the real rule missing on one replica, every feeder had its rounds.

**Cost.** One passing failure moves a feeder, which costs its farms a reconnect, and leaves a notice for 24 rounds.

**It then kept the other feeders moving.** Each turn of a feeder that fails everywhere made the loads uneven, so a sound feeder was handed over too, and its farms had to reconnect: 16 times in 20 heartbeats in the test,
which leaves out the 5 s between turns. Now nothing is handed over while any feeder is with a replica that has resigned it. Loads can stay uneven for that long, and up to 24 rounds more.
