# One driver of real processes

Date: 2027-01-10. Area: tests. Test: `tests/promise_check/test_rules.py`, `tests/operations_check/test_checker.py`.

The checks of promises and of operations each had their own way to found a co-op, start and spoil its replicas, run a command, call the API and replace a replica. The benchmark at scale had a third way to start replicas, and none to call the API. So only one of them bound its tokens, and each left outside copies in the user's state folder.

## What is shared

`benchmarks/driver/` has the machine, its optional network, the API's client, the recorded co-op and the month's history. The three workloads keep their fleets, faults and checkers. `farm`, `signal` and `waits` start their replicas there too.

| option | verdict |
|---|---|
| One workload, with options | No. The two checkers judge different records, and each has planted bugs that are written for its own |
| One kind of farm process | No. Promises need a process and a network for each farm, and scale needs thousands in a process |
| Founding with `init` at scale too | No. Each machine of a run writes its own folders, and 100,000 farms can't join by invitation in a benchmark's time |
| **One machine, client and co-op; each workload says what to keep of an answer** | Chosen |

The two checks lost about 300 lines, and the shared parts have about 400. So it is no shorter, but each thing is done once. Each workload kept its own time limits.

## What changed for the checks

- The check of operations binds its tokens, and runs replicas from copies of their folders, as on separate machines. Its record names a call's replica in `via`, in place of `url`. A replica that does not settle now ends the run.
- Cutting a relay's port now drops its datagrams too.

## How it was checked

- The check of promises held with six kinds of fault. With a farm's save taken out of the product, it broke P7 and RND-4, and exited with 1.
- One run of the check of operations, on 30 farms, had cases for every claim, and failed one: "shares in use do so after every disk is lost, too". Farms that were cut off kept shares from after the backup, 2.4 kW over the restored cap, until they connected again. That claim has no allowance for this, and was not changed.
