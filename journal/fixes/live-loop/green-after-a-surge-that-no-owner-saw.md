# A green verdict after a surge that no owner saw

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_running_mean.py`.

**How it showed.** Found by an independent check of [the running mean](green-beside-a-mean-over-the-cap.md). Under a cap of 1,000 kW, load was 2,200 kW during four minutes with no owner, and then 800. Both meters gave the new owner a mean of 1,600 kW. It steered by that, but said `under` beside a mean of 726 kW. The quarter-hour ended at 1,160 kW with no alarm. With no meter, the verdict was `under` too.

**Cause.** The running mean held only readings. The meters' own mean went to the regulator alone, and time that nothing measured was left out.

**Fix.** After a gap, the running mean goes on from the meters' mean, if that covers more time. The excess that the readings lack also counts towards the breach alarm. A gap that nothing recalls withholds `under` if it would breach the quarter-hour at the most that the feeder can draw. It raises no alarm.

**Options.**

- Filling the gap in the recorded mean would also change the month's proof. A recalled mean has no bounds for a wrong clock, so the proof still says `possibly`.
- The loop's own figure for a gap assumes that a surge lasts two minutes at most. By that figure the case above was still `under`.
- Withholding `under` after any gap would follow every takeover. A gap of 20 s takes only 2% of the cap off a feeder that can draw twice its cap.
