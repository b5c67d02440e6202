# Status overstated the reserve, and called noise export

Date: 2027-01-10. Area: pages. Test: `tests/coordinator/test_draw_shown.py`.

All three were found by independent trials of the product.

**A reserve of 526 kW, where 258 was taken.** `init` and `status` ran the live loop's own code, but on an empty state. Every farm then counts as having solar, which doubles the guard. `status` and `feeders show-check` now use the stored state. Until farms are heard, both figures are given, and the advice to fit meters goes by the lower. The stated total also holds the losses on the farms' own draw, which the live line counts as draw.

**"EXPORTING 22 kW" at night.** Batteries carried their farms, so the draw was about 0. The live sum's noise on that feeder of 1,440 kW has a deviation of 22 kW, and any figure below zero was called export. A figure within four deviations below zero is now shown as about 0. This was reproduced with a sum of zero draws, and not on that co-op.

**"May be over the export cap" while the feeder imports.** That verdict is true, and stays. One farm can report its whole import while it exports, so the sum can hide both connections together, and a small export cap is in doubt until the import is that large.
Calling it safe whenever farms hold only their shares was rejected: a farm with a wrong meter doesn't keep to its share, and the proof would then sign a false `no`. The doubt now gives the kW that can be hidden, and says that two meters would show it.
