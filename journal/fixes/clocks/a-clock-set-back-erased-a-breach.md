# A clock that was set back erased a proved breach

Date: 2027-01-10. Area: clocks. Test: `tests/coordinator/test_standing_records.py`.

**How it showed.** In an independent check of the history and the proof, a lone replica booted two hours slow. A signed row of 1,800 kW and `yes` became 300 kW and `possibly`, for good.

**Cause.** Any record replaced one that covered no more seconds. Within two hours, the owner's own record took the misdated readings in, and widened its bounds until `yes` was lost.

**Fix.** A record holds the seconds for which its clock was vouched for, and those rank first: see [the decision](../../decisions/which-record-stands.md). An owner whose clock has gone back, with nothing to vouch for it, adds nothing to a quarter-hour that was vouched for. Witnesses that disagree with a clock by two minutes no longer count as vouching for it.

**Cost.** A few bytes for each record. Until it is vouched for or has caught up, such an owner's running mean is that of the earlier readings.
