# Two meters, in place of rules on sudden falls

Date: 2027-01-05. Area: live-loop. Test: `tests/live_loop/test_bad_meters.py`.

## The problem

The live loop trusted one meter, and tried to tell from that meter's own readings when it had begun to read low. A sudden fall cast
doubt on it, a high reading or a round ended the doubt, a new owner inherited it, and batteries held still for the first 10 s of
each interval so that a fall would show.

An outside check of 5bbb930 drove the real programs against a physical plant, and failed the meter in five ways at three moments.
**In 10 of the 15 the feeder stayed at or over its cap, by up to 15%, with the meter shown as sound.** The same rules locked out sound
meters: for 135 s after a silence of 15 s, after a cut in the cap, and for most of 10 of 18 cheap hours in a run with failovers.

## Options

| option | result |
|---|---|
| more rules on one meter's readings | A meter that fails during a silence or at a low draw shows no fall, so there is nothing for a rule to see |
| the meter's response to the signal's own changes | In the outside check's logs a true gain of 1 came out as −0.43 to 0.68: the loop moves against the load |
| the farms' summed draw | Sound, but it comes once an hour. It stays, for errors that both meters share |
| **a second meter** | Chosen. The higher of two is right whenever either is, with no diagnosis at all |
| bold only while the two also agree | Not chosen: the sound meter holds the cap, and the saving would be lost until a repair. The price is that a second fault before that repair is left to the rounds |

**What one meter may do.** Sending no signal would give up the answer to a sudden load. A level scaled by firm ÷ bold would bound
only the feeder's total, and could take a farm beyond its own firm limit. So the signal carries a signed mark, `firm_only`, and a farm
that holds it takes its firm limit for its bold one. `lowmere verify` checks that at every step.

**A meter that reads far too high** would have the batteries discharge for as long as it lasts. One that reads over twice the cap, while
the other reads under a third of that, stops counting. Farms then keep to firm, which is safe whichever meter is right.

## Old against new

The plant of `tests/live_loop/test_bad_meters.py`, where the whole bold allowance gives 115% of the cap and the firm one 85%. One hour, one
seed, no round. Each cell is the highest quarter-hour's true mean in % of the cap, for a fault while charging / after 20 s of silence / at a low draw.

| the meter reads | old, one meter | new, the other is sound | its alarm, s | new, no other | new, both fail, or one is trusted alone |
|---|---|---|---|---|---|
| 0.85 | **115 / 115 / 115** | 99 / 99 / 99 | 70 / 65 / 95 | 85 / 85 / 85 | **115 / 115 / 115** |
| two thirds | 99 / **115 / 115** | 99 / 99 / 99 | 70 / 65 / 70 | 85 / 85 / 85 | **115 / 115 / 115** |
| half | 99 / 99 / 86 | 99 / 99 / 99 | 70 / 65 / 70 | 85 / 85 / 85 | **115 / 115 / 115** |
| a third | 99 / **115 / 115** | 99 / 99 / 99 | 70 / 65 / 70 | 85 / 85 / 85 | **115 / 115 / 115** |
| reversed | 99 / 99 / 86 | 99 / 99 / 99 | 70 / 65 / 60 | 85 / 85 / 85 | **115 / 115 / 115** |
| frozen, with dither | 99 / 99 / **115** | 99 / 99 / 85 | 200 / 70 / 75 | 90 / 90 / 85 | 99 / 99 to **101** / **115** |
| nine times | 99 / 99 / 22 | 99 / 99 / 85 | 60 / 50 / 70 | 85 / 85 / 20 | 99 / 99 / 22 |

The old design breached in 8 of these 21, and named the meter in 4, after 25 s. The last column is **worse than the old design**:
it is the risk that `meters` = 1 is warned of, and why the two meters must share nothing.

With sound meters the draw settles at 98.5% of the cap, against 99.0% before: the higher of two readings with 1% of noise is 0.56% high on average.

## Wrong guesses

- **A moving average to show that the other meter has moved.** Its tail kept moving after both meters had made the same step, so a
  sound meter was called frozen. It is now a trimmed mean of five readings, all taken well after this meter last moved.
- **Comparing the two meters' averages over 20 s.** Two sound meters that sample a spiky load 3 s apart differed for over a minute.
  It is now the part of the time that one is under the other.
- A frozen meter can't be found while the true draw stays near its value. Nor does it matter then.
