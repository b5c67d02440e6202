# Revoking a replica's keys

Date: 2027-01-05. Area: keys.

**Problem.** An independent check copied a replica's folder, had the replica replaced, and then used the copy to take over every farm in
0.5 s. Everything trusted the co-op's authority, so any certificate that it had ever signed opened etcd, the supervisors and the farms.
The co-op now signs a numbered list of the replicas' keys. This entry is about making each door go by it.

## etcd

These were settled by reading etcd's TLS listener and by argument. The options turned down were not built.

| option | why not |
|---|---|
| revocation lists (`--client-crl-file`, `--peer-crl-file`) | They are read afresh at each handshake, so they need no restart. But they leave open connections alone, and only the listener checks them. A member gets the leader's messages on streams that it dials itself, so a thief at the old address could still feed it a log |
| `--peer-cert-allowed-cn` | A replacement has the same name |
| trusting each replica's own certificate | The list would need whole certificates, and a new list at every renewal |
| a proxy of our own before each port | All of the store's traffic through Python, and nothing for what etcd dials |
| **an intermediate authority for each replica** | Chosen. The list holds its public key (33 bytes), and the supervisor makes etcd's file of trusted authorities from those. It works both ways, and a renewal needs no list. A farm checks one more signature at each handshake |

etcd reads that file only when it starts, and a restart is also the one sure way to close its connections. Every other start goes through
[the gate](start-gate.md), which would wait for the revoked replica to answer. This one doesn't need to: the same supervisor stops etcd and starts it
on the disk that it had a moment ago. All restart at once, since with two of three left there is no turn to take.

Measured on three replicas on one busy machine, removing one, four runs: a writer saw gaps of 0.73, 0.59, 0.87 and 0.70 s. The stolen key
was last answered, on any port, 0.35, 0.42 and 0.55 s before the command returned, and once 0.39 s after.

## Passing the list on

A farm must refuse a replica that is not in its list, yet may have missed the replacement of all that are. So the list goes in an HTTP header of the
WebSocket's opening, before the farm says anything, and the farm checks the key against the higher of the two lists. Supervisors do the same
in both directions. That also covers a replacement without a quorum, which brings the list in its folder.

The store alone would not do for this, as a thief can overwrite the key before the others read it. Nor would waiting for the next
connection, as a thief can hold a farm for ever. So supervisors ask each other every second, and farms ask every address once or twice an hour.

A list that the cluster refused has still been seen by a replica. So the operator's machine never signs two lists with one number, and numbers have gaps.

## A replica that was down

With an old list it would take the thief's word that there is a quorum, and copy the thief's store. It now starts no etcd until
as many others have answered as a quorum without it needs anyway: two of three, or three of five. So in an honest cluster this costs nothing.
It also refuses everyone until it has asked each of the others once. Requiring their answers for orders too would stop `recover` from working with a bare majority.

## Removing

The keys go first and the member afterwards, so for a moment the cluster has a dead voter. Hence the rule that the others be a majority
of the old number, which also refuses going from two to one. That member is removed before any other may leave to rejoin.
A replica's position gave the address of its held seat, so the lineup now remembers every name that it has had.

**What failed.** The first version only stored the change. A test killed every replica at once after a removal: none had yet saved the
new lineup, and all waited for the replica that was gone. The API now tells each supervisor before it answers. If all die between the two steps,
the command fails, and the old replica or `lowmere recover` is needed.
