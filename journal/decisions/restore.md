# A store that goes back in time, under farms that don't

Date: 2027-01-04. Area: store.

**Problem.** A restore, and `lowmere recover` too, can leave the store behind the farms. Reading the two machines
showed four hazards. A round's number could be used again, and with it a version's. Keepers refuse attempts that they
have passed. The reserve forgets allowances that farms still hold. And farms ignore a round whose base is not their
version, so nothing would ever be published again. [The round log's entry](round-log.md) had supposed that numbers
from the clock were enough.

**The gap.** One key names the first round that may be run, and is written in the transaction that fences every
owner. That settles the first two. The slack is four minutes, for one slow clock and one fast; where rounds are
shorter it is one round, or trials would idle for dozens. A recovery has no moment at which it could write the key
before workers start. So each worker compares its disk's era with the key's before it takes a feeder.

**The deadlock.** Three options; only the last was built.

1. The restore signs a closed version of its own. It would not have been checked, which breaks P3.
2. Farms that are ahead answer the check anyway. But until a round passes they ignore every refusal and its limit.
3. A farm that is ahead gives back its signed outcome. The round is refused, and its outcome names that version. It
   costs one round and needs no new stored entry. It also mends a store that went back with no mark.

**The reserve.** The first round after a gap counts one more limit as issued: wide open, with the highest fallback
allowance that could have been given. Studies of 900 farms for 96 rounds, with that done in round 49; seed 0, one run
each. The figure is the saving over all four days. There were no breaches.

| fallback allowance taken as | window | market | drift | drift, 8% cut off from round 49 |
|---|---|---|---|---|
| no gap | 58,747 | 39,421 | 90,043 | 87,380 |
| wide open | 58,745 | 39,275 | 89,423 | 85,045; 4 rounds refused |
| half the cap over the fleet's kWh (kept) | 58,745 | 39,275 | 89,423 | 86,168; 4 rounds refused |

The first three columns agree to the digit, which looked like a bug: those faults files leave nobody unchecked after
round 48. It is cheap, so it is done after every restore, even one that finds nothing lost.

**Not etcd's snapshot.** That can't go into a running cluster, and would bring back revoked farms and old members.
A backup reads all that can change in one transaction. History is written once, so it is paged afterwards and cut at
that revision, and compaction can't spoil it. A restore exceeds any one transaction, so rounds are held meanwhile.

**What goes back.** The record of changes shows whether the store descends from the backup. If so, only tariffs and
caps do: an older roster would drop farms that still draw, and older orders could end an emergency.

**Founding again** is part of the restore. The new store's era is the time, so that a lost disk that turns up counts
for less, and workers put no first roster or first login in it. Starting the untouched folders from `init` instead
admitted no farm and published nothing, and a restore then worked.

**Measured** on three replicas on one busy machine, with 110 feeders of 910 farms, none connected, and a year of made-up
history: 969,000 keys, 146 MB. A backup took 16 to 20 s. A restore took 35 to 50 s, or 21 to 23 s if the keys were there
already. The API's process peaked at 850 MB, since the file is held in memory. A restore outlived the killing of another
replica. Killing its own left the rounds held and backups refused, until it was run again.

**Weak.** A command waits 120 s for the API, which a few years at that size would exceed; `--replica` has no such
limit. The skip trusts the restoring replica's clock, though never to be earlier than the backup. The digest of a version
that farms give back is not stored again.
