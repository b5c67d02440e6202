# A saving at guessed prices was never put right

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_records.py`.

**How it showed.** Prices came late, and the farm showed 0.235 for a true 0.101. Found by an independent check of the farm and its drivers.

**Cause.** Money was booked at once, and nothing marked a guess.

**Fix.** `farm/repricing.py` keeps the energy behind a live saving whose price was not stated, and corrects the row when it is.

**Test.** `tests/farm/test_records.py`.

**Cost.** A price that comes after the farm's outlook has moved past it corrects nothing. Shadow mode's estimate is not corrected.
