# A battery's long timeout is listed, and its energy is kept free

Date: 2027-01-10. Area: drivers. Test: `tests/live_loop/test_long_timeouts.py`.

**Problem.** Victron's and Huawei's batteries run on for a minute after their last command. A grant had to be over in 30 s, so two of the four Modbus profiles could not go live.

**Options.** All batteries have a 60 s timeout, in the live loop's model of 20 farms. Load is 30% of the cap. All controllers die as it steps to 90%, at each of eight times from 10 to 90 s before a quarter-hour ends. Figures are parts of the cap.

| option | worst quarter-hour, two meters | live sum | steady draw, two meters | live sum |
|---|---|---|---|---|
| usual batteries, for comparison | 0.995 | 0.903 | 0.984 | 0.865 |
| let them go live, and change nothing | **1.025** | 0.931 | 0.984 | 0.865 |
| reserve for a dead farm's grant for 55 s more | **1.025** | 0.931 | 0.984 | 0.865 |
| and keep their energy for 55 s free, up to a step of 60% of the cap (chosen) | 0.989 | 0.929 | 0.948 | 0.828 |

We expected the second row's rule to be enough. It keeps a dead farm's room from going to another farm, which matters only with a live sum. But no reserve that starts at the death can undo charging that no cut reaches. So the room must be free beforehand. With a live sum the guard happened to cover the step, but it is there for one false farm, which may come at the same time.

**Cost.** 6% of the listed batteries' power, and at most 3.7% of the cap. Above, charging fell from 684 to 648 kW, and from 565 to 528. Nothing changes on a feeder with no such battery. Studies don't model it, so the saving that is lost was not measured.

**Not chosen.** Raising the feeder's `response_s` to 60 would slow every farm, and its margin holds a step of only about a quarter of the cap. That was worked out, and not run.

**The check** can't watch a battery stop, since any request restarts some timers. So it is silent for the shortest timeout that the device may have, and then for the listed one. It records the first that worked.

**Found on the way.** Huawei's idle is a forced charge of 0 W. With the power's register frozen, stopping it wrote that mode, which started the old power again. A stop now writes no such mode. `tests/drivers/test_faults.py` found it.

**On the real programs,** in real time on a busy machine, with three replicas. Every farm ran the Huawei profile against a Modbus stand-in.

| run | result |
|---|---|
| Two meters, 10 farms. All controllers are killed a minute before the quarter-hour ends, and load takes their 346 kW | They charged for 60 s more, and the draw was 135% of the cap. The quarter-hour's mean was 96.9%, and 94.4% before the kill |
| The same with a live sum and 24 farms, which charged 555 kW | They charged for 60 s more, and the draw was 113% of the cap. The mean was 85.5%, and 84.0% before the kill |
| Live sum, 24 farms. Eight are killed, and the owner 20 s later | The draw never passed 92%. The other 16 later charged nothing. A dead Huawei battery is reserved for at its full power, since it has its own programme |
| `farm check` with the Victron profile | It passed a 60 s device in 186 s, failed a 75 s one, and refused one that was not listed |

**Not covered.** The room is kept by the live loop. So it does not cover a site's own limit, a branch with no sum, or a feeder whose replicas are down. There a dead controller's battery answers a step in load up to a minute late (L2).
