# With many feeders, `status` said that rounds had stopped

Date: 2027-01-09. Area: store. Test: `tests/coordinator/test_waiting_for_votes.py`.

**How it showed.** The page's test of 110 feeders on a lone replica flickered "Stopped: too few replicas sign" in each round.
An independent check saw the same in 74 of 82 looks at a lone replica whose copy was slower than a round, and no alarm named the copy.

**Cause.** There were two, and [the wait for the copies](a-version-ahead-of-its-copy.md) brought both out.

- Every feeder's round ends at once. Each owner then read its votes at least ten times a second, so 110 kept etcd from the signer that they were waiting for. My first guess was the copy's writes, but etcd and the worker took about three times the processor time of the API, which writes the copy.
- `status` called any vote that took over 2 s a stoppage, though the signer was working through its queue, or had voted and waited for the copy.

**Fix.** A worker's owners share about 100 reads a second. A replica that votes on any feeder during a look, or has a vote waiting for the copies, is at work: its `is_signing` is unknown, so `replicas list --wait` still waits.
An outcome that is stored during a look is judged by the next. One that has waited for the copies for 20 s, or until rounds are overdue, raises an alarm that names the copy.
A refusal is counted only once it is signed, so `status` no longer counts one that a rollback could undo. What is sent, and when it may be, is unchanged.

**Test.** `tests/coordinator/test_waiting_for_votes.py`, and the last of `tests/store/test_slow_copies.py`.

**Cost.** An owner can learn of its majority 10 ms later for each other feeder that its worker is waiting on: 1.1 s at 110.
I ran a lone replica with 110 feeders, no farms and rounds of 10 s, on three cores of a busy machine. Each version ran three times for 50 s, alternately.

| | last vote, into rounds 2 to 4 | looks that told of a stoppage | processor time of etcd; of the worker |
|---|---|---|---|
| before | 4.0 to 7.0 s | 13 of 73 | 28 s; 20 s (one run) |
| after | 3.9 to 5.0 s | 0 of 86 | 21 and 22 s; 13 and 14 s (two runs) |
