# The hourly comparison of the meters with the farms' sum

Date: 2027-01-05. Area: live-loop.

Outside checks found five faults in it. Each row is one run of `lowmere study`, on one seed. The homes and businesses are measured; the 60 farms are synthetic.

| | before (5bbb930) | now |
|---|---|---|
| 60 farms, 7% other load, every meter 10% low from round 49 of 96 | no alarm; the true peak was 103% on the second day | an alarm from round 57 on; 98% |
| 60 farms, the largest (18% of the cap) claims its whole connection for 48 rounds | the meter blamed and unused in all 48 (the check's figure) | an alarm in all 48 that names both causes; firm limits in 4; 1.2% less saved over the 72 rounds |
| 60 farms, one hour at nine times the cap | 171 rounds refused (the check's figure) | 1 refused; 5.5% less saved over the 72 rounds |
| quiet sites: alarms about the meter in 336 rounds, on 30 homes, 20 homes and 29 businesses | 88, 1 and 22 | 0, 0 and 0 |
| 20 homes, 168 rounds: one cut off throughout; two at a time, for 7 rounds in 10 | 15 and 43 | 0 and 0 |

Another 30 homes, and the 60 farms, had no such alarm before or now.

## Causes

- The meter was held against the farms alone, so other load hid an error of its own size, and was then unlearned. It is now held against both,
  and other load is not learned while the alarm stands.
- A site that read the same value four times was taken for a dead meter, and put its usual load in the sum. It now puts in what it read.
  With no reading it puts in the week's lowest, which can only look like other load.
- Absent farms were taken to draw half of their most. They now have a range, and nothing within it counts.
- Other load was learned with no bound. A sudden excess is now reserved for in that round alone, and learned if it comes again the next day.

**A wrong guess:** that absent farms caused the alarms on the 30 homes. Farms were absent in only 6 of those 336 rounds, and quiet sites were the cause.
Absent farms do raise the same alarm, as the last row shows.

## One farm's false draw

It can't be told from an error that the meters share. On the feeders of 20 to 60 sites above, the largest connection was 20 to 47% of the cap.

- **Ignoring whatever one farm could have done** would blind the check there, to a lost phase too.
- **Correcting for all of it** would let that farm make the others discharge.
- **Kept:** correct up to 15% of the draw, and withhold the bold allowance beyond that. The meter is blamed only for more than any one farm can do.

Only the last was run.

## What else was tried

- A fixed gain of 5% an hour: meters that were 4% low from the first day were corrected too slowly, and an existing test had 10 breaches, at 100.9%.
  The gain now starts high and falls as evidence gathers. That took away a lucky early catch in a new test: with 45 of 900 farms absent, a 10% error was told
  after 1 to 8 hours on six seeds, so that case now allows a day where it allowed 3 hours.
- A faster gain while the alarm stands: a drifting meter's correction then fell back under the threshold by noise, and was 2.1% short.
- No fading: with 2% of farms absent the correction wandered within their range, to 0.9% on a sound meter.
- Believing at most 10% of the cap when an hour is first seen: a village of 15% was still under-reserved after four days. It is 30%.

An error that begins at a low draw is within the noise, and is found only as the draw rises: after eight hours in the first row.
