# Slow batteries, and loads that switch

Date: 2027-01-05. Area: live-loop.

**Problem.** In a study each site's load is steady within an interval, and batteries answer at once. Real ones don't, and a feedback
loop with a delay in it can overshoot or oscillate.

**Method.** `benchmarks/live_loop` runs the study itself, so the check, the meter's guard, the regulator and the control step are the
product's. It replaces only the `Hardware` of `sim/metered_feeder.py`:

- Every site's load switches by ±40% about every four minutes, as in `benchmarks/live_meter`. The feeder's meter sees that, on top of
  its usual noise, bias, delay and step. 8% of farms hear no signal.
- A *slow* battery starts to move 20 s after a command, and takes 10 s more for any change. With the 5 s until the farm's next sample,
  that makes `response_s` 35. Nothing but its commands stops it from discharging into the grid.
- A shock comes on the second evening, and stays. Either every routine runs an hour late with demand up a quarter, or one site with
  no battery adds 15% of the cap. The bill is worked out every 5 s.

## Results

At d052c87: 60 farms, three evenings, seeds 0 and 1. Breaches; the highest quarter-hour in which batteries added to the draw, of the
cap; and the saving, against the first column's.

| | prompt, set to 5 | **slow, set to 35** | slow, left at 5 | prompt, set to 35 | slow, signal held at 1 |
|---|---|---|---|---|---|
| spiky | 0, 97.9% | 0, 95.9%, 0.927 | 0, 93.2%, 0.921 | 0, 95.4%, 0.996 | **10**, 106% |
| late and cold | 0, 98.1% | 0, 96.0%, 0.946 | 0, 92.7%, 0.908 | 0, 95.6%, 1.029 | **26**, 128% |
| jump | 0, 98.0% | 0, 95.9%, 0.972 | 0, 95.8%, 0.934 | 0, 95.7%, 1.009 | **18**, 116% |
| window | 0, 96.5% | 0, 95.1%, 0.923 | 0, 96.2%, 0.923 | 0, 95.3%, 0.999 | 0, 96.2% |
| late and cold | 0, 98.2% | 0, 95.7%, 0.922 | 0, 97.7%, 0.917 | 0, 95.7%, 0.997 | **4**, 102% |
| jump | 0, 98.4% | 0, 95.6%, 0.921 | 0, 96.6%, 0.899 | 0, 95.5%, 0.997 | **8**, 111% |

The last column shows that the benchmark sees a breach, and that five of the six cases need the loop. At earlier commits, with slow
batteries set to 35, there was no breach either in 58 runs of 24 farms whose loads switch by ±70% (highest 98.7%, after a jump),
nor in 4 shocked runs of 300 farms (95.9%). So I changed neither the regulator nor the control step.

- **A setting that is too high** cost at most 0.4%. Twice it gained, in runs where the signal was also withdrawn less.
- **One that is too low** did not breach here, and cost up to 4% more. I expected breaches. Even batteries two minutes late had none in 12
  runs (highest 98.6%). My guess is that the regulator oscillates, and that its stronger gain above the cap pulls the mean down.
  That is luck and not a margin: on the window fleet the peak came two points nearer to the cap.
- **Slowness itself** costs 3 to 8%, and the loop is not the cause: on the window fleet the loss is the same with the signal held at 1.
  A battery that is covering a load goes on for half a minute after the load stops. That put 1.7 to 3.5 MWh into the grid, over both
  seeds, at the export price. Prompt batteries put none.

## What went wrong, and what was not tried

- The runs first ended at midnight, with the last evening's energy bought and not yet used. A loop that charged less then seemed to save
  up to 5% more. They now end as the cheap hours begin.
- On the spiky fleet a signal was in force for only 64 to 84% of the cheap hours. In the one gap that I traced, [in the demo](../../measurements/demo.md), the
  meter's guard had taken a real fall in the draw for a possible fault.
- Farms plan once an interval, knowing its mean load, where a real one plans at every sample. Sites switch independently, though all on
  the minute. No battery has a backup and no connection is tight, so this says nothing of how far a slow battery overshoots those.
