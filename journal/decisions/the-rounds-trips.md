# The trips between a deadline and the signed outcome

Date: 2027-01-10. Area: cap-check. Test: `tests/coordinator/test_round_trips.py`, `tests/protocol/test_stragglers.py`.

**Problem.** With 100,000 farms, 0.7.0 took 1.27 s at the median from a deadline until farms had saved, and 2.43 at p99. The limit is 0.21: 3.5 round trips to farms, and five writes.
Of the median, 0.5 s was the wait for a check's last farms, and 0.5 the last keepers' trip, the store and the signers.

**Result.** The store's steps in a row fell from 14 or more to ten: seven writes, and three reads that each take one round trip and not three. **The targets of 0.45 and 1.2 s are still missed on the rig below.** Half of what is left is the wait for farms that do answer.

**The rig.** `benchmarks/scale` with 700 light farms on 8 feeders, for four rounds. Five replicas and the farms each had a network namespace. A router in user space, since this kernel has no netem, gave 6 ms between replicas,
and 50 ms with 0.5% loss to farms. Packets were up to 16,000 bytes. Deadlines were spread six times as widely as usual, so that five cores could hold it. Timers were put around the owner's and the signers' steps.
Each column is **one run**, on a shared machine, and also has the changes that others had made to the store's client and to the copy by then.

## Where the time went

Milliseconds: medians over farms, so they don't add up exactly. A write took 18, and a witnessed read 23.

| until | 0.7.0's design | one write before the check; redials at once; the copy's own process | reads that ask no quorum; the new wait | the copy's too | the copy waits for a majority | what it waits for now |
|---|---|---|---|---|---|---|
| the check is sent | 60 | 25 | 23 | 23 | 23 | the merge, and a write |
| the shares are closed | 418 | 443 | 436 | 448 | 427 | the last farms |
| that is stored, and proofs are judged | 96 | 96 | 95 | 95 | 96 | a write, and keepers |
| that is stored, and totals are in | 91 | 92 | 91 | 92 | 90 | a write, and keepers |
| the outcome is stored | 22 | 20 | 21 | 21 | 20 | a write |
| the third signer has read and checked it | 36 | 31 | 18 | 18 | 16 | a short read |
| it has saved and announced its vote | 24 | 25 | 24 | 27 | 24 | its disk, and a write |
| the copies hold that | 98 | 74 | 78 | 53 | 34 | a short read, a disk, and a write |
| its vote is stored | 19 | 19 | 19 | 21 | 22 | a write |
| the owner has counted | 33 | 24 | 16 | 13 | 13 | a short read |
| **from the decision until it is counted** | **236** | **192** | **182** | **156** | **133** | |
| **turnaround: median; p99** | **955; 1,807** | **897; 1,353** | **851; 1,365** | **879; 1,346** | **815; 1,463** | |
| farms that were not silent, and were left out, of 2,800 | 1 | 0 | 2 | 1 | 1 | |

The whole turnaround is noisy: one feeder has a large part of the farms, and one lost handshake sets the p99. The steps are steady.

At full size, 399a7e3e had all but the relay's pauses and the copy's wait for a majority. In one run, with two replicas cut off, the median was 1.08 s, and the p99 of feeders that were not caught 1.54, where 0.7.0's was 2.9.
Its medians were 0.08 s to the check, 0.56 to the query, 0.68 to the request to unmask, and 1.07 to the outcome. That last step took 0.39 s, against 0.25 on the rig with the same code. **The difference was not traced.**

## The changes

**One write before the check.** The last updates, the seal, the merge and the first attempt wait for no farm. `RoundMachine.following` works them out together, and they keep their own keys, so 0.7.0 reads them.
A farm with new keys is now turned away from the close of uploads, and not from the seal, since the keepers' cards are chosen then.

**Reads that ask no quorum.** A watch has just shown the write on this member, so its own copy is new enough. A second voter still confirms the read, at the same revision.
That also ends a race: later votes used to make the two answers differ, and cost two more reads. Such a read is like a linearizable one followed by a pause, which the owner had to allow for anyway.
A signer is different, since it must know that the round had begun *while* the store named that outcome. So it dates the read by its last look before that write. If that is not enough to sign, it reads again with a quorum.

**The copy waits for a majority.** It used to write, and note, an outcome's first vote. The third came meanwhile, and waited for both.

**Farms redial at once.** They waited up to 0.16 s at random. One whose deadline was far off also slept for a second before it looked for its relay's answer, and a feeder that had all its updates waited for it.
That fits the 1.33 s at which the 99th percentile of 100,000 farms heard the check. The rig is too small to pace redials, so only a test shows this gain.

**A relay's pauses** are 3 ms and not 20 while a check is on. A round passes a relay seven times, so by calculation that is up to 60 ms at full size. **It was not measured**: the rig's relays have too few farms to pause for long.

**Farms whose ticks have stopped** are not waited for, and are no keepers. One cost its feeder 0.25 to 0.75 s, and over a tenth of a feeder cost 10 s. The benchmark has none: its silent farms go on ticking.

## What the wait for stragglers costs

A model of 30,000 farms on 300 feeders, for four rounds, with the real `Stragglers`. 0.5% are silent, 1% lose a packet, and 1% reconnect. Seconds from the check until it is closed, at the 50th, 75th, 90th and 99th percentile of farms; then the answering farms that were left out.

| | lines of 50 ms | the same, with 1 ms of queueing for each farm | lines of 0.3 s |
|---|---|---|---|
| before | 0.45, 0.61, 0.66, 0.86; 0.030% | 0.59, 0.95, 1.71, 1.73; 0.016% | 1.12, 1.20, 1.25, 1.31; 0.079% |
| redials at once | 0.37, 0.58, 0.61, 0.85; 0.033% | 0.56, 0.90, 1.71, 1.73; 0.016% | 1.07, 1.20, 1.24, 1.31; 0.054% |
| **and the new wait** | **0.41, 0.45, 0.58, 0.85; 0.014%** | **0.48, 0.79, 1.45, 1.47; 0.011%** | **0.97, 1.09, 1.13, 1.31; 0.071%** |
| with one quickest answer's time as its margin, and not 1.5 | 0.38, 0.42, 0.57, 0.85; 0.016% | 0.46, 0.79, 1.45, 1.47; 0.011% | 0.95, 1.03, 1.05, 1.31; 0.162% |
| no wait after 90% | 0.09, 0.11, 0.17, 0.26; 9% | 0.18, 0.41, 0.96, 0.98; 9% | 0.45, 0.47, 0.50, 0.56; 9% |

The brief wait used to begin once only 2% were missing, which was often after the resent answers had come. Now it begins at 90%, and also applies to one missing farm of 20, or two of 40.
**The new wait does not help the median**, on fast lines or on the rig. It helps the upper half. On a feeder of 20 to 99, a farm that is steadily 0.3 to 0.75 s slow can now miss a new owner's first check, as on larger ones.

**A wrong guess.** I took the wait for the price of silent farms. But on the rig the 99th percentile of real answers came at 0.34 s, and the 99.5th at 0.37. TCP resends after 0.25 s at the soonest, and a reconnection is five round trips.
Most farms are on a feeder that has one of those in every check. A wait of 0.25 s from 90% with no margin gave a median of 0.34 s, and left out 0.21%.

## What stands in the way

- **The last farms: 0.43 of the rig's 0.82 s.** With 2.5 more round trips and seven writes, the least that leaves nobody out is about 0.65 s. The target needs a check that survives a lost packet and a lost connection, as a tick does.
- **The largest feeder sets the p99**, since it has 5% of the farms. By calculation each of its keepers is sent 350 KB on a connection that was idle, which is five round trips of slow start. Seeds could go ahead during the wait, in a new message.
- **900 farms on one feeder were not timed against Flower here.** On five cores the check went out 27 to 40 ms after the deadline, and farms queueing for those cores took most of the 1.56 s.
  The round's driver was 4% of workers' samples, and signers took 0.2 ms of CPU for a farm and hour, of 17. The rest was mostly heartbeats, ticks and links, which go with the wall time. So that CPU target is not the round's to meet.

| not built | it would gain | why not |
|---|---|---|
| The owner believes its watch on the votes | 10 ms | No second voter confirms a watch, and the same read shows whether the version was given up |
| Each signer waits only for its own copy, with no notes | a write | A vote with no majority must be stored too, and would then count as a copy that holds nothing |
| A ping to each missing farm, so that TCP finds a loss in one round trip | 60 ms at the median, by calculation | Reconnections take nearly as long |
| Signers read only the digests and votes that have changed | at most their 0.03 cores between rounds, and etcd's part | They would have to notice deletions in another way |
