# Compiling at install, and the operator's commands

Date: 2027-01-09. Area: pages.

This follows [the last try](../fixes/keys/small-waits-again.md). The targets are 200 MB and 3 s for a farm's first start, and 0.5 s for a command. The machine was busy.

## Roofline and profile

In one process the warm-up compiles 140 functions in 24 CPU-s and 340 MB. The profile is flat: the largest takes 1.2 s, and numba's own 73 helpers 4.2 s together.
Compiling even one small function takes 187 MB with its parent. So no start that compiles can meet either target. Neither scipy nor pyarrow is loaded.
Of a running farm's memory, imports are 129 MB, and loading the compiled code through LLVM adds 56.

## Designs

One run each; the starts are from `benchmarks/waits farm`, on one core with the replicas.

| design | first start | MB | kept |
|---|---|---|---|
| compile at the first start, in stages | 69 s | 228 | if nothing was compiled at install |
| **`lowmere farm compile` at install; the first start copies that code** | **2.3 s** | **184** | yes |
| interpret the kernels (`NUMBA_DISABLE_JIT`; the warm-up alone) | 0.6 CPU-s of imports | 125 | no: the warm-up took 2.6 CPU-s, where a compiled round takes 0.02, and the control step's records don't work in plain numpy |
| a native library, loaded without LLVM | not built | | it needs a linker at each farm or a wheel for each processor, and numba's runtime to return arrays |

**The cost has moved, and is not gone.** `farm compile` took 48 and 57 s and 246 MB, of which 129 are not files. But the update playbook now pays it while the old release
still runs the battery, and a disk image can hold the result. The checksum now names the processor's features, so an image from another kind of computer is compiled again before the start.

Through real rounds (`benchmarks/farm 16`) a farm took 199 MB, and a keeper 200. The 233 MB that was measured earlier was not reproduced at that size, and 900 farms were not run again.

Two tests of a cold start now run on a copy of the package, so that they find no installed code. Their assertions are unchanged.

## Commands

`status` had come to import asyncio again, and Typer built every command before it ran one. Both are gone. The import was 9 ms by itself; the other was not timed alone.

| seconds: median and worst of seven, in turn; 30 feeders, two cores | `status` | `why` | `rounds` |
|---|---|---|---|
| before | 0.46, 0.48 | 0.38, 0.50 | 0.25, 0.31 |
| now | 0.33, 0.44 | 0.34, 0.43 | 0.25, 0.26 |

The old program met the target in this run too, so the machine's load decides much. `status` still imports numpy, for the tariffs' types.

## Invitations

Nothing was changed. On two cores that also ran the replicas, 27,300 invitations took 4.0 s: 4.2 CPU-s in the command's processes, and 1.9 s of requests in a row, which they overlap.
At 100,000 the requests alone would be 5 to 7 s, which is the floor for this design. That size was not timed again.
