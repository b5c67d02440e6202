# An old disk with nobody to ask: no rule is right for both farms

Date: 2027-01-08. Area: farm.

**Problem.** A farm gives part of its share away, is put back to a disk from before that, and reaches no owner. It charges nothing, but discharges only to its
old share (ENR-1). [Starting at zero, and leases](an-empty-disk-that-kept-its-share.md), had been turned down. We looked for anything that was left.

## Why no rule can do it

Take two farms with the same disk, clock, meter and battery. One was only switched off, and still has 30 kW. The other was put back, and has 10 kW.
Each has 30 kWh, may not charge, and meets two hours of 20 kW and then one of 60 kW. The first must keep all 30 kWh for the peak (FRM-1). The second
must have spent 20 of them by then (ENR-1). A controller sees the same inputs on both, so it fails one. A fix must therefore add an input that
a disk image doesn't hold, or never let the two histories arise, or choose which farm suffers.

## Choosing

A model of the default fleet (900 farms, seed 0): every battery boots half full and cut off, at eight times of one day, and discharges to the share
that the rule gives. The figures are kWh a farm above its true share, in the first 6 hours and the first 24.

| after a boot, go by | only restarted (50 kW) | put back (50 kW on disk, 20 true) |
|---|---|---|
| the true share, which it can't know | 2.2; 27.3 | 8.0; 83.2 |
| **the disk's share, as now** | **2.2; 27.3** | 22.7; 109.3 |
| no share | 5.0; 43.1 | 13.3; 108.2 |
| half of it | 3.3; 36.4 | 11.7; 89.1 |
| no share, with the energy that yesterday's load would not need at the disk's share | 2.2; 28.0 | 16.0; 100.5 |

No rule closes the gap, and each makes the common case worse. We had guessed that the last would. It removes a third to a half of the excess, and empties
the battery of every farm that boots in an outage.

## The other two ways, by argument

| way | why not |
|---|---|
| A second copy of the share outside `data` | An image of the machine holds it too |
| The inverter's energy counter, or its charge, as a witness | It shows that the battery moved since the disk was written. So it does after a power cut, in which the inverter carried the farm |
| A counter in a TPM | It works, but a controller need not have one |
| Stamp the disk each minute, free a share only an hour after it was confirmed, and boot with no share from a disk older than that | ENR-1 then holds. But every move waits an hour, and every farm that comes back from a long power cut before its line does is in the row "no share" |
| Never give a share to another farm | Then no farm can join a full feeder |

So it stays as it is. No battery adds to the draw in this state, it ends at the first connection, and emptying `data` avoids it.
