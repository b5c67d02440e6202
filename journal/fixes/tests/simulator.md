# The simulator

Date: 2027-01-04. Area: tests.

`lowmere simulate` has to run the code of a deployment, with 1,000 farms as 1,000 processes in 16 GiB, and
lose a round only to a fault that was asked for. All figures are from one 32-core machine that was busy with
other work, so times are on the slow side.

## How time moves

A director owns the feeder's clock and steps it an hour at a time, over TCP, so that farm hosts and replicas
can later be on other machines. Waits and deadlines inside a round stay in real seconds. A round is over when
every farm with a link has said that it saved the outcome, and the store has its evidence.

- Farms run their hour only once *all* have saved. Otherwise early farms' planning would take the CPU from
  late farms' saving, and show up as turnaround.
- With a majority running, a replica whose fault ends is given time to rejoin before the clock moves. Two
  faults in consecutive rounds would otherwise be a majority down, which the file didn't ask for.
- Without a majority, the clock moves *before* the replicas come back. The other way round, they would run a
  round for an hour that the farms have already left. The interrupted round is refused.
- A wait that runs out is printed under "Gave up" and kept in `run.json`.

Faults reach the real code through `farm.link.wire.Dial` and `coordinator.owner.Probe`, and otherwise through
signals and disks. A stale upload replaces the farm's real one, so that farm is checked but not counted.
In `publish`, the event key `"committed"` chooses just before or just after the commit; left out, the seed does.

## Memory

Farms are forked from a process that has never seen the fleet, and are then sent their own readings.
Private memory per farm, after two rounds:

| before the fork | MB |
|---|---|
| imports, compiled planner, `gc.freeze()` | 14.8 |
| and Python's free lists filled, so that children allocate on fresh pages | 14.8 |
| and `malloc`'s too | 14.7 |
| imports and planner, and one use each of TLS, the event loop, TOML and the signatures (kept) | 11.2 |

I guessed that scattered allocations were dirtying shared pages. It was libraries that load on first use.
1,000 farms, 3 replicas and the director went from 14.7 GiB (PSS) to 11.4 GiB; page tables add 0.4 MB a farm.
With 10% reconnecting, a farm grew to 11.8 MB by round 100 and 12.2 MB by round 336.

## Isolating a replica without root

Replicas know each other by the addresses of proxies in the director, but only if the faults file has an
`isolate`. All callers come from the loopback address, so a proxy finds its caller through `/proc`.
The first version did that for every new connection, walking the process tree each time. Beside a run of 900
farms, its cluster had not held its first election after 170 s. Now `/proc` is read only during a cut, once for
all waiting connections. A cut holds bytes back and closes nothing, as a real partition does.

## Leaving nothing behind

Each replica, and the farms together, are a process group. A paused group can't notice that the director has
been killed, so each has a one-line shell watcher outside it, which kills it when the director's pipe closes.

## What the first runs found

Killing the owner of 900 farms cost 14.4 s. The standby accepted 16 connections per turn of its event loop, but
accepting is cheap, so hundreds of handshakes could be in flight at once. Its beats timed out, it concluded that it
had no quorum, and it sent the farms on to the third replica. It now lets in 8 at a time, and waits up to 20 ms
for them. The same fault then cost 5.7 s in one run and 3.7 s in another, and a pause 6.8 s. The machine's other
load differed between these runs. The takeover comes after about 2 s; most of the rest is probably 900 handshakes
on one core, which farms could avoid by holding a connection to the standby beforehand.

## Timings

Beat 0.25 s, patience 1 s, grace 2 s and an upload window of 1 s, up to 30 farms a core. Beyond that the window
and the grace grow in proportion, and the patience with the square root. Farms run at niceness 10.

`benchmarks/round 1000`, with 5% late and 5% reconnecting, 24 rounds: turnaround p50 0.59 s and p99 0.97 s, 95.3%
counted, 100% checked, 1.9 s a simulated hour, 1.28 ms of coordinator CPU a farm and round (0.6 in etcd, with
its idle heartbeats), 12.6 ms of CPU in each farm. `make demo` took 62 s on 2 cores, compiling included.
