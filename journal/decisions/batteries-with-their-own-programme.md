# Batteries that return to their own programme are reserved for

Date: 2027-01-10. Area: drivers. Test: `tests/farm/test_own_programme.py`.

**Problem.** A SunSpec 124 inverter whose controller dies in mid-charge keeps `ChaGriSet` on. Its own programme can then charge from the grid with no grant,
while the feeder reserves only the farm's declared peak. One bad update can do that at many farms. It was a known issue, with a failing test.

**Options.**

| option | result |
|---|---|
| A timer of the model's own | There is none. `InOutWRte_RvrtTms` ends the two rate limits, and has no value to revert to. `ChaGriSet` and `WChaMax` have no timer |
| No timeout, so that the last limits stay | The last grant then never ends |
| `WChaMax` as a lasting limit | It bounds the programme at the last grant, and still never ends. It is also the base of both percentages |
| Never set `ChaGriSet` | Safe, but the battery stores only solar |
| **Count the battery at its full power** | Chosen. The farm adds that power to its worst days and its declared peak, as in shadow mode. It needs nothing new on the wire, so older replicas reserve for it too |

These were judged from the model's registers. None was tried on hardware.

**The other drivers.** Model 704, and the SMA and SolarEdge profiles, write what follows the timeout: 0 W. The Huawei profile can't go live. A profile of the user's own
says nothing of it, so it counts until it says `idles_after_timeout`. MQTT, Home Assistant and added drivers must stop the battery. If `farm check` sees one running after
its timeout, the pass records that, and it counts too.

**Cost.** Each such farm takes its battery's power from the fallback allowance's room, and from the live loop's while it is absent. Awards go by the mean, and are unchanged.
The study fleets have no such battery, so the saving lost was not measured.

**What is left.** A reserve makes others yield. If the programmes alone, with the load, are over the cap, nothing does. The check can't see a programme that is idle at the time.
