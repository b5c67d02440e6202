# A restart forgot what a lapsed signal had withheld

Date: 2027-01-05. Area: live-loop. Test: `tests/farm/test_signal.py`.

**How it showed.** An independent check restarted a farm's program after a lapse. Once it heard the same outcome again, it went from 2 kW to its firm
10 kW (SIG-4).

**Cause.** [The hold](a-lapsed-signal.md) was only in the control step's state, which is not stored.

**Fix.** The control loop writes it to `withheld.json` when the signal lapses or the program is stopped, and clears that when a signal comes.

**Test.** `test_what_a_lapsed_signal_withheld_outlasts_a_restart…`, and those after it, in `tests/farm/test_signal.py`.

**Cost.** Two small writes for each lapse, and a new file that older programs ignore. A crash under a live signal needed [a later fix](a-power-cut-under-a-signal.md).
