# A large outcome did not fit a farm's state file

Date: 2027-01-05. Area: farm. Test: `tests/farm/test_disk.py`.

**How it showed.** A hand-made outcome that listed 7,000 farms as cut off could not be saved, so the farm acknowledged nothing and fell back. An owner lists at
most 2,048, which fit; but nothing tied that bound, or the number of later caps, to the slot's size.
Found by an independent review of 2ad6c1b.

**Cause.** A slot held 32 KiB.

**Fix.** A larger state goes to a second pair of slots, of 128 KiB, further on in the file. The newest whole slot of the four counts.

**Test.** `test_states_too_large_for_a_slot_are_saved_too_and_no_save_touches_the_one_before` in `tests/farm/test_disk.py`.

**Cost.** Older files are read as they are, and small states are written as before. An older Lowmere doesn't see a large one, and takes the disk for an old one.
