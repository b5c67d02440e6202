# The supervisor sets limits on etcd's own sockets

Date: 2027-01-10. Area: store. Test: `tests/store/test_sockets.py`.

**Problem.** Two faults of etcd 3.5.30, which is the newest that Debian's suites served. conda-forge's newest was 3.4.16.

- Its client port keeps any number of connections that never show a certificate.
- It does not close a link that has gone silent, so after healing it waits for TCP's next resend. Its changelog says that 3.5.37 cures this. That release could not be fetched, and is untried.

| option | why not |
|---|---|
| `init` writes a firewall rule, and the replica checks it | The replica has no right to read or set rules. Addresses may be translated, and change with each replacement |
| A proxy in the supervisor | Every witnessed read and all of Raft would pass through Python |
| A lower limit on etcd's open files | A flood then locks the replicas out |
| `tcp_retries2` | It is the whole machine's, and needs root |
| Restarting etcd when a link seems dead | A restarted member must copy the store again |
| **Copying etcd's descriptors with `pidfd_getfd`, once a second** | chosen |

Links between members get `TCP_USER_TIMEOUT` of 5 s. They get keep-alive probes too, since a follower only reads from the links that it opens. Connections that have sent nothing, or come from no replica's address, are cut to 128, fairly between addresses. A replica's address is one from which a listed key has reached the supervisor, so translation needs no setting.

**Measured** on three real replicas in network namespaces, once each, on a very busy machine. A follower's link was cut silently, and then healed.

| cut for | reads again after, before | after the change |
|---|---|---|
| 15 s | 11.6 s | 0.6 s |
| 30 s | 22.5 s | 0.4 s |
| 60 s | 18.5 s | 0.9 s |
| 120 s | 13.3 s | 0.9 s |

**Cost.** The unit allows one more system call. Where a container forbids it, the replica logs a warning and runs without the limits. The installer also tries the etcd project's 3.5.37 after Debian's, for at most 10 s if it can't be reached.

**Left.** A flood is cut back after up to a second, so its rate bounds etcd's memory meanwhile. A stranger who shares a replica's address, and sends a byte, is not limited.
