# Farms that restart under a signal

Date: 2027-01-06. Area: live-loop. Test: `tests/live_loop/test_farms_that_return.py`.

**How it showed.** An independent check stopped 8 of 12 controllers for 25 s, as in an upgrade, on a feeder of 900 kW with 250 kW of load that no round had checked.
The draw fell, so the level rose from 0.5 to 1, and each farm took that once it was back. In three runs the draw was 107 to 123% of the cap, for up to 15 s (SIG-4).

**Cause.** The regulator took the charging that had stopped for headroom. It did not know that farms were away.

**Fix.** At each tick the live loop is told which farms are connected (`feedback/absences.py`). What the level would release to the others counts as still on its way,
like a level that slow batteries have yet to answer. Their awards are private, so that is the level times their listed batteries' kW, or the whole span if that is less.

| a farm | the level |
|---|---|
| left or came back in the last 30 s, so it may be charging or not | doesn't rise into its room, but is not cut for it. So a change of owner, which every farm must find, interrupts nothing |
| has been away for longer | is also cut, if load takes its room |
| has missed a whole round, which awarded it nothing; or has not found a new owner in 30 s | keeps no room for it |

The same case now peaks at 98.0% of the cap.

Lowering the level when a farm greets the owner was not built. A farm takes up its old charging as soon as it has the outcome, so every greeting would need a new signal to all farms,
and one farm could keep the level from rising by reconnecting. As it is, a farm costs the others no more than its battery could have charged (P7).

Keeping room for every farm that is not connected was tried. In `test_a_run_follows_its_study…` one farm stays with a paused owner and goes on charging, and the others lost a quarter of their charging for that hour.

**Tests.** `tests/live_loop/test_farms_that_return.py`, up to 141% of the cap without the fix, and `test_the_level_does_not_rise_into_the_room…` in `tests/coordinator/test_between_rounds.py`.

**Cost.** While the feeder is full, the room that is kept lies unused, for up to two rounds. A farm that is cut off and still charging counts twice.
With one of 900 farms reconnecting every 5 s, the draw stays above 97% of the cap, where the aim is 98%. The loss in saving was not measured; a study has no connections, so it does not show it.
No format changed.

## Still open

Room has since been kept [through a change of owner](stopped-through-a-change-of-owner.md), and for [batteries that report a fault](batteries-that-report-a-fault.md).
The level still rises when batteries stop and the owner has not heard: devices fail for under a minute, computers die and their connections have yet to time out,
or farms stop between two owners. Nor is room kept for the end of a discharge, as when a farm on its firm limit has given back what it charged.
If many start again together, the draw is over the cap until the next signal is obeyed.

The readings are those of batteries that have filled, or of load that has gone, so a loop that uses that room must at last give it away. Two remedies were tried in
the test's model, where two thirds of the batteries stop and then start together.

| remedy | stopped for | peak, of the cap |
|---|---|---|
| none | 60 s | 124% |
| the level releases at most 1 kW more at each step, so it takes over 20 minutes to fill the feeder from 0 | 60 s, 300 s | 99%, 105% |
| at most 5 kW more | 60 s, 300 s | 105%, 131% |
| batteries that had stopped start over 1, 2 or 5 minutes | 60 s | 104%, 101%, 100.3% |

The slow start [was built later](a-slow-start.md), for most of the stops that a farm knows of.
Room for all that absent batteries could discharge would be kept at any level, so the others would have to discharge for it.
The test is `test_batteries_that_stopped_while_their_farms_seemed_connected…` in `tests/live_loop/test_farms_that_return.py`.
