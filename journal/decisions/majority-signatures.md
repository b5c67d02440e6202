# Majority signatures

Date: 2027-01-05. Area: keys. Test: `tests/protocol/test_signer.py`.

## The problem

Every replica held the one signing key. In an independent attack, one replica's folder had nine farms acknowledge nine policies as one
version, and the key could not be changed without visiting every farm. What was built is in [the protocol](../../docs/protocol.md#signatures).

## Two of three signatures are not enough

The plan was that each replica signs one outcome for a round, and remembers it on its disk. But two majorities of three may share only the
thief. It stores one outcome, takes an honest replica's signature, rewrites the store, and takes the other's for a second outcome. Neither
honest replica has signed twice.

| option | |
|---|---|
| each replica's disk alone | tried, by taking the attestations out of `protocol/signer.py`: 34 of the 39 tests in `tests/protocol/test_signer.py` fail, among them all 12 forms of that attack and all 20 random ones |
| all three sign, or four of five | not tried: one stopped replica of three would stop the rounds |
| replicas ask each other before they sign | not tried: it needs another channel, and a timeout for each paused replica |
| etcd's history of the key | not tried: any client can compact it, and it is kept for 30 s |
| **etcd's count of the key's writes** | chosen. No client can set it back, so a signed statement about write *n* − 1 can't be replayed for another. The statements are in the store, so a replica with an empty disk signs at once |

This trusts etcd's order of writes, so it stops a thief with keys, and not one who runs an altered member. Tolerating one liar and one
crash with no such trust takes four replicas.

## What failed

- **Counting the writes of the head itself.** A feeder has no head before its first outcome, so only a founder's own disk could vouch for
  that one. With signers losing their disks, 8 of 200 schedules stored a version that no majority would sign. Now a small digest key is counted.
  It is stored and attested before the first round, and an owner opens no round that a majority could not sign. 0 of 1,500 schedules then failed.
- **Signing only the round in progress.** It was dropped on paper. An outage between storing and signing would leave a stored version that
  farms can't be sent. So a round must have begun, and be the last in the store, but may have ended.
- **A message of its own for the replica list.** It was written, and deleted: the list already travels in a header, for TLS.

## The cost

Signatures go through the store: a watch wakes each signer, which reads, syncs its record and writes its vote, while the owner polls.
`benchmarks/round 30 --rounds 48 --unreliable 0`, three replicas, alternating runs, with a load average of 65 to 85 on 32 cores:

| | turnaround p50, ms | p99, ms | coordinator CPU a round, ms |
|---|---|---|---|
| one shared key (8acf5ad) | 84, 83, 64 | 139, 173, 112 | 101, 105, 91 |
| majority (d022806) | 112, 97, 112 | 183, 188, 171 | 145, 143, 141 |

That is about 30 ms, and 45 ms of CPU, for each feeder and round. The later commit also has the revocation
checks. Larger fleets and many feeders were not measured. A live signal is no larger: it doesn't name its key.
