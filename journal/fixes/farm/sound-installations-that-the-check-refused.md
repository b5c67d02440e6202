# `farm check` refused sound installations

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_check_sound.py`.

**How it showed.** Three kinds of farm could not go live. Found by an independent check of the drivers.

| installation | cause | fix |
|---|---|---|
| It may not export, and its load is under 4% of the battery's power | The least discharge that was tried was 5% | Discharge is tried at half the load, from a load of 0.5 kW |
| Its reserve ends at 40%, under the charge | The reserve was tried only by raising it above the charge | It is set as high as it goes, and the battery must be seen to stop there |
| Its backup is about 98% | It had to be under 99% to charge, and over 99% to discharge | It may start full, since it charges only what it has discharged |

Their faulty twins showed two wrong passes at sites that may not export. A discharge in a unit 1,000 times too large gave just the load, which was what the check had asked for.
And with no load, any inverter seemed to hold its reserve. Every such site is now tried at half its load, and the reserve's step needs a load.

Passing a reserve on its register alone was not built, since some inverters ignore it under remote control.

**Test.** `tests/farm/test_check_sound.py`.

**Cost.** The discharge to a low reserve can take hours, so over an hour the check asks first. If the highest reserve is the backup itself, an inverter that ignores it
spends up to 2% of the battery before it fails. A backup that leaves no room for one step is told to take the whole battery.

**Still open.** What such an inverter spends comes out of the backup: in a test marked `still_open`, a battery of 200 kWh falls to 78 with a backup of 80.
