# One fast clock made a restore hold rounds for a day

Date: 2027-01-10. Area: clocks. Test: `tests/store/test_restore_and_clocks.py`.

**How it showed.** In an independent check of the operator's tools, every disk was lost, and the copy of a replica that had been a day fast was restored. No round ran until the next day. So it was when every disk went back, and a replica that booted a day fast caught up with its copy.

**Cause.** A restore dates the lost rounds by the later of its own clock and the backup's. Nothing had checked an outside copy's time, or that of a replica that is starting.

**Fix.** A backup's time counts only within a round of its last round or change, and otherwise that does. A starting replica goes by the middle clock of those that answer it, which it reads from the `Date` of their supervisors' answers, so 0.7.0's count too.

**Cost.** If only two answer, the later clock counts, since no round's number may be used twice. A fast one then still holds rounds until `skip-rounds`.
