# A filled gap asked for discharge

**How it showed.** While fixing [the guess for lost readings](a-guess-in-the-hourly-sum.md). A site that drew 3,000 kW on one day, and exactly nothing on six, counted at 3,000 kW in the mean. The check paged, and asked every battery to discharge.

**Cause.** A zero, a stuck run or a gap may hide load, so it was filled with the highest reading at that time of day. On the day of a new peak, a farm also added cover for its time away. The sum had only that upper figure.

**Fix.** The summed mean has such readings, and the sun beside them, as they were read. Where an hour or more has no reading, it is that of the other days. Discharge and the page go by this.
For each time of day, a farm tells on how many days its meter showed a zero, a stuck run or a short gap, and what it has withheld since midnight. The owner reserves for those by declared peaks and connections, but never above the summed days (`core/limits/unsummed.py`). A version goes by that.
The bids and the days keep the filled readings, so awards and the fallback allowance still allow for them.

| option | why not |
|---|---|
| Tell the size of the guess, as a power of two for each four hours | Built, and taken out after an independent check. It showed the hour and size of a high reading (P5). Taken off the sum, it hid an overload of 1,140 against 900 kW, and let a liar end all discharge |
| A second row in the sum | It needs another format of the wire |
| Take such readings as read, and reserve nothing | A dead meter would get a version published (P3) |

An independent check broke the first form of this twice. Steady sites' doubts used up the bound of the summed days, so a farm with an empty disk was under-reserved, and awards came to 1,055 of 900 kW. Withheld time now comes first.
And a replica that did not know the new field reserved nothing for a dead meter. Doubts are now told as withheld time too. Such a replica still counts today's time away at the declared peak, so upgrade replicas before farms.

**Tests.** `tests/limits/test_least_and_most.py`, and those on an idle site and on time away in `tests/limits/test_missing_readings.py`.

**Cost.** Replicas learn the times of day at which a farm's meter was at zero or flat, though not which, nor its figure. The live sum already told most of these as they happened. Bids less the mean show the filled amount for six quarter-hours, as the mean less the live sum did for all.
The reserve is coarser than the fill, so rounds are refused a little sooner. These are the highest means, as parts of the cap, from the traces with no noise:

| fleet | as read | filled, as before | read and reserved |
|---|---|---|---|
| 30 homes | 0.708 | 0.720 | 0.735 |
| 269 homes in winter | 0.824 | 0.836 | 0.864 |
| 29 businesses | 0.709 | 0.754 | 0.783 |

That table is from before flat readings of over half were left filled, as below.
An overruled farm that tells of a doubt is [left out of the sum](a-farm-that-counted-twice.md), as for any gap.

## Still open: a farm tells when it drew nothing

This fix caused that (P5). An independent check read one farm's idle days from the rounds API, in 77 of 80 quarter-hours. Before, only the owner saw such times, in live reports. One figure for each four hours is left to try, and would refuse more rounds.
`test_a_farm_does_not_tell_when_its_pump_was_off` is expected to fail.

## Still open: steady load can count as more than it was

A flat reading is doubted only if it is under half of the highest at its time of day, as in the live sum. Otherwise it still counts as that highest, which can ask for discharge.
Doubting all of them was built. An independent check showed steady sites counted twice, as read and by their peaks, with rounds refused at a true 750 of 900 kW. Taking them as read would let a stuck meter get a version published. A second row in the sum is left to try.
`test_steady_sites_that_once_drew_more_ask_for_no_discharge` is expected to fail.

## Still open: an idle site can have rounds refused

The site above and one whose meter has been dead for six days have the same readings. P3 requires a refusal for the second, so no rule can publish for the first.
`test_a_site_that_is_idle_on_most_days_stops_no_round` is expected to fail.
