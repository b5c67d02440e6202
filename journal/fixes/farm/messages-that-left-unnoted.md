# Messages left the farm with no note on its disk

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_loop.py`.

**How it showed.** An independent check of farms and meters held a farm's logbook open for two rounds, as a backup might, and then killed the controller. The co-op had counted its draws in both, and `--sent` listed neither (FRM-6).

**Cause.** A message waits half a second for its note to be written, and then goes. The note was then only in memory.

**Fix.** Such a note is written to a file of its own in `data/sent-aside`, which the list includes, and which goes once the logbook has the note. If that fails too, the message is not sent.

**Tests.** `test_a_message_that_left_meanwhile_is_listed_once` in `tests/farm/test_loop.py`, and the one after it.

**Cost.** One more write before a message leaves a farm whose logbook is slow. A farm whose disk takes no write now sends no update. It already sent no draw and no acknowledgement.
