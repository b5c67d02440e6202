# `caps load` stored part of a file, and said that nothing was changed

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_commands_cut_off.py`.

**Found by** an independent check of the core. With the quorum lost after the first of 40 feeders, it said "nothing was changed". With a farm removed meanwhile, it exited with 2 after storing 39.

**Cause.** It sent one request for each feeder, and passed on the last one's error, which speaks only for that request. `apply` and `farms invite --all` each had a special case for this, and the other commands had none.

**Fix.** One rule, in `operator/commands.py`. `ask` notes each change that is confirmed or in doubt, and any later error of that command becomes `Unavailable`, and says so. Every public method of the client and every command is under it by construction. A file for several feeders is also one change now, by `POST /api/v1/caps/load`.

**Cost.** Such a file needs one replica of this release. It has one audit entry, and not one for each feeder.
