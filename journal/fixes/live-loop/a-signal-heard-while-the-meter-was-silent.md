# A signal that came while a farm's own meter was silent set no hold

Date: 2027-01-06. Area: live-loop. Test: `tests/farm/test_signal.py`.

**How it showed.** An independent check of the fixes to the signal silenced the farms' meters, brought the feeder to 99.5% of its cap, and killed its meters. When the farms' readings came back, the draw went to 146% (SIG-4).

**Cause.** The hold was set in the control step, which a turn with a trouble never reaches.

**Fix.** Such a turn sets the hold at 0 kW, if a level under 1 is in force. A second independent check found that a level of 1 did not end it in such a turn, and that a slow clock
dated it before its round. Both are mended, and the next two tests show them.

**Test.** `test_nor_does_one_whose_own_meter_had_failed_under_it` in `tests/farm/test_signal.py`.

**Cost.** That farm charges nothing until a signal or a later round.
