# States that outlast the controller

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_endings.py`.

**Problem.** Some registers have no timer: the switch for charging from the grid on SunSpec 124 and Huawei, and the limit on solar in SunSpec 123. Earlier fixes undid them at a stop or after a crash, which does nothing for a computer that loses its power or its cable. Two tests were expected to fail for that, and an independent check found three more cases. Nothing here was tried on hardware.

**The rule.** A device is put only in a state that would fit every limit if nothing more were ever sent to it.

## Charging from the grid

| option | result |
|---|---|
| Switch it off after a crash, and reserve the battery's power | The design until now. A reserve makes others yield, and nothing yields where the programmes and the load alone are over a cap, or over the farm's own connection |
| Never switch it on | Safe, but no such battery could buy cheap power, even on an empty feeder |
| Bound the programme by a lasting register, such as `WChaMax` | Not built. It is the base of model 124's percentages, and would bound granted charging too |
| **Switch it on only while an unattended charge would fit** | Chosen |

The farm needs nothing new on the wire. The cap check already counts each such battery at its full power on every worst day, and issues a fallback allowance only on top of that. So an allowance above 0 in all 96 quarter-hours shows that they all fit at any time of day. The farm adds its own connection and timed limits, against its highest quarter-hour of the week.

**Cost.** Otherwise the battery stores only spare solar. On a feeder whose evening peak closes the allowance, or behind a connection that is smaller than the load plus the battery, such a farm loses all that it saved by buying cheap power. The study fleets have no such battery, so that was not measured. Its plan and bids still count on the grid.

### With no firm cap

An independent check found that this never allows the switch on a default feeder. With no firm cap, a cut to any figure may come unannounced, so the fallback allowance is 0.

| option | result |
|---|---|
| Judge an unattended charge by the caps that are known | A cut that is announced after the computer fails is then passed by a battery. That is inside the fault model |
| **Huawei: force the charge, and leave the switch off** | Chosen. The forced run has a timer, and the programme stays barred from the grid |
| Learn from a stall at run time that the firmware needs the switch | Each trial is a false fault of about a minute, and a true stall would end all buying |
| **Try it in `farm check`** | Chosen. Firmware that refuses is held to spare solar, as before |

The evidence for Huawei is users' reports, and not the maker's word: evcc's pull request 30975, of 2026, says that a forced charge needs no such switch, while its issue 17692, of 2024, was about setting it. A hybrid in good sun passes the trial on solar alone. If it then needs the switch, it shows as a battery that ignores its commands, and that message asks for a check with no sun.

**Model 124 has no safe charge from the grid here.** The model charges from the grid only while `ChaGriSet` is 1, and the computer may fail at any such moment. Its one timer, `InOutWRte_RvrtTms`, either runs or does not:

- If not, the forced charge goes on until the battery is full.
- If so, it lifts the two rate limits, and leaves `ChaGriSet` at 1. The programme is then bounded only by `WChaMax`, which is at least the power that was commanded, since the rates are percentages of it.

So every state that charges from the grid can go on doing so for hours with no controller, and a cut to just above the feeder's load is passed by it. No reserve helps, since the cut may take all the room. Pulsing the switch only lowers the odds. What is left is the operator's `firm_cap_kw`, or model 704.

## A limit on solar with no timer

| option | result |
|---|---|
| Lower it for later caps only at a stop | The design until now. A computer that failed left it too high |
| **Always hold it under the lowest cap that the farm has heard of** | Chosen. One hour at 0 kW next week costs that farm the week's solar. Its status and a notice say so |
| For a price, lower it for good | The design until now. After a stop, panels gave 10 of 50 kW for ever |
| **For a price, set only a limit that lapses** | Chosen. With no cap ahead, model 123's own timeout does that. Under a cap, such an inverter is not curtailed for a price |

## A hybrid with no timer

Its limit is on its whole output, so a fallback of 0 stopped its battery from discharging.

| option | result |
|---|---|
| Add every discharge to the limit | A computer that failed on any evening would leave the next day's solar that much over its share |
| Don't curtail such a hybrid | It would export past every cap, with an alarm |
| The same in the farm's declaration, and curtail anyway | A feeder of such farms would count each at its connection, and deal them all a share of 0 |
| **Raise the limit only for discharge that a limit on import needs** | Chosen, since the import cap wins. A second trial of the control step, with no plan, gives that discharge |

**Left.** A computer that fails during such a discharge leaves the limit raised by it. That has a test which is expected to fail. A battery with a programme and no switch that Lowmere knows of is still only reserved for.

## A stop that restarted the battery

The stand-in Victron used to put the whole grid figure in one phase's register, which overflowed while it charged. With that mended, the test of refused writes failed. One phase refused its zero, and each later stop wrote the other two again, which renewed the timer. A zero that the device has taken, and still shows, is no longer written again.
