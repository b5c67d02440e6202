# A replica's memory for each farm

Date: 2027-01-08. Area: store.

**Problem.** At 100,000 farms, with six workers and six relays on each of five replicas, the replicas held 272 KB a farm. The target is 150. Of that, 115 KB grew with the farms in relays and about 25 in workers.
The rest is what 75 Python processes and five etcd members hold whatever they serve.

**Roofline.** An idle connection on Python's bare `ssl` takes 24 KB. A farm's stock of pads takes about 12, and its share of the hourly sum 9. That is 45 KB in a relay.

Each design ran beside the one before it, once: `benchmarks/scale here 1200 --hosts 127.0.0.1 --rounds 2 --round-s 40`.

| design | the relay's growth, KB a farm | a relay and a worker, MB (PSS) | kept |
|---|---|---|---|
| uvloop's TLS | 122, 122 | 232, 114 | |
| aiofastnet's, with its smallest buffers | 98 | | no: half the gain, from a library that reaches into OpenSSL behind Python's `ssl` |
| **OpenSSL on the socket itself** (`runtime/pki/tls_transport.py`) | **66** | 165, 115 | yes |
| that, and every process forked from one that has loaded the code | 66 | 114, 67 | no |

The event loops' TLS has a read buffer of 256 KB and two memory buffers for each connection. Each stays as large as the longest message that it has carried.
No library that we found lets OpenSSL use the socket under asyncio, so the transport is ours. I expected it to save CPU too. It saved none.
The simulator of whole nodes has no real sockets, and still uses asyncio's TLS.

Forking takes a `forkserver` context in `launcher.py`, with a preloaded module that warms up and freezes the collector. It saves about 50 MB a process, which is 33 KB a farm in that cluster.
But the fork server would be one more process whose death must be survived, and the workers would no longer be the launcher's children, by which the fault tests find and end them.

With four workers a replica and uvloop's TLS, that cluster held 245 KB a farm. By calculation it now holds 190, and would hold 165 with forking. **So the target is missed.**
