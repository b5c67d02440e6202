# Bugs that stay open because nothing can see them

Date: 2027-01-05. Area: farm.

These were listed as limits, with no test. Each breaks a promise, so each was looked at again, and now has a test that is expected to fail.
Most come as a pair: two worlds that give the system the same inputs, and need different answers. Then no rule is right in both, and the only safe one is to do nothing in either.
Where only part of a bug is of that kind, the rest is named. Figures are of one run each.
The list of limits did not record who found them.

## Load that has not been measured

The tests are in `tests/limits/test_unseen_loads.py`: 200 farms, exact sums, and batteries that are never full. A quiet night reaches 97% of the cap, and load alone stays under 75% in every case.

| bug | of the cap | the world that looks the same |
|---|---|---|
| All sites with no battery rise beyond the design event | 133% | A quiet night. A test shows that the two rounds publish the same bytes |
| One farm's load jumps, or has a spike that no past day showed | 127% | The same |
| The signal is lost before the meters have shown a jump | 127% | The same. With the signal gone, no reading reaches a farm |
| All farms are cut off, and load rises at others | 131% | Each farm with a battery has the readings of a quiet night, and hears nothing in both |
| `uninstalled_peak_kw` is too low, with no meter | 121% | Those sites draw what was stated. They are in no sum |
| A farm's meter misses most of its load | 119% | A smaller farm with a sound meter |

**Tried: wider margins.** They only move the size of the surprise that breaches. The jump reached 125% with a `safety` of 2, 122% with 3, and 117% with 2 and a `design_rise` of 1.

**Tried: a true bound.** Only the connections bound load, and on the synthetic fleets of 24, 200 and 900 farms they add up to 2.2 to 2.4 times the cap. Reserving them is never charging.
Reserving the largest alone would cover one farm's jump within its listing, but [closed small feeders](../cap-check/a-farm-that-hides-its-draw.md). It would not cover these jumps, which are beyond the listing.

**Tried: the battery's steps.** A meter that reads a steady *fraction* low shows too little of them. The real control step ran for six hours against a switching load, on ten seeds.
The figure is the median of the meter's change over the battery's:

| | at planned steps | at every step |
|---|---|---|
| a sound meter | 1.00 to 1.01 | 0.07 to 0.95 |
| a sound meter, 9 s late | 0.99 to 1.00 | 0.02 to 0.11 |
| a meter that reads 30% low | 0.70 to 0.71 | 0.61 to 0.70 |
| a sound meter, and a load that gives way by 30% of the battery's power, as a diverter or a load manager does | 0.70 to 0.71 | 0.19 to 0.68 |
| a sound meter, and a battery whose own figure is too high | 0.70 to 0.71 | 0.42 to 0.69 |

Most steps answer the load, so only planned ones say anything. Those do find the low meter, but blame the last two just as surely, and scaling those farms' readings up would
misstate their load. So it was not built. It could not help the test's farm either, which has no battery, nor see load that bypasses the meter.
A stuck meter is found by the battery's steps already, since no sound one ignores them altogether. With no battery moving, a week of one value is also what a coarse meter gives at an idle site.

## Feeder meters

- **Meters that read low together, beside uninstalled sites.** Farms draw 4,000 kW and those sites 4,800, and meters that read a quarter low show 6,600. Sound meters show the same if those sites draw 2,600, which they may.
  With no such sites the fault is found.
- **Gateways that hide their delay.** One is harmless while the other meter is sound. With both 60 s late, the draw swings up to 135% of the cap, with no alarm; the quarter-hours' means stayed under it until the delay was 600 s (102%).
  Tried: a `response_s` of 60. That ended the swing for delays of up to 60 s, but left 5.5% of the cap unused on sound meters too, and did nothing at 120 s. So it stays a setting.
  Until a late reading comes, it is that of a feeder whose load has not risen. An alarm for the lasting swing is possible, and was not built.

## What comes too late

- **A late battery.** With batteries 50 s late, a sudden load still had the feeder at 117% after 30 s. A command can't act before it arrives, and the load can't be known before it starts.
- **A late farm meter.** With the meter 6 s late, a farm drew 100 kW on a connection of 60. Its samples until then are those of a farm whose load has not risen. [What can be done after that is done](battery-response.md).
- **A device that gets its commands late.** At 20 s late, it was still on bold 35 s after the last signal. A command can't be recalled, and the first late one is sent just as a prompt one is.
  Taking the measured delay off `hold_s` would cover a steady delay, but leaves no time at all from 15 s on, and a battery that is only slow to ramp measures the same. It was not built.
- **A jump in an interval's last minute.** The mean was 71 kW under a ceiling of 50. Until the jump it is a quiet interval, and a battery can give back at most a fifteenth in the last minute of what it took at full power. So it would have to leave nearly all of every allowance unused.

## Disks

The tests are in `tests/store/test_beyond_a_minority.py`.

- **Every disk is lost.** What is left is the backup, which is the same file whether or not a change followed it.
- **A lone replica is rolled back.** Its disk is that of a replica which stopped at that moment. Refusing it is refusing every restart. Farms still never go back, since they keep their own version.
- **No quorum, and one replica is silent.** Two logs that end at entry 9 are all there is, or else one of them was rolled back, and a confirmed entry 10 is on the silent one. Starting is right in the first world, and loses
  a confirmed change in the second. So the cluster waits, and `lowmere recover` is the operator's word that it may go on.

## Sums over days

Two days of sums on 12 farms gave 74% of the variance of a middling farm that missed some checks, where clues shifted in time gave 13%. [More noise was tried](../../decisions/privacy-attacks.md): at 150 kW on 30 farms a quarter of the rounds
were refused, and sums still explained 65% of the largest farm. Fresh noise averages out, and the check needs a sum every hour.
