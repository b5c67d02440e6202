# The slowest battery's grant was reserved for too briefly

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_farms_sum.py`, `tests/farm/test_late_commands.py`.

**Problem.** A command can't be recalled, so a battery that is over 20 s late acts on a grant for over 30 s. The promise now says 30 s plus the battery's own delay. That needs the
owner to reserve for as long. It did so by the feeder's response time, which leaves out the slowest farm and the slowest tenth. With one farm 30 or 60 s late, its reserve ended
30 s after its link was cut, just as a prompt farm's did.

**Fix.** A missing farm's grant is reserved for by the longest response time that any farm reports.

**Cost.** One slow or lying farm prolongs every missing farm's reserve, by 55 s at most.
