# A lone replica on its first image ignored its outside copy

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by an independent check of the operator's tools. It founded the cluster afresh, let a removed login in, and had none of five confirmed changes.

**Cause.** An empty store was taken to await the operator's restore. That was one of several exceptions, and the copy was consulted only in a cluster of one.

**Fix.** One gate, `replica/start_gate.py`, for every replica with a copy. No worker, relay or signer starts, and the API refuses, until the store holds all that the copy does.
A change may be only in the copy of the replica that confirmed it, so replicas compare in the order of their names, and each waits for all that answer.

| option | verdict |
|---|---|
| Start the API only after the gate | Among three, nobody could then be told of an outage, or replace a replica in one |
| Compare through the replica's own etcd only | One slow rejoin would hold up every other replica that restarts. Any voter is used |
| Always catch up | It would undo the operator's choice of a backup from before a theft. A restore of the operator's that the copy lacks stands, and so does a store that was founded for one |
| Among three, wait while the copy can't be read | One share that is away would keep a cluster down after a power cut. Only a lone replica waits |

A copy that saw a round open also counts, so an old disk does not run that round again.

**Test.** The seeded property in `tests/store/test_catching_up.py`, and the rollbacks of real replicas in `tests/deployment/test_outside_copy.py`.

**Cost.** With a copy, a replica's workers start only once it has reached a quorum and read the whole store. Whoever can write a copy can now have it restored in a cluster of any size.

**Left.** Three replicas that are all rolled back serve their old state if they have no copies, or can't read them.
