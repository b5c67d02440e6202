# One old or broken replica failed every command

Date: 2027-01-10. Area: store. Test: `tests/deployment/test_asking.py`, `tests/hostile/test_odd_requests.py`.

**How it showed.** In an independent check of the upgrade, the first replica in `operator.toml` came back on the earlier release. `to-share` and `pause` then failed, though two replicas were well.

**Cause.** Its API could not read the heartbeats, and answered 503 without saying that nothing was stored. The command took that for a change in doubt, and a 404 for a new route as final. Any unexpected error of an API was in doubt too.

**Fix.** A command goes on to the next replica if one can't read the store, or doesn't know the route or a field. An API that fails unexpectedly says whether it had tried to store anything. A change that is truly in doubt is still never sent again.

**Cost.** A request that no replica knows is sent to each before it is refused.
