# A restart on a full disk released a hold

Date: 2027-01-06. Area: live-loop. Test: `tests/farm/test_signal.py`.

**How it showed.** An independent check suspected it. A farm's hold could not be written, the signal lapsed at level 0, and the farm restarted. It charged its firm 10 kW (SIG-4).

**Cause.** A file that is missing or old was taken to mean that no signal had withheld anything since.

**Fix.** At its first outcome of a metered round, a farm writes the file again. If that fails it withholds everything, as one with [no record of the round](a-hold-lost-with-the-disk.md) does.

**Cost.** One write at each start. A farm that starts on a full disk charges nothing until a signal or a later round.

**What it leaves.** A disk that takes no write until the program stops, and is mended before it starts, looks like any restart. Holding back after every restart in a metered round would end that, but a farm that restarts with no signal would then lose its firm charging each time, where the tests of a restart want it kept. That was not built. It is a known issue, with a test that is expected to fail.

**Test.** `test_a_restart_on_a_disk_that_is_still_full…` in `tests/farm/test_signal.py`.
