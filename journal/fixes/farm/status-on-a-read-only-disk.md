# `farm status` did not name a read-only disk

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_disk.py`.

**How it showed.** If the data folder was read-only when the controller started, the status said only that it was starting or had hung. farm.md says that it names the disk.
Suspected by an independent check of the clients and connectors, and reproduced by the test.

**Cause.** The controller answers on a socket in that folder, which it can't make.

**Fix.** The command looks at the disk itself when a running controller doesn't answer, and names it. It still can't show what the controller is doing, and exits with 3.

**Cost.** None.

**Test.** `test_the_status_names_a_read_only_disk_that_keeps_the_controller_from_answering` in `tests/farm/test_disk.py`.
