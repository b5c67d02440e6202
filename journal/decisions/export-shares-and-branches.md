# Export shares and branches

Date: 2027-01-08. Area: export. Test: `tests/sim/test_constraints.py`.

## The problem

With no signal, every farm kept to the same part of its export connection. A branch whose pumps ran on its neighbours' sun was then overloaded by
their curtailment, while the feeder exported nothing. [The first trials](branches-and-export.md#a-branch-that-needs-its-sun-with-no-signal) left that open.

## The rule

On a branch a share is a matter of safety, and elsewhere only of money. So each round deals the export cap out in three steps, evenly within each:

1. to a branch's farms that declare sun, as far as the branch's summed worst day, with no sun, is over its cap;
2. to the same farms, as far as the branch's connections are over its firm cap;
3. to all farms.

Shares now move between farms. So one falls at once, but rises only into room that no farm can still hold, and the shares that farms hold never add up
to more than the export cap, whoever misses an outcome. A branch's need is remembered through rounds with no sum, which is when it matters.

## Measured

The study in `tests/sim/test_constraints.py`: eight farms jump, unforeseen, to 516 kW on a 440 kW branch whose twelve farms are cut off. It needs 76 kW of sun.

| export cap | rule | the branch's peak, of its cap |
|---|---|---|
| 200 kW | equal shares | 110% |
| 200 kW | only farms with sun | 106% |
| 200 kW | only the branch's farms | 103% |
| 200 kW | these steps | 73% |
| 100 kW | these steps | 95% |
| 60 kW | these steps | **104%** |

The first three rows are from the earlier trials.

| not built | why |
|---|---|
| Step 1 alone, for each slot of the day | It misses load that the last week did not have, as in this test. One figure for the day is as safe, and 96 times smaller |
| Step 1 by farms' declared peaks | Peaks don't coincide, so every branch would seem needy, and the one that is would get no more than the others |
| The import cap wins outright | The export cap would then be breached whenever the pumps stop during a silence |
| Refuse the round | A refusal changes no share |

## What it costs, and what no rule can do

Where branches can use the whole export cap, farms on no branch export nothing while they have no signal, and a cut can take them to zero.
On 200 dairy farms with branches, an export cap and a shock (seed 1), they lost 25% of their sun, and the branches' farms 6%. Letting a cut go below
a branch's shares would even that out, but the branch would then rest on its live sum, which lacks absent farms. It was not tried.

The last row is a limit. If branches need more sun than the whole feeder may export, a cut-off farm reads the same whether its neighbours pump or not,
and one of the two caps is breached whatever it does. The export cap is kept, and the notice `branch_needs_solar` names such a branch once a sum shows it.
A rise that no sum has shown is covered as far as the branch's part of step 2. The notice can be needless: it does not know whether the worst demand came in daylight.

## A share that has been given away

An independent check found two ways to keep a share that the owner had dealt to others. With one farm on an old disk, shares came to 910 of 800 kW. With four
that were checked without having taken the last outcome, they came to 1,289 kW. In both states a farm now exports nothing until it hears an outcome.
It can't tell an old disk from a restart, so a branch also loses the sun of a farm that restarts with no link.
