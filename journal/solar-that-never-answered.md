# Solar that never answered counted as stated

**How it showed.** Five farms had a typo in their solar's address. They passed `farm check` at noon, and once the sun went in, the feeder reached 121% of its cap. Found by an independent check of the farm.

**Cause.** A silent inverter is taken to be asleep, and an untried figure was doubted only after readings above 0, which never came.

**Fix.** The pass records that solar never answered. Such a farm charges nothing, and counts at its connection, until it has measured some sun.
Failing the check was not built, since a sound inverter is silent all night.

**Test.** `tests/farm/test_untried.py`.

**Cost.** A farm that is checked while its inverter sleeps charges nothing until dawn.

**Still open.** A wrong figure that answers 0, such as an unused input's, is doubted only after a day of readings. A sound one reads the same at night, and a farm doesn't know its daylight hours.
Doubting every 0 at once would close that, but would stop each farm that is checked after dark. It was not built.
