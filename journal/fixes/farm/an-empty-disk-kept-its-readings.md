# A simulated farm with an empty disk kept its readings

Date: 2027-01-06. Area: farm. Test: `tests/verify/test_records.py`.

**How it showed.** In `simulate`, a crash with `disk: empty` removed the farm's saved state, but the farm came back with all its meter readings. A real one has none.
So the fault was milder than it said. Found by an independent check.

**Cause.** A simulated farm's readings are not on its disk. The simulated site gives them to each new controller.

**Fix.** After such a crash, the site gives only later readings. The history records from when, so that `verify` works out the farm's draws and limits from the same ones.

**Test.** `test_a_farm_with_an_empty_disk_draws_without_its_earlier_readings` in `tests/verify/test_records.py`.

**Cost.** Every run with that fault is harsher, so its figures can't be compared with earlier ones. `Booted` has one more field; an older history reads as if nothing was lost.
`old` and `corrupt` still strike only the saved state, as docs/faults.md now says.
