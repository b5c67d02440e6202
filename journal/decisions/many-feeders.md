# A replica's work follows what changed

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_many_feeders.py`.

**The problem.** Real fleets have about 100 batteries to a feeder, and feeders broke before farms did. With 1,000 of them on four cores, `benchmarks/feeders` never saw all of them owned in 120 s,
and at least half of the 66 caps that it set failed. Workers took feeders one write at a time without beating, and were taken for dead. Every change woke every owner, and every heartbeat read every owner.

Every timed figure is from four cores of a machine whose load was 45 to 115 on 32 hyperthreads, so CPU figures are high. Each is one run unless it says otherwise.
The benchmark has five replicas of two workers, the default outside copy, 1,000 uneven feeders and 100,000 listed farms. No farm is connected, so every round is refused, and the store has no history.

## Results

| | target | runs |
|---|---|---|
| every feeder has an owner, once most workers run | | 3.9, 4.0, 5.1, 4.5 s; 1,000 takeovers each |
| the same, 80 ms apart | 20 s | 5.8, 11.6 s; loaded in 21 and 24 s |
| starting 30 processes and founding the store, before that | | 19 to 27 s |
| two of five replicas stand still: owned; loaded | 13 s | 4.6; 6.8 s. At 80 ms: 5.6; 10.5 s |
| a planned stop: owned; loaded | | 1.4; 2.6 s. At 80 ms: 3.2; 7.1 s |
| each feeder's cap changes every 5 minutes | 1 core | **1.8, 1.9: missed.** With no change, 1.1 |
| such a change is confirmed: median; worst | 0.1; 0.5 s | 0.07; 0.32 s, and 0.11; 0.29 s |
| `status` between rounds: median; worst | 0.5 s | 0.24; 0.43 s, and 0.29; 0.40 s |
| `status` while rounds are ending | 0.5 s | **1.9; 9.5 s, and 1.6; 9.7 s: missed.** The replicas used 3.1 of the four cores |
| signed after the feeder's own deadline: median; p99 | 2 s | 0.87; **4.7 s**, and 0.74; **3.3 s: missed** |
| `lowmere caps add` until the last of 12 farms has heard | 0.5 s | **0.6, 0.7, 0.7 s: missed.** That includes the command's start |
| the same, 80 ms apart | 2 s | **2.2, 2.3, 2.4 s: missed.** An earlier run had 2.5 to 3.2 s |

"Loaded" is when the new owner has stored its first record, which is up to 2 s after it serves farms.

## What each change gains by itself

Each row turns off that change alone. Counts are from the model of the store, with 120 feeders, five workers and a cap for each feeder every 5 minutes.

| change | without | with |
|---|---|---|
| A notice names its feeders | 329 keys read a second | 225 |
| One key stands for all owners | 1,743 keys read a second | 225 |
| The live record once a tick | 114 keys written a second | 20 |
| Transactions share requests; a start, 80 ms apart | 2,238 takeovers, and not all loaded in 120 s | 1,000, and 24 s |
| A change reads ahead; a cap, 80 ms apart | 5.6, 6.4, 6.9 s | 2.2, 2.3, 2.4 s |
| Deadlines spread; signed after its own: median; p99 | 42; 54 s | 0.87; 4.7 s |
| The same, after the first feeder's deadline | **52; 62 s** | **106; 205 s** |
| A takeover's reads in fewer trips; loaded, 80 ms apart | 14.5 s | 10.5 s |
| A new cap as a difference | 1,900 bytes or more | under 190 |

Taking feeders in batches, the watches of signers and owners, and the tables behind `status` were not measured alone.

**Spreading has a price.** The last of 1,000 feeders gets its version 143 s later than it would if all queued. Only a feeder with a missing farm waits for its deadline, and ten feeders or fewer are not delayed.
It was kept because, in the queue, every feeder waited most of a minute on a store that had no time for anything else. What the later version costs in saving was not measured.

## Options

- **Nested transactions** would let each of many writes fail alone. But etcd logs even those that only read, and the replay of its log, in this release and the last, reads none. So conditions are joined, and if one fails the rest are sent again.
- **A watch on every feeder's keys** needs seven streams for each worker. One key that names the feeders needs one, and etcd's count of its writes shows a missed event. The last release writes it empty, which wakes all.
- **Reading from the replica's own member**, with no quorum, would be quicker than reading ahead. But a refusal would then rest on a read that no other voter had confirmed.
- **A mirror for `status`** would cost every API all the time. A read of the keys written since the last look costs only when asked, and is confirmed like any other. etcd still walks every key for it.
- **Leaving out the second voter's judgement of a change**, which repeats what was read ahead, would save two round trips of about thirteen. It was not built.
- **Sending only the caps** would take about 600 bytes, and a rule for each new kind of limit. Deflating against the last message needs none.

## What went wrong

- The first worker to start took most feeders, and kept them: no one small feeder was ever worth moving. They now move in groups.
- The spread did nothing for a round that opened as its feeder was taken. The benchmark showed 760 outcomes in 40 s.
- With the outside copy still rewritten whole, a round of 1,000 feeders had not ended after 150 s, whatever was done here.
- The model's watch called the watcher in the writer's process, so a signer's task died with the owner that had woken it. That was the model's fault.
- With no CPU to spare, feeders still change hands: a worker whose heartbeats are late gives way to one whose are not. Shared requests keep 1,000 feeders clear of that on four cores, but don't end it.
  Letting slow workers stay when most are slow was tried with sharing off. It had 1,412 takeovers after about 100 s, so it was not kept.

## Tests that changed

| test | why | now |
|---|---|---|
| `test_owners_that_wait_for_votes_share_one_rate_of_reads` | Owners no longer poll ten times a second | One read a second for each, and one at once for a vote. Looser for 110 feeders on the model, where requests are not shared |
| `test_a_record_grows_old_by_its_owners_clock_whatever_ours_says` | A record is stored once a tick | Stale at 16 s, and not 6. **Looser** |
| Two tests of a rebooted farm in `test_takeover.py` | A takeover writes one more key | They take the feeder with `assign` |
| `keep_rewriting` in `test_late_requests.py` | A change's reads are one request | It acts on any request that reads the feeders |
| The simulated operator's `call` | It could ask a dead replica twice in a row, by chance | It tries another |
| `test_a_rounds_log_and_outcome_keep_their_formats...` | `Opened` has format 3 after the upgrade | It pins format 2, and `test_gate.py` pins both |
