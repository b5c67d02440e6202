# A load's short pauses hid it from checking meters

**How it showed.** Found by an independent check of [the held excess](an-excess-that-was-granted-again.md), on the real programs. An unlisted load of 400 kW paused for one second in four. Batteries held the branch at 1,120 of 800 kW, with no alarm.

**Cause.** A meter answered by its lowest reading of 10 s.

**Fix.** It answers by the lower of two means, over the earlier and the later half. One mean over the whole would blame sound meters after each cut.

**Test.** `test_load_that_only_meters_see_is_not_hidden_by_its_short_pauses` in `tests/live_loop/test_checking_meters.py`.

**Cost.** The highest such mean is held, so a cycling load takes a little more room than it uses. A load that pauses in step with the ticks can still hide, as it can from the sum itself.
