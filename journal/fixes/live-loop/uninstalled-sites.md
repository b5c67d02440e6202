# Sites that are not installed yet

Date: 2027-01-05. Area: live-loop.

**Problem.** A site with no controller looked like a farm that had never answered, and such farms are taken to fill the feeder. With 9 of 30 running, every round was refused, even beside a
meter that showed the feeder a quarter full. With 40% of 200 dairy farms installed, they got 0.19 of the optimum, and 0.48 with meters. Planning alone got 0.75.

**Choice.** The roster says which sites are not installed. Rounds don't wait for them, and their load is one term of the inequality: the operator's figure under a firm allowance, and what the
meters have shown under a bold one. [The guide](../../../docs/rolling-out.md) has the steps.

## Options

These were reasoned through. Only the chosen one was built.

- **Their load as the meters' "other load".** That is learned by the hour, up to 0.3 of the cap, and can't be negative. Sun on those sites would look like a meter that reads low. So the comparison of
  meters and sum is told the whole range that they can draw or export, and their load is learned apart.
- **The meters for the firm allowance too.** The firm allowance is what holds when meters fail, and with so wide a range the sum can't catch one that reads low. So meters can only raise its reserve.
- **The figure in the shape of the installed farms' load.** It would free the nights, but the first farms to get batteries need not be like the rest.
- **No design event on the figure**, since it is already a peak. A figure from last year's records is no bound on a colder day. An hour's delay and 25% more would put the dairy fleet's uninstalled sites 10% of the cap over
  theirs, just as the cheap hours begin. The price is that with no figure, and under about a quarter of the shares installed, nothing charges without a meter.
- **Lowering the figure as farms join.** A farm's share says little about its part in the summed peak, so it is left to the operator.

## Results

Six sites in ten not installed, with a figure 5% above their true peak. Share of the optimum on seed 0; no run had a breach, a refused round or an alarm.

| fleet | before | now | with meters, before | now | planning alone |
|---|---|---|---|---|---|
| 200 dairy farms, a cheap evening | 0.189 | 0.585 | 0.476 | 0.945 | 0.749 |
| the same, then 25% more demand an hour late | | 0.534 | | | 0.703 |
| 29 factories in January | | 0.549 | | | 0.783 |
| 269 homes in autumn | | 0.258 | | | 0.711 |
| 269 homes in winter | | 0.032 | | 0.840 | 0.623 |

With no meter it earns less than planning alone, most of all on homes, whose peak is reserved in every hour. Meters are the cure.
