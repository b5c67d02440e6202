# A load that jumps, and a cap that falls

Date: 2027-01-04. Area: cap-check.

## One farm's load jumps and stays

**Problem.** An outside check added 15% of the cap to one farm with no battery, six hours before the cheap hours. On 200
farms that gave 7 to 14 breaches. On measured meters it gave none, but stopped nearly all charging for days, with no
alarm. At 900 farms it crashed `study`. There were four causes:

- The check sums a mean over seven days, which holds none of a jump on its first day.
- From the second day the jump made the farm's variance huge, and four standard deviations of it took more of the cap
  than the load did. At 900 farms the variance no longer fitted in the sum, so the farm gave no answer.
- The fleet's demand was then above its usual level, and that error raised the stress on every other farm.
- The farm's new peak was over 15 times its share, so the coordinator ignored it and reserved for the old one.

**Choice** (`limits/load_jumps.py`). The farm counts its week as if the jump had been there throughout. That mends the
mean, the variance, the error and the peaks at once, and needs no new state and no new values in the sum. Peaks are now
bounded by the connection, and a report over the bound counts as the bound.

Options that I reasoned about and did not run:

- *Find the moment of the jump, and raise all readings before it.* It does nothing for a load that comes for three days
  and goes, which would again cost four standard deviations for a week. Taking the highest day covers both.
- *Add the fleet's recent excess to every slot, at the coordinator.* It can't tell a jump from weather, which ceilings
  absorb, and it has no name to give the operator.
- *A threshold relative to the farm.* Homes with heaters treble their load every day. What matters is the size against
  the feeder's spread, which grows as the root of the feeder's size.

One run a cell, seed 0, by an outside scorer. "Lower cap" is the same fleet with no jump and a cap 15% lower from the same
moment, which is the least that the jump could cost.

| saving (breaches) | no jump | jump, before | jump, after | lower cap |
|---|---|---|---|---|
| `window`, 200 farms | 25,748 | 20,724 (7) | 23,589 (0) | 23,905 |
| `autumn`, measured | 7,741 | 3,091 (0) | 4,913 (0) | 5,230 |

The rest of the loss is probably the stress on the new load itself. I left it: after a week that load is ordinary, and
bears the stress anyway. With no jump, `autumn` saved the same before and after, so its spiky homes set off nothing.

**A wrong guess.** At first the highest day counted at any time of day with a large span. That set off nothing on `autumn`. But on 60
farms of the project's spiky fleet, nine had large loads that switch on and off, their highest days added up to 0.98 of the cap
where the mean was 0.75, and 49 of 72 rounds were refused. Now whole days must differ, as they do after a jump.

**Weak.** A jump that comes within an hour of the cheap hours, or at a farm that is cut off, is not seen in time. A new load
that is off for part of every hour is seen only from its second day.

## A deep cap on a roomy feeder

**Problem.** On a roomy feeder the ladder's aim rises to the highest allowance, far into the part where every battery is
at full power and the draw is flat. It came down by `excess / kWh` a round, which is the step for the steepest part. After
a cut from 13.5 to 4.5 MW nothing charged that evening.

**Choice** (`limits/candidates.py`). The aim now keeps the cap that it was found for, and one point of the curve. A lower cap,
temporary or not, or a ladder that failed on every rung, moves it down along the public curve of what the batteries could
charge. Rungs are spaced by the slot's own cap.

On 24 farms, a cut to a third with no notice, two hours before the cheap hours, leaves 64% of the charging of a feeder that
always had that cap. I expected nearly all. The rest is the reserve for farms that may still hold the roomy allowance, which
lasts four rounds and is meant to.
