# `set-cap` took a cap in W, and `set-branch` a firm cap above its cap

Date: 2027-01-09. Area: cap-check. Test: `tests/hostile/test_mistyped_figures.py`.

**How it showed.** An independent check of the operator's tools lowered 900 kW to "800000". It also found that an option of `nan` was dropped.

**Cause.** The doubt went by the shares alone. `set-branch` lacked the feeder's test. JSON writes `nan` as null, which for `set-export-cap` means no cap.

**Fix.** A rise of over ten times must be insisted on, a firm cap must fit its branch's, and no command sends a figure that is not finite.

**Test.** `tests/hostile/test_mistyped_figures.py`.
