# Demand counts once its figures are proved

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_unproved_demand.py`.

**Problem.** [The earlier checks](a-figure-that-changes-its-unit-or-sign.md) look for the moment at which a figure changes. They filed wrong demand wherever that moment could not
be seen: solar or a grid 1,000 times too small from boot or after a night (8 and 22 kW low), a grid reversed near 0 under an idle battery (50 kW low), and solar too large in twilight.
They also left doubtful seconds out of a sound farm's mean, which put it over 4 kW out.

**The rule.** Keep the list of misreadings that are still possible (`core/control/misreadings.py`). Each is open at boot, after a silence, and after a sample at which it could have
begun unseen. It is ruled out by the power balance, or when the meter follows a move of the battery or the sun. A part of an interval whose mean it would change by over 1 kW is written with a
mark, which the proof removes. The cross-check's suspicion is one more such cause, in place of a gap.

| option | result |
|---|---|
| Save the last figures across a restart | Covers no change at night, nor one near 0. Not built |
| Record unproved time as a gap | An hour's gap counts the farm as absent too, and freezes its declared peaks for a week. A sound farm with an idle battery would pay that on each clear day. Not built |
| Hold the records in memory | A restart would lose the farmer's savings with them. Not built |
| Seek proof by moving the battery | The usual unproved farm is full and exporting, or in shadow mode. Its only move is a discharge into the grid. Not built |
| **Mark the part in the logbook** | Chosen. The history takes a marked interval for an unsound reading, which counts at the week's worst for that time of day |

**What failed on the way.** Each figure is of the 60 sound runs of `test_changed_figures.py`, which must file all three intervals.

- Every darkness of 30 s reopened solar that is too large, and broke its run. With a loose match for a figure that was put right, 26 runs failed. It now reopens after ten minutes.
- A proof from before a misreading had opened again cleared later samples too. It now counts only from that opening.
- The suspicion and the reversed sign shared one sum, and their errors cancelled: 39.5 kW was filed for at most 30.
- A tolerance of 0.25 kW lost an interval that was at most 0.7 kW out. It is now 1 kW, the step of a coarse meter.
- One sunny hour made a week "know" that the next hour is dark. That takes three sunny days now.

**Three faults of the battery's control**, which the rule does not cover:

| fault | cause | now |
|---|---|---|
| A late battery whose figure shrank kept its farm over its ceiling for 53 s, where its delay is 36 | Its own power passed for load, so it oscillated | A figure that moves to a thousandth of a setpoint limits it to a tenth. Within its delay |
| A meter in whole kW that shrank: export for the delay plus 12 s. Behind a battery's figure 6% low: 14 s, and 40 s on one new seed | It waited for three quiet figures, and the battery's drift kept them apart | A figure finer than the meter has ever given, or a thousandth of the last, stops the discharge. Quiet also means a steady load. Within the delay, but see below |
| A sound meter in whole kW was called stuck | A solar inverter held it at 0 while the battery moved. That is the only way in which I could reproduce it: 3 of 3 runs | Solar that takes up the move restarts the test. 0 of 3 |

**Cost to sound farms.** 120 runs of 45 minutes on new seeds, with instant clouds, a load that switches about every 90 s, and exact, noisy and coarse meters. Before, then after:

| device | mean discharge, kW | mean charging, kW | intervals filed, of 90 | worst filed error, kW | farms accused |
|---|---|---|---|---|---|
| prompt | 8.69, 8.68 | 9.34, 9.34 | 90, 89 | 0.5, 0.4 | 0, 0 |
| battery 30 s late | 8.58, 8.58 | 9.36, 9.35 | 90, 88 | 3.4, 0.5 | 0, 0 |
| meter 9 s late | 7.68, 7.69 | 9.28, 9.27 | 90, 89 | 2.9, 0.7 | 1, 1 |
| battery 8 s late, its figure 6 s, solar's 27 s | 7.81, 7.77 | 9.11, 9.11 | 90, 85 | 2.3, 1.4 | 2, 2 |

The intervals that are not filed were still unproved when the run ended, or had lost their proof. The three accusations are the older checks', and are a known issue. The reference traces
did not change. What unproved hours cost the plan of a real sunny farm was not measured.

The rules were written against draw 0 of `test_changed_figures.py`. On draw 6, run afterwards, 365 of its 368 cases pass, and so do all with a changed figure. Three sound runs
leave an interval unproved, where that test wants all three filed.

**What no farm can see.** The fault model has "one farm whose meter is wrong", and promises the cap under it. It does not promise what that farm's own battery does. Two cases
need that, and so leave the limits page, where they stood under L2:

- *A meter that reverses while a discharge holds it at 0, after which the load falls by x.* Every figure is the same as for a sound meter whose load rises by x, until the battery has
  answered a command. So any controller sends the same commands in both until then. One that stops at once in the first also stops a sound battery at every rise of load, for a whole delay,
  and so breaks the share in fallback and every requested discharge. One that does not must wait a delay for the answer to a test, and another for the stop.
- *A meter that shrinks in the same sample in which the load falls by 30 kW.* Its first figure, -0.03 kW, is ordinary noise of a sound meter that the battery holds at 0. Only the next two
  show that the noise has shrunk too. So the export lasts up to two samples longer than the delay.

In both, the farm's true and reported draws stay within its connection, and the feeder already keeps room for one such farm. The same goes for the live sum, to which a farm reports its
draw as it reads it, proved or not. An unproved figure shows a remark and no fault, since snow on the panels, or a sound meter under a clear sky, gives the same figures.

A proof can be faked by a load that switches by twice the move, the other way, within the same minute. A figure that goes wrong and is put right, both near 0, is never seen. Both are one wrong meter too.

**An inverter's own programme** stood under L1. A programme that its owner has set to charge is load. But for model 124 it is Lowmere that leaves `ChaGriSet` on, and a dead computer is within the
fault model. [The reserve](batteries-with-their-own-programme.md) holds the cap only if the load and all such batteries fit under it. Refusing to charge where they don't would idle a whole fleet of them. So that
case is a known issue again, with a test.

**Tests.** The four `still_open` kinds now pass. The two on filed demand moved to the file above, and now require that nothing is filed. The coarse meter's export is held to the delay, not 12 s more.
