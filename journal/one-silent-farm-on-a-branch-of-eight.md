# One silent farm on a branch of eight can stop its feeder's rounds (open)

**How it showed.** Found by an independent check of the rounds. One of a branch's eight farms was switched off. Every round was refused, with a reason that began "passed the check".

**Cause.** Seven farms may not be summed (P5), so all eight count at their usual peaks, which were over the branch's cap.

**Fix.** The reason now says first that a branch does not fit. The refusal stays: with no sum, peaks that follow one another look like peaks that coincide.
Going by the branch's last sum for a while is left to try, though farms would not have evaluated their newest traces (P3). Publishing with the branch closed is not enough, since P3 is about its load too. Give a branch a spare farm.

**Tests.** The two on a branch in `tests/limits/test_missing_readings.py`. The second is expected to fail.
