# An idle site's guess was signed as a breach

Date: 2027-01-09. Area: live-loop. Test: `tests/sim/test_one_controller.py`.

**How it showed.** Found by an independent check of the caps, on the real programs. A site that had drawn 150 kW the day before was switched off. A true 823 kW showed as 991 of 900, with alarms and a `yes` in the proof.

**Cause.** A farm whose meter seemed dead added its week's highest demand to its report.

**Fix.** Such a farm reports what its meter reads, and says that it doubts it. Its usual load is then reserved for. Two other designs were tried. One study each, on seed 7:

| it reports | saving, 30 homes | saving, `quarter` |
|---|---|---|
| the guess | 928 | 18,415 |
| what its meter reads | 930 | 18,453 |
| nothing | 913 | 17,843 |

Believing the meter is free, but two meters that really die would hide their whole load under a `no`. Reporting nothing was built first. A second check found that one idle site then left a branch of eight with no sum, at 115% of its cap.

**Test.** `test_a_farm_whose_meter_seems_dead_idles_and_reports_no_guess` in `tests/sim/test_one_controller.py`.

**Cost.** That reserve, and replicas learn the bit.
