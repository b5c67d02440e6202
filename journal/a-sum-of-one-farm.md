# Farms with no readings count towards the eight of a sum (open)

**How it showed.** Noticed while fixing [the guess for lost readings](a-guess-in-the-hourly-sum.md), and shown by an independent check. Of eight farms, one had imported its history. The total was that farm's usual day plus noise, with a correlation of 0.76 to 0.86 (P5).

**Cause.** A farm with no readings adds a public value, so it hides nobody, but keepers count it.

**What is left to try.** The owner knows which farms withhold their whole week. If under eight others are left, it can leave those others out, or open no sum. This was not built.

**Test.** `test_no_sum_is_opened_that_holds_the_load_of_only_one_farm` in `tests/limits/test_missing_readings.py` is expected to fail.
