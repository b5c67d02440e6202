# A change of owner ended the alarm `over_cap` for half a minute

Date: 2027-01-06. Area: live-loop. Test: `tests/coordinator/test_live_draw.py`.

**How it showed.** With the draw at 1,400 of 1,200 kW without a break, the owner was killed. The alarm was missing for 31 and 32 s, and then came back (MON-3).
Found by an independent check of the promises.

**Cause.** It was made only from a live owner's present figures, and each owner counted the time over the cap from nothing.

**Fix.** It is made from the stored record, like the other alarms, so it stays while there is no owner. The next owner adds the last one's time over the cap to its own,
until a reading is within the cap or it has had its 88 s to find out for itself. `live.overload` is new in the API's status.

**Test.** `test_a_long_overload_stays_an_alarm_through_a_change_of_owner` in `tests/coordinator/test_live_draw.py`.

**Cost.** While there is no owner, the alarm stays even if the draw has fallen.
