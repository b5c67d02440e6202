# A guess that the meter is late excuses no export

Date: 2027-01-10. Area: farm. Test: `tests/control/test_export.py`, `tests/control/test_steering.py`.

**How it showed.** Until a farm had seen its meter keep up, it put a fall in load down to the battery's last step. After a restart under load, 26 of 200 runs exported a trickle,
and two falls in a row exported 25 kW for 12 s. Under an export cap, the same guess kept export 3 kW over a share of 29 for two minutes.

**Fix.** Discharge is at most the load that the figures show. A rise in the battery's figure no longer excuses a fall in demand when solar is limited.

**What failed.** The shown load alone. A battery's late figure then hides its own step, so it is cut and raised for ever: on farms with late figures, mean discharge fell from
8.5 kW to 5.3, and the cross-check accused sound farms. So discharge that was commanded, and that the figure has yet to show, still counts as load. It is then 8.3 kW.

**Cost.** Behind a late meter, a cut overshoots for as long as the meter is late: mean discharge fell from 9.1 kW to 8.9, under a load that switches about every 90 s.
