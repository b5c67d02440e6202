# The private sum

Date: 2027-01-04. Area: cap-check.

This is the first design, with noise added by farms and no proofs. [Range proofs](range-proofs.md) have since replaced
its arithmetic, its noise and its way of judging keepers.

The cap check needs the sum of the farms' per-interval draws. One farm's draw is its meter trace, so no
replica may read it (P5). Each farm adds three masks, and each mask's seed opens only for one group of up
to three keeper farms. The code is `src/lowmere/secagg/`. Times are from one core of a busy machine,
with 500 values a farm.

| step | 900 farms | 10,000 farms |
|---|---|---|
| a farm masks: first time with these keepers, then again | 2.4 ms, 0.03 ms | 2.2 ms, 0.03 ms |
| the coordinator adds one farm | 1.7 µs | 2.7 µs |
| drawing the keepers | 0.4 ms | 8.5 ms |
| gathering one keeper's seeds | 0.1 ms | 3.7 ms |
| a keeper unmasks, keys cached | 3.0 ms | 65 ms |
| a keeper unmasks, first time | 132 ms | 2,240 ms |
| rounding up adds to the sum | 1.8 kW | 19.5 kW |

The first unmasking is the weak spot: a signature check and a key agreement for every farm, on the round's
critical path. Keepers are therefore ranked by a hash that holds for a day, and the quickest member of a
group is enough. It is still paid in each day's first round. Sending keepers the cards ahead of the
check would hide it; that is not built.

## Decisions

**The mask stream.** Expanding a seed to 2,000 bytes took 1.0 µs with one-shot AES-GCM over zeros (the
counter-mode stream, with a tag that we drop), 3.2 µs with ChaCha20, 3.8 µs with SHAKE-128 and 4.0 µs
with AES-CTR through the general cipher interface. We use the first.

**Wrapping a seed.** The plan was to XOR it with a pad hashed from the pair's X25519 secret, the direction
and the context: 16 bytes, 0.8 µs. We use AES-GCM under a key per direction, with a random nonce and the
context as associated data: 44 bytes, 0.9 µs. With a bare pad, a keeper given the wrong context or order
returns garbage that passes for an answer, and a farm asked twice in one context reuses its pad. Now the
keeper refuses. The price is 396 bytes of seeds beside 2,000 of values.

**Fixed point.** 32-bit words at 1/256 kW, rounded up, so the sum is an upper bound. 1/1024 kW would just
hold a 2 GW cap, but uncoordinated batteries draw nearly twice the cap, and that sum would wrap round
to a negative number and pass the check. 1/256 kW holds 8.4 GW.

**Noise.** Each of n farms adds Gamma(1/n, s). With s = 100 kW and 900 farms the sum's noise had a mean of
99.7 kW and a standard deviation of 99.9 kW. Folded normal noise of the same spread added 3,970 kW. The
tail is the cost: the largest of 500 values had a median of 662 kW, 1.5% of a 45 MW cap. The default is
100 kW from 45 MW up, since it has one farm to hide however large the feeder, and in proportion to the cap
below that. That was a starting point, and `privacy-attacks.md` has since raised it.

## What it doesn't cover

- Small feeders get little noise. Sums over changing sets there say a good deal about one
  farm. Below 8 farms there is no sum at all.
- Repeated checks over the same readings average the noise out, and absent farms add none.
- Replicas with one accomplice in each of the three groups can read every farm. A farm checks that keepers
  are enrolled, distinct and on its feeder, but it can't know who was present, so cheating replicas could
  pick their accomplices. They could also ask two members of each group for different sets.
- A farm can lie inside its masked draw, and a keeper in its answer. Neither is detected.
- A farm that sends unreadable seeds makes the keepers refuse, which costs the attempt.
- Mask keys are static: a farm's stolen secret opens all the recorded seeds that it sent or kept.
