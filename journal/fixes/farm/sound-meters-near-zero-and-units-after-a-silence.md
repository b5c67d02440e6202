# Sound meters near 0 were accused, and a unit that changed in a silence was missed

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_changed_figures_other_devices.py`.

**How it showed.** An independent check ran [the rules for a changed figure](../../decisions/a-figure-that-changes-its-unit-or-sign.md) on six other kinds of device, in eight modes.
20 of 480 runs failed. It then tried inverters that hold the meter at 0 by themselves. The two silences were also seen on real farms with the MQTT driver.

| case | before | cause | rule |
|---|---|---|---|
| Shadow mode, with a battery on its own self-consumption programme | 6 of 6 sound farms failed the test | A quiet meter near 0, and then a fall in the battery's power, was proof. That holds only if Lowmere moved the battery | In shadow mode only a fall to a thousandth counts |
| A solar inverter that allows no export | 3 of 3 sound farms accused while charging | The sun took up the battery's move, and a later drift of the load passed for proof | Only what the sun does as the battery moves counts. If it matches, the meter is regulated, and its time is filed |
| The gateway is silent for 25 s, and is back with the grid or the solar 1,000 times too small | Mostly no fault shown; a demand of 28 kW filed as 3, and 15 as 55 | The last sample was forgotten after 15 s | It is kept, and corrected for the battery's stop |
| A meter in whole kW becomes too small | 75 s of export at 31 kW, or no fault shown when idle | It has no noise, so never gave three different figures | A tiny figure that is held for 11 s counts too. The test allows the device's delay and 12 s |
| A noisy meter becomes too large, under a load near 0 | 50 s of export, at up to 47 kW | Its noise now and then passed for a load | After four impossible figures in 45 s the battery is idle |

**What failed.** Letting a matching move of the sun end the doubt at any time: the evening's fall would clear a proved fault. It now counts only while the solar figure may still be late.

**Cost.** Behind a solar inverter that holds the meter within a few watts of 0, the battery charges at a tenth of its power until the meter next reads more.

**What is left,** each with a test that is marked as open: a figure that is too small from its first reading after a restart, or solar after a night; a reversed meter under
an idle battery and enough sun; a late battery whose power figure shrinks while it charges; and a sound farm with a battery 30 s late, whose filed mean is over 4 kW out.
The last two are the four failures of draws 4 and 5, which this change leaves as they were. The new tests pass on both draws. A load or sun that changes by over a quarter during the silence is missed, as after a restart.

**Afterwards.** The same 480 cases on a new seed had 5 failures. In four, a grid figure that became too small let the battery export for 14 to 16 s, where its delay is 7: three behind
a meter in whole kW, and one with a battery figure that reads 6% low. In one, a sound meter in whole kW was briefly called stuck. The last two have no test.
