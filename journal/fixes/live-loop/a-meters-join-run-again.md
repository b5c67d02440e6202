# A meter's failed join could not be run again

Date: 2027-01-06. Area: live-loop. Test: `tests/meter/test_joining.py`.

**How it showed.** `lowmere meter join` failed while the replicas were down, and the guide's next line added the `[source]` table to `meter.toml`.
Run again, the join said that `feeder_id` was missing, and asked no replica (ENR-2). Found by an independent check of the clients and connectors.

**Cause.** Any `meter.toml` was taken for a finished join.

**Fix.** As for a farm: a file that holds only the installer's settings, `[source]` and `period_s`, is taken into the new config. Any other is left alone.

**Cost.** None, except that comments in that file are not kept.

**Test.** `tests/meter/test_joining.py`.
