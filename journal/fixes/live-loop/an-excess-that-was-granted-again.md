# A meter's excess was granted again

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_checking_meters.py`.

**How it showed.** Found by an independent check of branches, on the real programs. Two sound meters saw 400 kW of steady load that was not listed. The branch swung between 76% and 129% of its cap, and `status` said that it was under.

**Cause.** A meter that checks the sum answers by its lowest reading of 10 s. So its excess fell just when batteries stepped up, and the last answer replaced the reserve.

**Fix.** The highest excess holds until that meter has told less for two minutes. It outlasts the meter's silence by 15 minutes, and a change of owner. Answering by the highest reading would blame sound meters at each cut.

**Test.** The first two in `tests/live_loop/test_checking_meters.py`.

**Cost.** Room comes back two minutes after such load ends.
