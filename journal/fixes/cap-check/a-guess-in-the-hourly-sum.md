# A farm with an empty disk put a guess in the hourly sum

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_missing_readings.py`.

**How it showed.** Found by an independent check of the rounds. Twelve farms drew 1,348 kW under a cap of 1,200, and rounds were refused. The largest came back with an empty disk, the sum fell to 1,165 kW, and versions were published.
With a large battery and a small load the guess was too high, and every farm had to discharge. The whole-node simulator's seed 72029 showed that too.

**Cause.** At a time of day with no reading, a farm added its share or its battery's power. The owner allowed for that only if the farm had never declared its peaks.

**Fix.** The farm adds no load there, and names those times in its `MaskedShare`. The check counts it there as it counts an absent farm. With no reading at all in the sum, nothing is published.

| option | why not |
|---|---|
| Give no draw until a whole day is metered | A feeder of eight would have no sum for a day, and 23 measured hours would go unused |
| Say it in the update | A farm whose update is late is still summed |
| One flag for the whole day | Metered hours would count twice, beside the stored peaks, and refuse sound rounds |

**Tests.** `tests/limits/test_missing_readings.py`. The whole-node checker now fails if a sum of all farms is over a cap.

**Cost.** The sum's format rises, so farms and replicas of different releases make no sum together. With no meters, a new farm with no history takes its connection out of the awards for a day.

For a gap or a zero where other days have a reading, see [a filled gap](a-filled-gap-asks-for-discharge.md).
