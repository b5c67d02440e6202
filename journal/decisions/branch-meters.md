# A branch's own meters

Date: 2027-01-08. Area: live-loop.

## The problem

Each branch reserves the most that one farm can hide from its sum, which is a large part of a small cap. Meters on its transformer could not be used,
and a feeder with branches got nothing from two at its head.

## The options

| option | why not |
|---|---|
| Steer the branch by its meters' readings, as a feeder is | The feeder's sum still holds the branch's farms. A reading less the branch's total shows any one that is missing |
| Meters say by how much they exceed the sum without the guard | That is, at every tick, the hidden load of a farm whose own meter is wrong |
| Meters say only how far they exceed the sum with all its reserves | It is safe and private, but frees nothing. A single meter does this |
| **The same, and one bit: whether they vouch for the sum without the guard** | Chosen |

While two meters vouch, the guard shrinks to their tolerance, plus what a whole lie can add to a quarter-hour before they and the batteries answer.
One objection restores it for 15 minutes, in which the bit is not asked for. An absent farm is under its reserve, so it changes no answer.
A meter that posts its readings to the API is refused on a feeder with branches.

## Measured

| | no meters | two on each branch |
|---|---|---|
| 200 dairy farms with branches, two weeks of seed 1: share of the optimum | 0.779 | 0.808 |
| the same: highest draw, of its cap | 87% | 92% |
| real replica, farms and meter sessions on the wall clock: draw of a 450 kW branch | 370 kW | 409 kW |

One run each, with no breach in the studies. On the wall clock, 75 kW that no farm reported was then added. The branch was at 486 to 498 kW for 30 s, and was then cut back.

The gain is less than a feeder's from two meters, because absent farms are still reserved for, and the tolerance is about 6% of the cap.
