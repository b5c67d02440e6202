# A briefly slow store herded every feeder onto one worker

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_slow_store.py`.

**Found by** an independent check of the system at its limits. Thirty seconds of 0.2 s syncs changed owners 819 times, and lapsed 71% of grants, most of them after the disks were quick again.

**Cause.** A worker that said it was slow counted as dead while any other did not. So the first to be quick again was the only live one.

**Fix.** Slowness no longer enters into who is alive. It only ranks the takers of a feeder that has no owner, and only while the quick are a majority. A worker that stays slow for 30 beats beside a quick majority hands its feeders over, three to a taker at a time and between rounds. That is longer than any worker takes to stop saying that it is slow. Nothing is evened out while most are slow. The cost: one slow disk keeps its feeders for 30 beats more.
