# Raising the feeder's cap froze a roster that had a branch

Date: 2027-01-09. Area: live-loop. Test: `tests/enrolment/test_raised_cap.py`.

**How it showed.** An independent check of the operator's tools raised it under a temporary cap, with one farm off. Every later change was refused.

**Cause.** What that farm held of the feeder's cap rose with the cap, and was also counted against its branch's.

**Fix.** A branch counts the held share without that rise.

**Test.** `tests/enrolment/test_raised_cap.py`.
