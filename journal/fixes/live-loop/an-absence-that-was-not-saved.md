# A farm whose disk failed as it came back never hid its absence

Date: 2027-01-09. Area: live-loop. Test: `tests/limits/test_subtraction.py`.

**How it showed.** Found by an independent check of the rounds, on the real programs. A farm's syncs failed for its first minute back in the live sum. The disk recovered, and every later hourly sum held its true load for the time that the live sum had lacked (SEC-7).

**Cause.** The farm kept an absence only once it was saved, and the owner stops telling it after three ticks.

**Fix.** It keeps the absence at once, and every later save holds it. No draw is sent before a save. If the farm dies first, it is [told again](../cap-check/a-lost-disk-forgot-its-absences.md).

The same code dropped old absences by the farm's own clock, so one that was nine days fast could lose them all. They now go by the end of the absence that the owner tells.

**Tests.** `test_a_farm_hides_an_absence_that_it_could_not_save_when_it_was_told` and the next in `tests/limits/test_subtraction.py`.

**Cost.** None.
