# What a round does after its deadline

Date: 2027-01-08. Area: cap-check.

**Problem.** Turnaround missed its targets [at 900 farms](../measurements/performance-with-relays.md), and with 100,000 its p99 was 8 to 10 s in two rounds that had no fault.
Every figure here is from one run on three cores of a very busy machine, from a model, or calculated, as each says. None is an alternated timing of whole rounds.

## The timeline

300 farms in three processes, three replicas, 5% late and 5% reconnecting. Milliseconds after the deadline, from the farms' histories, in one of six rounds:

| first check arrives | half the shares are sent; all | first query | first request to unmask | last total | first outcome | half have saved; 90% |
|---|---|---|---|---|---|---|
| 26 | 303; 598 | 622 | 679 | 695 | 766 | 885; 970 |

Four fifths of that is farms queueing for a shared core. Each takes 3.1 ms for its check (bids 0.9, masks and proof 0.8, its disk 0.9) and 1.1 ms for the outcome.
So a benchmark in 32 processes has a floor of 0.12 s at 900 farms and 1.3 s at 10,000, which real farms don't have. What a real feeder pays for is waiting, keepers' uplinks, and the owner's serial work.

## Waiting

**A stall was remembered as slow lines.** In the run of 100,000, 3% of farms were seconds late in the first round. [The owner remembers lags](the-last-farm.md), so whenever one of those farms was later silent,
its feeder waited 1.5 times as long: that fits the 25 or more feeders that took over 4 s in round 2, the 9 in round 3 and none in round 5, all in one attempt.
Now over three newly slow farms in one check are waited for only if they are slow in the next too, and a prompt answer clears a farm's lag.

**The last 2% are given up sooner**: after as long again as nine farms in ten took, and at least 0.25 s, counted from each one's last connection. No wait is longer than before.

The real `Stragglers`, on modelled answers of 900 farms in 120 rounds. 0.5% are silent, and 5% reconnect within the check, which takes one or three times a line's usual time.

| lines | | wait, p50 and p99, s | answering farms left out |
|---|---|---|---|
| 0.3 s, and 7% stall for 5 s once a day | before | 1.29, 6.98 | 0.78% |
| | the new memory | 1.20, 1.79 | 1.39% |
| 0.3 s | before | 1.22, 1.75 | 0.71% |
| | the new memory | 1.21, 1.23 | 1.14% |
| 0.1 s | before | 0.90, 0.91 | none |
| | the shorter wait | 0.64, 0.67 | none |
| 0.2 s, with 1% loss | before; both | 1.21, 1.34; 1.21, 1.25 | 0.03%; 0.03% |
| 18 always take 1.5 to 4 s | before; both | 4.77, 7.08; 4.75, 7.08 | 0.07%; 0.09% |

The shorter wait changes only the row of fast lines. **The new memory has a price:** a farm that takes 0.9 s to reconnect used to slip in while the owner waited for another, and a feeder with
over three slow lines leaves them out of a new owner's first two checks, not one. Half a percent left out [costs up to 0.2% of the saving](the-last-farm.md).

## Keepers' uplinks

**Half a sketch each.** A group's three keepers sent the same 72 bytes a farm. Now each sends half, under a two-of-three erasure code, with the hash of the whole.
If two answers don't fit together, the owner asks both for the whole, at the same challenge. So the verdicts are what they were, and the owner learns nothing new.
A hostile farm or keeper can cost its round that one more trip. Parts of under 128 farms are sent whole.

**Seeds are passed on under a pad.** In a deal of the live sum, each keeper passes every seed to both fellows. The farm's seal already authenticates it, so 16 bytes do in place of 44.

| each keeper sends | bytes a farm, measured | at 1 Mbit/s, calculated: 900 farms | 10,000 |
|---|---|---|---|
| in a round | 72 → 36 | 0.52 → 0.26 s | 5.8 → 2.9 s |
| in a deal | 160 → 104 | 1.15 → 0.75 s | 12.8 → 8.3 s |

This machine could not shape traffic, so no slow line was timed.

## Serial work

CPU ms of the pure machines at 10,000 farms:

| | before | after | by |
|---|---|---|---|
| owner: decide | 111 | 67 | floors and batteries are worked out once for a roster. The live loop builds the same table before the outcome is sent |
| owner: take and judge sketches | 21 | 31 | the price of the halves |
| owner: take a deal's sketches | 397 | 82 | it counted all farms with stocks at every answer |
| relays: sketch a deal | 725 | 342 | the table of pads grows in place |
| each keeper: sketch a first deal | 1,390 | 950 | that, and the pads. Much of the rest is agreeing keys |

I expected a gain from building each part of a query once for all nine keepers. It was lost in the noise: 258 ms before and after, with the relays' sketches.

## Not built

| | it would gain | why not |
|---|---|---|
| The whole sum before the deadline, with bids planned by the running version | all but the merge, the signatures and the outcome: about 0.3 s of the 0.97 above would be left, and no wait | It is as safe, since bids bind whatever the parameters. But farms would no longer evaluate the policy that is published, which is what P3 and `verify` ask |
| Bids made ahead, and used if the merge leaves the parameters alone | 0.9 ms a farm | p99 is the rounds in which it doesn't |
| A challenge for each batch, as in the live sum, so that keepers sketch during the wait | up to the keepers' 0.26 s and a trip | RND-6 promises one challenge an attempt |
| Indexes in place of short cards | 71 → 46 bytes a farm, down a keeper's line | the uplink binds |
| Totals with sketches; wider proofs | | [as before](partial-sums.md#not-done). Twice the columns would undo the halves |
| No check state in `Proposed` | 1 MB less in one commit, at 10,000 farms | not timed. It is the next thing to try |
