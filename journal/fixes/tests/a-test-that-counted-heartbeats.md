# A test that counted heartbeats

Date: 2027-01-05. Area: tests. Test: `tests/coordinator/test_worker.py`.

**How it showed.** The test of a clock's jump in `tests/coordinator/test_worker.py` failed once in three passes of its folder, and every time when each fsync took 0.2 s.
Found by an independent review of 2ad6c1b.

**Cause.** It allowed 30 heartbeats of 10 ms for a round to open, while the signer syncs a real file.

**Fix.** It waits until each round that it expects has opened, and only then for the 30 heartbeats in which no other may. What it asserts is unchanged.
It passes with fsyncs of 0.2 s. The folder's other tests wait for conditions, or run in virtual time.
