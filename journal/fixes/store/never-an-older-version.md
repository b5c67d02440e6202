# Two ways in which a farm could still go back a version

Date: 2027-01-05. Area: store.

## The problem

An audit of the known bugs against the promises found two that the documents had called edges of P4. Both break it as written.

1. A farm loses its disk, and the store is restored from a backup. The restored owner sends its last outcome, or refuses a round and
   so names its old version again. The farm has no memory of the later version that it acknowledged, and takes the older one.
2. The replicas' and farms' clocks are all ahead, a version is published, and the store is restored from before it. Farms gave the
   future version up, and took a lower one.

## Options

| for | option | why not, or why |
|---|---|---|
| 1 | After any boot, take only an outcome that published in the present round | Every reboot would cost up to an hour, and a run of refusals days |
| 1 | The owner withholds outcomes from farms that say they have booted | More state in the owner, lost at each failover |
| 1 | **The outcome says that its version is from before a restore, and a farm that has booted ignores it** | Chosen: one signed flag. The owner also stops sending the outcome from before the gap |
| 2 | Let version numbers run ahead of rounds, so that the cluster goes on upwards | It would keep P4 and recover too. But "a version bears its round's number" is what stops one replica's keys from forking one |
| 2 | **Keep the version, and run none until its date** | Chosen. It costs time, as the runbook already said, and no promise. A future round that was refused is still given up |

These were weighed by argument; only the chosen ones were built. With the first, a co-op in which every farm had lost its disk
would never have published again, since a farm that was behind sat out the check. It now takes part.

A wrong guess: I expected the old test of clocks that are all ahead to contradict the second fix. Its future round is a refusal, so
it stands unchanged.

Another: we took it that a version would soon follow a restore. On a feeder whose rounds are all refused, a farm that rebooted took no outcome ever again; the
test of the deployment guide found it. The flag is now the first round after the restore, and a farm whose disk holds an outcome from then on is not held back.
