# A farm's first start, and the operator's commands, again

Date: 2027-01-08. Area: keys.

These follow [a farm's start](../live-loop/a-farms-start.md). The machine's load average was near 100, so CPU time is given, and not the wall clock's.

## The first start still misses 200 MB

| one run each | peak of all processes, MB | compiling processes | CPU-s |
|---|---|---|---|
| before | 247 | 13 | |
| no whole-array assignment in two more functions, which had taken 22 and 24 MB at once | **230** | 12 | 34 |
| and each process ends at 78 MB of its own, in place of 95. Not kept | 217 | 38 | 62 |

Importing numba takes 94 MB, compiling the smallest function 169, and the waiting parent 18. So the floor with numba is 187, and the largest function adds 30 to that.
Of the 230, only 117 are not files that Linux can drop. Meeting the target needs code that is compiled before it reaches the farm.
On two shared cores the first start took 139 s to connect, and the second 13.

## Commands

| CPU-s until the request; median and worst of seven, in turn | `status` | `rounds` | `why` |
|---|---|---|---|
| before | 0.39, 0.45 | 0.42, 0.49 | 0.60, 0.64 |
| with no import of asyncio, and no collection of garbage at exit | 0.34, 0.38 | 0.37, 0.41 | 0.52, 0.58 |

The import was 0.03 s of that gain. `why` loads what `rounds` does, so the difference between them is the machine's. Typer's own imports are 0.11 s of what is left.

## Invitations

Each loaded two Ed25519 keys twice. Loading each once took a token from 283, 234 and 194 µs to 207, 201 and 158, in turn. The rest is one new key, one signature, and zlib.
That is about 19 CPU-s for 100,000, which eight processes share. The whole command was not timed again, so its target of 10 s is still not shown to be met.
