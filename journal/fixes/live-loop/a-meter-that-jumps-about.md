# A meter that jumps about made a sound one seem frozen

Date: 2027-01-05. Area: live-loop. Test: `tests/live_loop/test_bad_meters.py`.

**How it showed.** An independent check gave a sound meter little noise, and had the other switch between two wrong scales every few seconds, on a feeder whose load left no room
for firm charging. Intervals reached 101% of the cap, with one sound meter (SIG-3). The alarm could name the sound one alone.

**Cause.** The loop holds the draw steady, so the other's jumps left the sound meter behind, and it was called frozen. The loop then went by the low reading, and released
all of firm at once. If the faulty meter stopped too, none was left, and the signal was withdrawn. The draw then moved and cleared the sound meter, but only until the next jump.

**Fix.** Readings can't tell this from a meter that is frozen. So while a frozen meter reads the higher, each level releases at most 1% of the cap more, which a sound one soon shows.
A meter is no longer frozen once no credible other is left, [unless it reads lower](a-frozen-meter-left-alone.md). The alarm says that one of the two is wrong.

Of 400 random faults of this kind, 8 breached before and none now; the highest interval was 99.3%.

**Test.** `test_a_meter_that_jumps_about_causes_no_breach…`, in `tests/live_loop/test_bad_meters.py`.

**Cost.** With a meter that is frozen above the draw, firm charging of a fifth of the cap takes at least 100 s to return. If the sound meter then fails too, the frozen one is a
lone meter, as it would be for a new owner: it is shown and steered by, and releases nothing beyond firm.
