# A meter that came back was compared by its readings from before the silence

Date: 2027-01-10. Area: live loop. Test: `tests/report/test_commands.py::test_a_metered_run_shows_its_meter_and_counts_its_cycling`.

**Found by** the test suite. Two sound meters were remembered as differing. When one fell silent again, the feeder was steered by a draw 73 kW too high, under a cap of 650 kW.

**Cause.** The median of the returning meter's last five readings held three that were an hour old.

**Fix.** Meters are compared only by readings taken since the later one came back.
