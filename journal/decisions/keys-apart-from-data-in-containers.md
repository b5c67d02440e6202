# Keys apart from data, with one StatefulSet for each replica

Date: 2027-01-10. Area: keys. Test: tests/deployment/test_container.py

A replica's folder mixes keys, a config, lists that the replica rewrites, and a `data` folder whose mark lets it found the cluster. Platforms mount secrets read-only, and give volumes empty.

| choice | options | why |
|---|---|---|
| parting keys from data | a new setting; **a start script that links the keys into the volume** | The product is unchanged, and `status`, `recover` and `restore --replica` take the same config. |
| the StatefulSet | one of three pods; **three of one** | A set can't name a Secret for each pod, so every node would be sent every replica's keys. One stolen node would then be a majority. The price is that an upgrade deletes pods by hand. |
| the founding mark | kept with the keys; **a second Secret, deleted after founding** | With the keys, each lost volume would come back as a copy of the first disk. That is a rollback, which replicas survive, but an empty disk is plainer. |
| replicas' names inside the cluster | through the load balancer; host ports; **fixed service addresses and `hostAliases`** | The first opens the store's ports to all, and the second breaks the `restricted` pod standard. |

Running it found one fault that no validator did: Compose passes a volume called `a` on as a Windows drive. Three replicas were ready 11 s after `up`, and a replica whose volume was deleted caught up by itself.
The image is 876 MB on a base of 217 MB, which was made by debootstrap since no image registry could be reached. No kubelet and no Grafana were run.
