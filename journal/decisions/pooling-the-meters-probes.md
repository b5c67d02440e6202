# Pooling the meters' probes, and dating their readings

Date: 2027-01-08. Area: live-loop.

**The problem.** [The gain check](gain-check.md) judged each test alone, against a line at 93%, and trusted the whole live sum. That left four wrong answers:

- One farm of a small feeder could convict two sound meters, and so end all awards.
- Noise could draw a test out to eight cuts.
- Meters that were both 2 to 7% low were found only by luck.
- Two gateways that hid a delay made the feeder swing, or were convicted of reading 70% low.

**The rule now.** A probe is one cut, read before, during and after, which cancels a steady drift of the load. The last 96 are kept, and runs of 3 to 96 are judged against 99%.
Their error is the larger of the modelled one and their own scatter. The sum adds charging only, which halves what one farm can fake. What it could have faked is corrected by at most one connection, and ends no award.

Trials are on `tests/live_loop/feeder_model.py` (a cap of 1,000 kW, 20 farms unless stated) and on the model of 269 homes in `test_sound_meters.py`. Both are full throughout.

## One farm fakes every probe

Charging in the sixth hour. It is about 338 kW with no liar.

| farms | a connection | before | now |
|---|---|---|---|
| 10 | 250 kW | 6 kW | 87 |
| 20 | 125 | 4 | 212 |
| 30 | 83 | 5 | 253 |

The alarm is still raised, and names both causes. The two can't be told apart: the owner gets the same figures from each.
Cutting a secret half of the farms would tell them apart, if the liar could not see the other half's signal change. It can, so that was not built.

## Sound meters

269 homes, four runs of 1,000 hours. Neither rule convicted them.

| | before | now |
|---|---|---|
| time with all charging cut | 1.7% | 1.1% |
| the same, in each run's worst quarter-hour | 17 to 21% | 9 to 11% |

Charging is 41% of that cap, so the worst quarter-hour now loses under 5% of it.

## Small errors

Hours of full charging until the alarm, on 269 homes and six seeds. A dash is not within 100.

| both read low by | before | pooled | and probed every 5 minutes while in doubt |
|---|---|---|---|
| 15% | 0.5 to 0.6 | 0.6 to 1.6 | 0.6 to 1.6 |
| 7% | 0.6 to 30 | 1 to 16 | 1 to 8 |
| 4% | 11, 16, and four dashes | 18 to 92 | 6 to 30 |
| 3% | six dashes | 44, and five dashes | 15 to 62, and two dashes |
| 2% | 11, and five dashes | six dashes | six dashes |

On 20 farms, with 5% of reports late, from the moment that the fault begins:

| | before | now | runs of six with a breach: before, now |
|---|---|---|---|
| 50% low | 110 to 120 s | 160 to 170 s | 0, 0 |
| 15% low | 130 to 1,990 s | 180 to 190 s | 1, 0 |
| 10% low | not rerun | 270 to 4,330 s | 15 of 20 in the earlier entry; 2 |
| 4% low | not rerun | 2.8 to 7.5 hours | all, at 102.8%; under 98.6% once found |

**No fix is left for 2 to 3%, or for the hours before a small error is found.** Going by the higher of two noisy meters already hides 0.6%, and the margin covers 1%.
Beyond that, line losses raise the measured gain by a few percent, and inverters' own figures are out by 1 to 2%. Neither is in these models, so real feeders will do worse.
Keeping 4% of the cap free until meters have proved themselves would take that from every feeder, for days after each change of owner.

## A hidden delay

Each delay up to 120 s is scored by the changes that the sum and the meters share at that distance. Load rises by 20% of the cap five minutes after the fault begins.
The table has the draw in the last quarter-hour of 25 minutes more.

| delay | before | now | delay told |
|---|---|---|---|
| 20 s | 85%, with no awards and the wrong alarm | 96 to 100% | 20 s |
| 45 s | the same | 98 to 99% | 40 s |
| 60 s | not rerun; it swung to over 105% | 94 to 100% | 60 s |
| 90 s | 85%, with the wrong alarm | 98 to 99% | 90 s |

## Wrong guesses

- **One large change in common proves a delay.** Where loads and plans jump every two minutes, three seeds of four raised a false alarm. It now takes three.
- **Mended gateways will show themselves.** The mismatch looked like drifting load, which put off every probe. Late meters are now probed each hour.
- **What one farm can have faked follows from the latest probes.** The correction made the dips shallower, which weakened the proof, which lessened the correction: meters 15% low crept to 101.4%. A proof now stands while the finding does.
- **A large jump that the meters show puts off a test, as before.** With charging alone in the sum, discharge that ends at the same moment can hide an error. So meters that have never been probed are, when they show too much of a jump.

## A stalled battery

A grant builds on measured power, so a battery that stalls on a full feeder is soon told only trickles, and was never reported. Adding up the trickles would accuse inverters with a dead band, so that was not built.
It is now judged by the last plain command that it left unanswered. Ten real farms on MQTT report it within the three minutes allowed.
