# A restore blamed the clock before the workers had started

Date: 2027-01-06. Area: store. Test: `tests/store/test_restore.py`.

**How it showed.** An independent check of the coordinator ran `restore --replica` a few seconds after starting the replicas. It was refused: "too few replicas' workers agree with this machine's clock".

**Cause.** The clock is compared with the workers' heartbeats, for five seconds. A missing or old heartbeat counted as one that disagreed.

**Fix.** A worker counts as running if its heartbeat is recent, or changes. That restore waits up to a minute for most replicas to have one. If they don't, its refusal says so, as do the API's.

**Test.** `test_the_clock_is_not_blamed…` and `test_a_restore_waits_for_workers…` in `tests/store/test_restore.py`.

**Cost.** With most workers down for good, the refusal comes after 65 s, not 5.
