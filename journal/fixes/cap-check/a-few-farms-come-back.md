# All charging stopped when a few farms came back

Date: 2027-01-06. Area: cap-check.

**How it showed.** Found by an independent check of [the fix for a late peak](a-late-peak-at-farms-that-were-away.md). 80 of 200 farms were cut off, on a feeder at 44% of its cap. In the round in which three came back, nothing charged.
In a model, a late peak of a week ago also still breached, at 104 to 110%, if other farms joined the sum as its farms left or came back.

**Cause.** That peak was taken to be all that the sum lost as a group left, less what it gained as any came back. That includes the ordinary load of those still away, and other joiners hide it.

**Fix.** The estimate is gone, since [the sum now holds the peak](a-newcomers-peak-of-a-week-ago.md). As a study, that hour charges 2,622 to 3,315 kW, and 2,324 to 3,550 with none back. The model's nights draw 99% at most.

**Tests.** The last two in `tests/limits/test_late_peaks.py`.

**Cost.** That of the other fix.
