# An independent check of the tick and of connections

Date: 2027-01-10. Area: live-loop. Test: `tests/upgrade/test_wire_of_the_last_release.py`.

The checker wrote none of these changes. It ran real replicas and farms as separate processes, in network namespaces, on four cores of a machine that was
fully loaded. Each case ran once, unless it says otherwise.

## Found

Both showed in `benchmarks/promises --seed 11 --workers 2 --upgrade-from`, with faults of relays, workers, farms and datagrams.

- [Upgraded relays dropped their links to an owner of 0.7.0](../fixes/live-loop/a-relay-dropped-the-last-releases-owner.md). Fixed.
- [Receipts did not match the updates of 0.7.0's farms](../fixes/farm/receipts-named-no-update-of-the-last-release.md). Fixed.

That run also failed 96 reads of `changes`. The checker was wrong: 0.7.0 shows entries without their `id`. It now compares such a read without that field.
With these three changes, a second run of the same command held every promise that it exercised, and no relay dropped a link.

## What held

A lone replica served nine farms, three of them of 0.7.0. Three had stand-in inverters. The table has the seconds for which those stopped charging.

| | from a wheel, over IPv6 | from a git URL, read-only, with no cache |
|---|---|---|
| about 70,000 junk, cut, oversized, altered, reflected and replayed datagrams, none answered | 0 | 0 |
| 2,412 broken or abandoned handshakes, which left no file open | not run | 0 |
| the relay killed | 0 | 2.3 |
| the relay and the worker killed | 0 | 4.3 |
| the relay paused for 4 s | 0 | 0 |
| the replica restarted | 0 | 24 |
| a farm revoked, which stopped at once | 0 | 8.3, cause not traced |

No fault needed a deal. In the second column the replica had several addresses, one farm was behind NAT, and one had UDP blocked.
Its 641 replies all came from the address that was reached, and had distinct nonces. `init` takes no IPv6 address, so the first column used a host name, and `listen_host = "::"`.

Compiling the datagrams' loop takes 6 to 8 s of CPU, which doubles a relay's cold start. With no cache folder, each restart pays that.

With 2,700 light farms on a lone replica, relays hold datagrams and the worker batches them. For 50 s, 5% of datagrams were lost and 20% repeated, beside 126,000 junk and replayed ones,
of which none was answered. No feeder missed a sum then. The relay was then killed, and the worker paused for 4 s. None of 560 sums was wrong.

## Leads

- **Farms that share the worker's address can keep it from its relay.** That worker was then killed, and no farm had a signal in the 70 s that the run had left. The rig's farms all connect from 127.0.0.1.
  By the code, which is 0.7.0's too, the new worker's link queued behind theirs, and a relay with no worker takes 20 handshakes a second. With farms on other addresses, every feeder was taken over in 3 s.
  A proxy on a replica's own host could have the same effect.
- In that second run the farms' processes were up to 23 s behind. A quarter of grants lapsed, and 23 deals followed the takeover, for 27 feeders. None of 385 sums was wrong.
  Keepers refused ten pieces with "a report uses a pad of which this holder has no share". Neither was traced.
- Datagrams were not reordered, since the kernel has no `netem`. Late copies were replayed instead.

## Read, but not run

The container image has Debian's `python3`, which brings `libcrypto.so.3`, and a cache folder that it can write. The second column ran on that Python.
The structs of `udp_port.py` match those of 64-bit ARM, and musl's on a little-endian machine. musl's `sendmmsg` makes one system call for each datagram.

## Tests that the changes altered

Those in `tests/datagrams`, `coordinator/{attending,test_fewer_wake_ups,test_relay}.py`, `hostile/test_open_keys.py`, `secagg/test_live_takeover.py` and `schedules/whole/{udp,taps,seams}.py` are as strict or stricter.
The simulated port passes batches of one and never pauses, so no schedule reaches a relay's wait in the kernel.
