# One feeder meter vouches for the live sum

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_checking_meters.py`.

**Problem.** A feeder with one meter saved exactly what it did with none. The guard, which is kept free in case one farm hides load, was freed only while [two meters vouched](branch-meters.md). On 30 homes that guard is about a quarter of the cap.

**Why one is enough.** The fault model has one faulty meter *or* one false farm. If the meter is wrong the sum is true, and needs no guard. If a farm lies the meter is sound, and objects. Being sure of an overload, and so discharging for load that the sum lacks, still takes two.

| one run each, seed 5, on a busy machine | before | one meter vouches | highest mean, of the cap |
|---|---|---|---|
| 30 homes | 0.721 | 0.856 | 0.91 |
| 29 businesses in January | 0.728 | 0.825 | 0.91 |
| the homes, with hostile farms | 0.700 | 0.844 | 0.94 |
| the homes, with the meter low, short of a phase, and high | 0.721 | 0.856 | 0.91 |
| the homes, with the meter silent, stuck, and at half | not run | 0.857 | 0.91 |

**A meter that reads too little.** A reversed or dead one would vouch for ever, unnoticed, and the next fault would then be a second one. So every question now carries the least that the sum allows, as it did under an export cap. A meter that reads less vouches for nothing, and is named after a minute. One that is a third low is still not found, since one farm could overstate by as much. That is limit L3.

**Silence.** An answer counts for 30 s, so that one late answer does not cut the charging. The part of the guard that stays reserved covers a whole lie for that time.

**What stays reserved.** The meter objects at 2% of the cap plus three deviations of the sum's noise, and at first all of that stayed reserved. But no farm knows a sum's noise, so a lie within one deviation of that line is caught at one sum in six, and can't last a quarter-hour. Reserving one deviation less took the homes to 0.870 and the businesses to 0.835, with highest means of 0.93. In a model, 96 runs of two hours with steady lies around that line had no mean over 0.97.
