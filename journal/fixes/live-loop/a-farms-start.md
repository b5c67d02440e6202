# A farm's start

Date: 2027-01-08. Area: live-loop.

**Problem.** The targets were 200 MB, the first start included, and 3 s from start to connected. numba keeps all that it compiles, and every start ran the warm-up in a child before loading it all again.

One run each of `benchmarks/waits farm`, side by side on a busy machine. Memory is that of all the farm's processes, in MB.

| | first start | its peak; of which not files | later starts | running |
|---|---|---|---|---|
| 0.4.1 | 30 s | 377; 263 | 2.6 s | 181 |
| now | 45 s | **247**; 133 | 1.4 s | 184 |

**The first start misses 200 MB**, and is half as long again. The 114 MB of files are mostly LLVM's, which Linux can drop when it is short.

| option | gain by itself | kept |
|---|---|---|
| Compile in a series of processes, each ending at 95 MB; 13 were needed | with the next row, a peak of 395 → 247 MB | yes |
| No whole-array assignment or `np.where` in three functions | each had added 25 to 31 MB at once, which no series can split | yes |
| Skip the warm-up while a checksum of the sources and the cache is the one that last passed it | a process of about 1.1 CPU-s at every start | yes |
| Load from the cache without the compiler's tables | 195 → 185 MB, which is about what the farm's new features had added | yes |
| Smaller stages | Not tried. One small function already takes 169 MB, and loading the others adds 20 | no |
| Unmap LLVM's pages | It lowers the figure, and not the need | no |
| A native module in numba's place | Not built. It would leave about 80 MB, by calculation, but means rewriting some 60 functions, and a wheel for each processor | no |

## A stale cache

numba judges a cached function by its own file alone. The control step has functions of several other files compiled into it, so an upgrade that changed only the grant would have gone on running the old one.
The cache's key now holds a digest of every function and constant that is compiled in. A digest of the whole package would be simpler, but then any edit costs a developer half a minute.
