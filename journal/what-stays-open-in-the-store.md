# What stays open in the store and its replicas

Each was on the project's own record, and an independent review listed it as a bug. Each has a test that is expected to fail. The options were weighed by reading the code; none was built.

## No fix is possible

| bug | why | test |
|---|---|---|
| After a power cut, two of three wait for the third | They see the same as if one disk were old, and the third alone held a confirmed write. Only a counter outside the disk, as in a TPM, tells the two apart | `store/test_gate.py` |
| The longest log is on an etcd that keeps failing | If one of the other disks is old, only that log has the last write | the same |
| A voter loses its log while another is leaving | The mark can't be taken back, since a removal may be on its way. After it, one of two voters has no log | the same |
| Every machine boots with the same wrong time | It is the same, in every message, as a real outage of that length | `deployment/test_open_bugs.py` |
| A thief's altered etcd forks a version, among three | Two majorities share only the thief, and each honest signer sees a sound history. Asking for all three would stop rounds at any crash | `protocol/test_signer.py` |
| A cheating owner has an invented sum signed | See [what a cheating replica keeps](what-a-cheating-replica-keeps.md) | the same |

## A fix is left to try

| bug | options | test |
|---|---|---|
| A token that is sent unbound works at every replica | Refusing it breaks programs that follow the released manual. It also saves no token that was sent, since a thief can bind that | `deployment/test_open_bugs.py` |
| etcd's ports have no flood limits | A proxy of our own would carry all of Raft. The firewall does it today. At the other ports, a stranger can't be told from a farm before the handshake | the same |
| A cold start can fill the network with deals | One budget for the cluster needs workers to share their rates. The test shows only the cause; the overload was not run again | the same |
| Rounds stop in an upgrade from 0.4.1 | It needs that release's check back | the same |
| A farm can't roll back across a change of format | Keeping the earlier file beside the new one helps only if the earlier release looks for it. The playbook could put it back, but that is an old disk, and forgets a lowered share | the same |

Five others have their own entries: [death in a promotion](death-during-a-change-of-replicas.md#still-open), [a dead rejoin among four](a-dead-rejoin-among-four.md),
[two voters that differ](two-voters-that-differ.md), [two clocks that differ](two-clocks-that-differ.md) and [every disk lost while growing](a-lone-backup-in-a-grown-cluster.md).
Allowing only three or five replicas would not end the first two, since etcd adds one voter at a time, and so passes through four.
