# One silent farm on a branch of eight can stop its feeder's rounds (open)

**How it showed.** Found by an independent check of the rounds. One of a branch's eight farms was switched off. Every round was refused, with a reason that began "passed the check".

**Cause.** Seven farms may not be summed (P5), so all eight count at their usual peaks, which were over the branch's cap.

**Fix.** The reason now says first that a branch does not fit. The refusal has no fix: with no sum, peaks that follow one another look like peaks that coincide, and P3 must refuse those. Give a branch a spare farm.

**Tests.** The two on a branch in `tests/limits/test_missing_readings.py`. The second is expected to fail.
