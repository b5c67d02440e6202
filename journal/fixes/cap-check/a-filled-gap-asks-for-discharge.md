# A filled gap can ask for discharge (open in part)

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_missing_readings.py`.

**How it showed.** While fixing [the guess for lost readings](a-guess-in-the-hourly-sum.md). A site that drew 3,000 kW on one day, and exactly nothing on six, counted at 3,000 kW in the mean. The check paged, and asked every battery to discharge.

**Cause.** A zero, a stuck run or a gap may hide load, so it is filled with the highest reading at that time of day. The sum has only that upper figure.

**Fix, for gaps.** Where an hour or more has no reading, the mean is that of the days that were read. [Readings that a farm has lost](../live-loop/lost-days-filled-with-old-load.md) are reserved for, which asks for no discharge.

The cover for time away on the day of a new peak has left the sum too. A farm tells what it has withheld since midnight, and that is reserved for at its connection.

**Test.** `test_days_with_no_readings_do_not_count_as_the_highest_day` in `tests/limits/test_missing_readings.py`.

## Still open: zeros and stuck runs

These guesses, and those for gaps of under an hour, are still in the sum. To take them out, the owner must learn their size, and that depends on readings.

**What was built, and failed.** Each farm told in the clear how far its mean might be above its readings, as one power of two for each four hours. An independent check found three faults on the real programs, and it was taken out.
The figure changed in the round after a high reading, and so showed its hour and size (P5). It was so coarse that one farm's pump hid an overload of 1,140 against 900 kW. And a liar could end all discharge with it.

**A second design, also undone.** The mean had such readings as read. Each farm told on how many days it doubted each quarter-hour, and the owner reserved by declared peaks. That ended the false discharge, at almost no cost in saving. But an independent check read one farm's idle days from the rounds API, in 77 of 80 quarter-hours (P5).
Steady sites also counted twice, with rounds refused at a true 750 of 900 kW, and an overruled farm with one zero was left out of the sum.

These were argued, and not built:

| option | why not |
|---|---|
| A second row in the sum, of what was filled in | If one farm has such readings, that row is a sum of one farm (P5) |
| Withhold those times, as for an absence | It tells the very quarter-hours in which a site was idle (P5) |
| Take zeros and stuck runs as they were read | A dead meter would lower the checked sum (P3) |

The tests of idle and steady sites, in that file and in `tests/limits/test_least_and_most.py`, are expected to fail.
