# An owner whose tick raised kept its feeder

Date: 2027-01-10. Area: live loop. Test: `tests/schedules/whole/test_failing_owner.py`, `tests/coordinator/test_relay.py`.

**How it showed.** Found by an independent check of the code, with a planted fault. After 60 failed ticks no farm had a signal, though loading the feeder again would have cured it.

**Cause.** What an error did depended on who had called. It resigned the feeder, was logged and ignored, dropped one farm, or ended the worker.

**Fix.** Calls into an owner go through `Owner.guard`. Any error but `StoreUnavailable` stops that owner at once, and is raised among its own tasks, so the feeder is resigned and loaded again. A damaged status record is only logged, since loading again would not mend it.

**Cost.** An error over one farm's message now costs the feeder a takeover, and not only that farm its connection. So that one farm can't repeat it without end (P7), the worker turns that farm away for ten minutes. Each worker learns that for itself.
