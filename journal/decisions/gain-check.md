# Finding meters that read low together

Date: 2027-01-08. Area: live-loop.

**The problem.** Two meters with a common fault agree, so only the farms can show it. The hourly sum of draws did, in an hour at best and eight at worst, and not at all beside uninstalled
sites. It also let replicas subtract a sum of draws from a meter. The live sum of battery power alone shows the meters' gain, and no farm's load.

**Why a regression won't do.** The loop moves batteries against the load, and batteries follow their own farms' load. In both, the sum moves and the meters don't, which looks like a gain of 0.
The moment at which both meters fall by 15% looks exactly like a fall in load. Only a change that the loop chose tells them apart.

Trials, on `tests/live_loop/feeder_model.py`. The harsh feeder has sound meters, and loads and plans that jump every two minutes, for six hours on each of four seeds.

| option | found | wrongly |
|---|---|---|
| 1. A jump within one tick that shows too little corrects the reading; the cut that follows confirms it | all but 15% low as demand jumps by 10% | alarms on 3 harsh seeds of 4 |
| 2. The same jump starts a test of whole cuts, judged tick by tick | | sound meters that came 5 s late were convicted at once, and the correction emptied batteries |
| 3. Jumps from one steady level to the next; only gains of 0.3 to 0.93 are suspicious | no fault that began on a full feeder | 1 harsh seed of 4 |
| 4. As 3, but any shortfall is suspicious, measured against the load's own drift | all | none |

Option 4 is built. Its drift is learned over five minutes, so a spiky feeder is seldom tested, and only gross errors are found there. The correction never asks for discharge.

**A wrong guess.** I kept the correction on during the hourly retest. Mended meters then left too little charging to cut, and were never cleared. A test now takes the meters at their word.
Charging is cut for half of it, which kept every such quarter-hour under the cap.

**Tests on a timer** would bound the time to find a fault that a jump in load hides. One costs about 20 s of all charging, so one in ten minutes would take 3% of it. There is one after half an hour
with no large jump, which changes of price mostly supply. On 30 measured homes in January with two meters, one study each:

| | share of the optimum |
|---|---|
| no tests | 0.853 |
| as built | 0.848 |
| suspicions need twice the charging, or rest for an hour | 0.848 |
| that, and a timer of an hour | 0.850 |
| the timer runs only at the cap | 0.848, and halved or reversed meters breached it |

The half hour stays, since it bounds how long a hidden error lasts.

Both meters begin to read low on a full feeder, on 20 seeds, with 5% of reports late:

| they read | their noise | found after: median, 90th percentile, longest | runs with a quarter-hour over the cap |
|---|---|---|---|
| 50% or 25% low | 1% | 115, 130, 130 s | 0 |
| 15% low | 0.3% | 135, 141, 160 s | 0 |
| 15% low | 1% | 130, 141, 2,050 s | 1, at 115% |
| 10% low | 0.3% | 140, 1,997, 3,850 s | 5 |
| 10% low | 1% | 1,990, 3,941, 9,490 s | 15 |

So 10% is at the edge of what a jump of a third of the cap can show, and is mostly left to the timer. No alarm was false in 600 random hours of other faults.

At first only a reading over half of the cap could start a test. In whole studies, meters that were both halved or reversed were then never tested, and the cap was breached. It is now 30%, either way.

**Not solved.** Meters that are both 4% low breach the cap in a study with a shock. The hourly comparison had corrected that, and the old margin was wider.

Two gateways that both hide a delay of 60 s make the draw swing from 20% to 135% of the cap, though the means hold. The sum could show large jumps that the meters have yet to show,
but increments under its noise would still add up. With `response_s` set to the delay there is no swing. One farm of a small feeder can fake jumps of twice its battery, and so start tests or withhold awards.
