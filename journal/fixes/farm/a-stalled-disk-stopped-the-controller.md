# A stalled disk stopped a farm's controller

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_after_a_boot.py`.

**How it showed.** Found by an independent check of the rounds. A disk held writes for a minute. The battery got no command for 45 s, so it stopped, and the farm was over its share.

**Cause.** The farm's state was written on the event loop.

**Fix.** The write runs in a thread, and counts as failed after 5 s. Later writes fail at once until it has ended. A failed save already acknowledges nothing, is shown as the problem `disk`, and is tried again.
Awaiting the thread was turned down: other messages could then change the state between the write and its confirmation.

**Test.** `test_a_stalled_disk_is_a_problem_and_does_not_stop_the_controller` in `tests/farm/test_after_a_boot.py`.

**Cost.** One stall still holds the loop for 5 s, of a command's 15. A disk that always takes longer saves no outcome. The rare writes of keys, addresses and the replica list are still made on the loop.
