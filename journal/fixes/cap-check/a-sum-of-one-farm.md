# Farms with no readings counted towards the eight of a sum

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_missing_readings.py`.

**How it showed.** Noticed while fixing [the guess for lost readings](a-guess-in-the-hourly-sum.md), and shown by an independent check. Of eight farms, one had imported its history. The total was that farm's usual day plus noise, with a correlation of 0.76 to 0.86 (P5).

**Cause.** A farm with no readings adds a public value, so it hides nobody, but it was counted.

**Fix.** Before anything is unmasked, the owner leaves out farms until each value of each total holds the readings of eight farms or of none (`exposed_farms` in `core/limits/gaps.py`).
Counting the farms that have any reading would not do: an hour later all eight have some, and 92 quarter-hours still show one farm.
Opening only the safe quarter-hours would keep rounds going, but needs another step in the protocol, and was not built.
A sum that holds no reading also no longer counts as the check of a cut, which had ended the farms' shares.

**Tests.** The last two in `tests/limits/test_missing_readings.py`, and the last in `test_no_sum.py`.

**Cost.** While fewer than eight farms of a feeder have a whole day of readings, it may publish no version, and awards go by battery size. That lasts up to a day, or until histories are imported.
