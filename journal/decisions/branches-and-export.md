# Branches and export caps

Date: 2027-01-08. Area: export.

## The problem

Only the import at a feeder's head was held. A transformer behind it could be overloaded while the feeder was safe, and export only raised an alarm.

## Branches

| choice | other options, and why not |
|---|---|
| A branch is a `Feeder` of its own, checked and steered by the same code on its own total | A mask of members through every formula: each reserve and guard would have needed a second form |
| The owner sends each group the tighter decision | A grant for each constraint at the farm. A grant only falls as a cut rises or an increment falls, so one is enough, and a farm that has not heard of its branch is still steered by it |
| Every total has the noise of the smallest branch | The feeder's noise in each: by arithmetic, 150 kW in five totals adds 13% of a 10 MW cap to the hourly sum, and 16% of a 1.6 MW branch's |
| With branches, the live sum steers, and meters only check it | Meters for the feeder and sums for branches: their difference shows a missing farm, and eight farms are no cover for that |
| Branches clear first, and the feeder sells what they leave | Clearing each alone and taking the higher price is safe, but leaves unsold the room that a branch can't use |

Between two steps of the ladder, a branch's draw at the higher of two prices is concave, so the feeder's mix of two checked rows would understate it. The branch therefore gets the same mix of its two steps.

## Export

Leave to export is the higher of a fixed share and a lease. The shares fit the cap by themselves, so the lease needs no pause and no climb after a lapse, as a grant does.
Solar is limited by the battery's measured power, not its setpoint, so a stalled battery exports nothing.

Six things were wrong at first. Each now has a test.

| what happened | why | the fix |
|---|---|---|
| Batteries idled while their sun was curtailed | An award is a limit on the farm's draw, and was below zero. Curtailment raised the draw to it | Under an export cap that limit is at least zero. Bids already count the surplus |
| Sound meters were found to read 30%, and three false breaches were told | A probe of the meters cut charging, and farms curtailed as much, so the meters showed little | Such farms report only their charging from the grid. A low gain is a reserve, and no reading |
| On the wall clock, export stayed at 140 to 165% of the cap | The farms had declared no sun, so their reports stopped at zero | Under an export cap, every farm has its whole range |
| With no meter, 2,200 of a 3,500 kW cap was reserved | Floors hide exports, so all of them came off the cap | No floors under an export cap, which leaves 1,432 kW |
| With most farms cut off from the start, export reached 130% | A farm with no outcome took that for no cap | One that is set up to curtail exports nothing until it has an outcome |
| Curtailment took a branch to 158% of its import cap | Its pumps ran on neighbours' sun, and one export cut went to all | A branch's cut is limited by its import headroom, and it gets more leave when it has none. With no signal this is still open |

What is left of that reserve is one farm that reports its whole import while it exports. Reserving only the largest export connection, 532 kW there, covers a dead meter but not that lie, so it is what `guard = declared` does.

## Measured

One study each, on seed 0, over two weeks. *Curtailed* is over what a perfect limiter would throw away with idle batteries. The planner changed between some rows, so compare only within a pair.

| fleet | change | of the optimum | curtailed |
|---|---|---|---|
| 50 dairy farms, two meters, export cap | plans ignore the cap | 0.934 | 0.588 |
| | a later planner, and export valued less where the cap binds | 0.926 | 0.556 |
| 200, no meter, export cap | floors | 0.885 | 1.769 |
| | no floors, that planner and that value | 0.840 | **1.405** (the target is 1.1) |
| 200, two meters, export cap | | 0.909 | 0.615 |
| 200, four branches | | 0.777 | |
| 200, four branches, `guard = declared` | | 0.816 | |

None of those breached. Nor did measured homes with branches, an export cap and a shock, or the branches with hostile farms. All were run before the last two fixes above.

The run that would have shown the lower value's gain by itself was the one that convicted the meters (0.924 and 0.649), so that gain is not isolated.

## A branch that needs its sun, with no signal

This is still open. In the test, eight farms draw about 516 kW on a 440 kW branch, so its four sunny farms must export 76 kW. The feeder's export cap is 200 kW,
which gives each of 24 farms a share of 8 kW. The branch's farms are then cut off. Each way of sharing was tried by changing the listed `export_kw`, in one study each.

| option | the branch's peak, of its cap | why it fails |
|---|---|---|
| Equal shares, as built | 110% | |
| No curtailment, tried by lifting the cap | 37% | Nothing holds the export cap (SIG-7) |
| Shares only for farms that have sun | 106% | The sunny farms off the branch take three quarters |
| The whole cap to the branch's farms | 103% | Its pumping farms take two thirds, and other farms get nothing |
| The whole cap to the four | 73% | It holds only while the branch needs less than the export cap |
| The same, under a cap of 60 kW | 104% | |
| Import shares that fit the branch (36 kW, not 40) | 110% | Farms discharge to their shares only after two rounds, and batteries run out |
| Keep the last lease; not run | | If the pumps then stop, the export cap is breached for as long as the silence lasts |
| Refuse such a layout; not run | | A roster has no loads. By connections, nearly every branch would be refused |

No rule at the farm can be right in general. A cut-off farm reads the same whether its neighbours pump or are idle. If they pump, the sunny farms must export
what the branch lacks. If all are idle, they must export no more than the cap. When the first is above the second, one cap is breached, whatever they do.
Below that point, an operator can favour the farms that a branch needs, by listing a lower `export_kw` for the others.
