# Signers announce their votes first, and none votes twice

Date: 2027-01-10. Area: store. Test: `tests/store/test_announced_votes.py`, `test_copied_versions.py`.

**Problem.** At 100,000 farms on separate machines, over half of a round's turnaround lay between the decision and the signed outcome: 1.1 of 2.0 s at the median.
The vote that completes a majority must wait for the outside copies. To find which that was, all signers raced to store theirs, on the condition that no other came first. One won, and the rest read everything again.
With five replicas that was eight reads and five writes in a row.

**Decision.** Each signer first stores its vote as coming, in a write that also reads the others' votes. So the store puts them in order. The first two of five are too few to publish, and store their votes at once. The rest wait for the copies, and then store theirs with no second read.
That is five reads and three writes. Until every replica is upgraded, the first two keep the old condition, since a signer of the last release may not announce.

| option | why not, by argument |
|---|---|
| A fixed choice of early signers | It saves two writes. But a later signer must still read until it sees theirs, and needs a timeout for one that is dead |
| Every signer waits for the copies | A vote that has no majority must be stored too, or the owner can't give the outcome up |
| Believing the watch on the copies' notes | It saves a read, but no second voter confirms a watch. The watch now only says when to read |

With it came three smaller changes, which were not measured apart. An owner reads the votes once its watch has reported a majority, and not at each vote and on a timer.
A signer keeps its watch on the notes open: opening one for each wait was a TLS handshake, and 7% of its samples. A round that only awaits late farms has its progress worked out every ten seconds, and not every second.

## Measured

Real signers and copies on the model of the store, with five replicas and 50 ms for each transaction. Three runs each:

| | from the decision until a majority's votes are stored, s | reads | writes |
|---|---|---|---|
| before | 0.88, 0.71, 0.55 | 37, 47, 44 | 25 |
| after | 0.31, 0.30, 0.34 | 29, 31, 28 | 20 |

`benchmarks/feeders`, on four cores that others also used, of a machine with a load of 70 to 85. [The earlier runs](many-feeders.md) were on a machine as busy, but not in turn with these.

| | target | earlier | 1,000 feeders | 400 feeders |
|---|---|---|---|---|
| signed after its own deadline: median; p99, s | 2 | 0.87; 4.7, and 0.74; 3.3 | 0.53; **2.6: missed** | 0.42; 1.1 |
| cores during the round | | 3.1 | 3.15 | 2.39 |
| cores with no change; with caps that change | 1 | 1.1; 1.8, 1.9 | 1.2; **1.6: missed** | 0.9; 1.0 |

Another run at 1,000 shared its cores with a second cluster that was starting. Its heartbeats were late, feeders changed hands 2,500 times, and its p99 was 54 s; caps that change took 1.8 cores. So a cluster with no CPU to spare still moves its feeders.

Three replicas of 7c100eed were upgraded in turn, with rounds of a minute. Each round meanwhile published, and no grant lapsed.

## What stands in the way

- **The store's own CPU.** etcd is 1.5 of the round's 3.15 cores, and half of the quiet time's. A feeder's round is about 15 commits on five members. Every worker is also sent every feeder's votes, and every API every write, as JSON.
- **The client of the store.** HTTP and TLS are about half of the samples of signers and APIs. Each read is two requests, since another voter confirms it.
- **One feeder's round** was not measured again, since that needs 32 idle cores. [Its floor](the-rounds-turnaround.md) is the packed farms' CPU, and signing was only 0.1 of 0.55 s at 900 farms. So 0.35 of a Flower round, and 2 s at 10,000 farms, are still missed.

One commit for the seal, the merge and the attempt would save two writes, or about 0.1 s of the 2.0 on separate machines. It was not built.
