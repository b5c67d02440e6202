# A silent solar inverter was recorded as no sun

Date: 2027-01-05. Area: drivers. Test: `tests/farm/test_records.py`.

**How it showed.** A farm that used 20 kW, 15 of it from its panels, recorded a demand of 5 kW while its solar inverter was silent. The check's design event, which
takes the sun away, then had nothing to take.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** Inverters sleep at night, so silence counted as 0 at all hours.

**Fix.** While it is silent, solar counts as the most of the last week at that time of day. The meter still gives the load exactly, and demand errs on the
high side. Recording a gap was the other way: it would also lose the load, which is known, and with it the last hour's draw and the steering.
A farm that has never recorded sun at that hour still counts 0; its status names the silent inverter.

**Test.** `test_a_silent_solar_inverter_does_not_lower_the_recorded_demand` in `tests/farm/test_records.py`.

**Cost.** On a dull day with a silent inverter, the logbook overstates demand and solar alike, which makes the check more careful.
