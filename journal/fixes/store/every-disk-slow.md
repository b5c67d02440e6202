# Rounds stopped while every disk was slow

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_slow_disks.py`.

**How it showed.** On [separate machines](../../measurements/separate-machines.md), no feeder had an owner while every disk took over two heartbeats to sync, though the store still worked.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** A heartbeat's deadline was always two beats. A worker that had heard no answer for ten gave up its feeders, and went on asking with the same deadline. A change of owner had 1 s.

**Fix.** A worker that has given up, or has just started, waits 10 s for each. While its answers come later than two beats, its heartbeats say that it is slow. Slow workers own
feeders only if no other is fit to, so one replica with a bad disk is still left out (if its etcd leads, [once it has passed the lead on](a-leader-with-a-slow-disk.md)). Short deadlines stay the rule, since a leader can die with a request.

**Test.** `tests/coordinator/test_slow_disks.py`, with writes of 3 s on one, two and all three replicas.

**Cost.** Feeders still lose their owners once, for about ten beats, as the disks turn slow. After a lost quorum, a request that goes astray can hold one worker up for 10 s. `status` judges
heartbeats by their usual rate, so it can still report workers as unfit meanwhile. The heartbeat has one more field, with a default.

## Disks that are quick now and then

An independent check made three disks take 3 s over nine writes in ten. In ten minutes of virtual time the feeder had 40 owners, and none for half the time: one quick heartbeat
made a worker count as quick, so it deposed the others and went back to the short deadline. Now the quick heartbeats that this takes double with each late one, up to 20.
One late heartbeat still costs only one. The same trial then had one owner throughout; with 30 to 60% of writes quick it had 2 to 15, and an owner 94% of the time or more.
The test's `uneven` cases show it. **Cost:** a worker whose disk is well again is the last choice for up to 20 heartbeats.

Another independent check drew each write's time at random, in six ways, on all three disks. A minute after they turned slow, four of the six had not yet settled: up to 12 owners, and none for 28 s in all.
All had one steady owner from about three minutes on. Waiting four times as long before calling a slow worker dead changed none of those figures, and was left out.
