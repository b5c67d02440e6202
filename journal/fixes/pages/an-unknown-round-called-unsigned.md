# `status` said "left UNSIGNED" of a round that farms may have

Date: 2027-01-06. Area: pages. Test: `tests/coordinator/test_monitor.py`.

**How it showed.** After a restore of a backup that had caught a version waiting for signatures, `rounds` and `why` called that round `unknown`. While it was the last,
`status` said "left UNSIGNED", and the page "so no farm has it", though farms may have got it before the store was lost. Found by an independent check.

**Cause.** The monitor went by the votes alone, and did not read the restore's mark.

**Fix.** It reads the mark of a round that was given up. `last.is_unknown` is new in the API's status, and both say that the round's fate is not known.

**Test.** `test_a_round_whose_signatures_were_lost_is_not_called_unsigned` in `tests/coordinator/test_monitor.py`.

**Cost.** One more read for each look at a feeder whose last round was given up.
