# A study's mail, and its plans

Date: 2027-01-08. Area: live-loop.

**Problem.** [A study of 900 farms](a-faster-study.md) used about 8 of 32 cores.

**Method.** Rounds 3 to 12 of 900 farms with two meters, in 32 processes on five busy cores. Each pair ran at the same time, once. Nothing was timed on 32 cores.

| CPU-s a round | the farms | the main process |
|---|---|---|
| a6500b63 | 4.50, 5.06 | 0.35, 0.41 |
| with these changes | 4.17, 4.40 | 0.47, 0.47 |

**The main process got slower.** The second row also has branch meters and the passing on of awards, which was later taken out. In a profile, its live loop had gone from 0.17 to 0.29 s, and its rounds from 0.13 to 0.11.

| change | gain by itself |
|---|---|
| A farm can't both store surplus and discharge, and no share is free of the price, so a plan weighs two moves and not four | 32 → 24 µs a plan |
| Training plans every six hours, not four | 9 plans an update, not 13. This changes results |
| Each process gets only its own farms' mail | within that 0.02 s of the rounds |
| A plan's targets are found once for all scenarios; a process's farms share the fading of prices; training works out one envelope | not measured apart |

With both kinds of move in one function, a plan took 85 µs when just compiled, and 25 to 33 from the cache. With two functions it takes 24 to 31 either way.

**What is left.** Both profiles are flat. The planner is a tenth of the farms' time, and the compiled step of every site is under a third of the main process's. No large gain was found.
