# A round that is open when every disk is rolled back is still skipped

Date: 2027-01-10. Area: store. Test: `tests/store/test_copied_versions.py`.

**Problem.** An independent check of the core gave a farm a receipt, and then rolled back all three data folders. The outside copies were kept, but hold no updates. The round was skipped, so the update never counted. This is still open.

| option | result |
|---|---|
| Run the open round again, so that farms send again | Tried, in a few lines of the restore. Farms already resend when a round opens again. The test of the open round passed, but two others failed: a round that had published was run again |
| Copy the updates too, and go on from them | Not built. It must also go on with the same round, so it fails in the same way |
| Publish nothing until a copy holds it, as a lone replica does | That would make either one safe. But rounds would stop whenever the shares fail, which [was turned down](../fixes/store/copies-that-lagged.md) |
| Decide the round as refused, and list its updates as counted | It changes only the record, which may then be false |
| Go on with the round if the copy was written so lately that nothing can have been published since | Not built. Signers pass a failing copy over at once, and a hung one after 20 s, so a restart is never in time |
| Ask the farms, which alone can tell the two pasts apart | Not built. It is safe only if every farm on the roster answers before the next round, that it has seen neither an outcome nor a check. That needs a new field in `Hello`, and one farm that is off would skip the round all the same |
| **Skip the round** | kept |

**Why.** Several replicas publish while their copies fail. So take two pasts: in one the round is still open, and in the other the copies failed, and it published a version. After the rollback, both leave the same disks and the same copies. Any rule that goes on with the round in the first gives a version's number a second policy in the other, and P1 wins.

A lone replica has no second past. But its copy is up to 5 s behind on which sums the round has opened, and a round that is run again could open another over other farms (P5).

**What is lost.** One round's step of learning. Farms train again in the next round, from the same version.
