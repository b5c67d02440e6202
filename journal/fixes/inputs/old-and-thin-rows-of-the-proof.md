# Old and thin rows of the proof said `no`

Date: 2027-01-09. Area: inputs. Test: `tests/coordinator/test_proof.py`.

**How it showed.** Found by independent checks of the proof. Release 0.5.0 recorded 760 kW from a faulty meter while the sound one read 1,900, and that row still said `no` after an upgrade. A row of under 720 measured seconds could say `no` too, against the manual.

**Cause.** That release left a far higher meter out with no trace, so its record is the same bytes as a sound one. The thin row rested on what a feeder can draw at all, which a wrong listing makes false.

**Fix.** No row of that release says `no`. A breach that its meters showed still says `yes`. A row of under 720 s is `possibly` or `unknown` again. Rounds' alarms could not clear the old rows, since they hold the meters' faults of one moment in each hour.

**Test.** `test_a_row_is_within_the_cap_only_if_it_surely_was` and the next in `tests/coordinator/test_proof.py`.

**Cost.** Past months' proofs keep their figures, but clear nothing unless they were written before the upgrade.
