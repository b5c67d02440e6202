# An idle site's guess was signed as a breach

**How it showed.** Found by an independent check of the caps, on the real programs. A site that had drawn 150 kW the day before was switched off. A true 823 kW showed as 991 of 900, with alarms and a `yes` in the proof.

**Cause.** A farm whose meter seemed dead added its week's highest demand to its report.

**Fix.** Such a farm reports nothing, so it is absent and is reserved for. One study each, on seed 7:

| it reports | saving, 30 homes | saving, `quarter` |
|---|---|---|
| the guess | 928 | 18,415 |
| what its meter reads | 930 | 18,453 |
| **nothing** | 913 | 17,843 |

Believing the meter is free, but two meters that really die would hide their whole load under a `no`.

**Test.** `test_a_farm_whose_meter_seems_dead_idles_and_is_absent_from_the_sum_rather_than_guess` in `tests/sim/test_one_controller.py`.

**Cost.** 2 to 3% of the saving on fleets with idle sites. They no longer count towards the eight farms that a sum needs.
