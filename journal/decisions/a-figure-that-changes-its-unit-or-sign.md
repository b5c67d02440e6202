# Any one figure of a live farm may change its unit or sign

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_changed_figures.py`.

**Problem.** An independent check had a battery export for a minute with no fault shown. The cross-check had been built around the battery's own figure. A seeded test now
changes each figure (grid, solar, battery, charge) in each way, in five modes and on four kinds of device, and then steps the load the worst way. Before the fix:

| change | worst seen, in about 25 minutes |
|---|---|
| grid 1,000 times too small | 33 kW of export for 1,478 s with no fault; over the connection for 899 s; demand filed 108 kW low |
| grid reversed | up to 50 kW of export for 336 s; over the connection for 44 s; demand filed 164 kW low |
| grid 1,000 times too large | a demand of 82,000 kW filed |
| solar reversed, or too small | demand filed low by all of the sun, with no fault unless the farm exported |
| battery too small | demand filed 3 kW low or 16 kW high |
| charge too large | no fault, behind a driver that does not check its range |

**The rules.**

- **A faint, quiet meter.** Under a battery that holds it near 0, only its noise gives it away: three different figures within a thousandth of the least step. Then nothing is
  discharged. A sound meter shows that stop at once, and one that doesn't is at fault.
- **One sign of a reversed meter** limits the battery to a tenth of its power, until the meter follows a step. The signs are a jump to the opposite figure, and one step that it
  answers the wrong way. A jump to import under a discharge starts such a step at once. A fault is still shown only on more evidence.
- **Demand below zero for 33 s** is a fault. Before that, a late solar figure could explain it, and it is no longer shown as one.
- **Solar that falls 1,000 times, unseen by the meter,** is a fault, and so is a charge that falls to under 1.25% faster than the battery can.
- **Time under a false figure is a gap.** That replaces adding hidden discharge back to the demand. A battery that leaves its commands unanswered is a gap too, until its gauge
  has stayed put through 1.5% of its energy. Without that witness, a battery that rests on its own reserve would have no reading in any evening.

**What failed.**

- Aiming the meter at a small import, so that 0 is never sound. It would cost every farm, and an inverter's gain error can put it back at 0. Not built.
- Counting every settled opposite step towards a fault after two. It accused 3 of 120 sound farms, all with late meters. Behind a meter that was measured late, it now takes
  three, and no step counts before that meter can show it.
- Dropping every sample whose demand had been negative for 15 s. A late figure's errors cancel, so this moved filed means by up to 6 kW.

**Sound farms.** The same rig, with instant clouds and a load that switches about every 90 s, accused 17 of 120 farms before, and 1 after.

| device, 30 runs of 45 minutes each | mean discharge, kW | mean charging, kW | time filed |
|---|---|---|---|
| prompt | 8.56 to 8.52 | 9.51 to 9.50 | 100% to 99.8% |
| battery 30 s late | 8.94 to 8.45 | 8.61 to 8.40 | 100% to 98.3% |
| meter 9 s late | 8.45 to 7.86 | 8.64 to 8.52 | 99.0% to 98.4% |
| battery 8 s late, its figure 6 s, solar's 27 s | 8.92 to 8.68 | 9.78 to 9.66 | 100% to 98.6% |

These include [discharge by the shown load](../fixes/farm/a-late-meter-excuses-no-export.md). On nine real farms with the MQTT driver, one with each change and one with none,
no battery exported for over 1 s, and each changed farm showed its fault.

**What is left.**

- A reversed meter near 0 shows a fall in load as a rise. The battery exports for twice its devices' delay, and each later trial can export a tenth of its power for one delay.
  The seconds before the doubt are filed: up to 7.5 kW in one quarter-hour's mean, with a battery that is 30 s late.
- Not found until later: the grid's sign while the battery is idle under enough sun, and solar that becomes too small after dark or across a restart, until the farm exports.
- Solar that is 1,000 times too large passes for sun at dawn and dusk, while it is under the connection.
- An inverter that trips to exactly a thousandth of its power, just as half that much load ends, is accused until its next sun.
- The rules were tuned on draws 0 to 3 of the test, and pass them. On draws 4 and 5, which were run only afterwards, 4 of 736 cases fail, and none by export, the connection or
  a false accusation. In two, a charging battery whose figure became too small kept the farm over its own ceiling for 26 s (its delay is 16) and 53 s (36). In two sound farms
  with batteries 30 s late, a filed mean was over 4 kW from the true one, probably from gaps under a switching load. The table and the count of accused farms above were
  measured before the last two rules: that a meter's move must be timely, and that a ramp to 0 is no change of unit.
