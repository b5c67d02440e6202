# A month's peak was forgotten, or miscounted

Date: 2027-01-10. Area: farm. Test: `tests/tariffs/test_odd_peaks.py`, `tests/farm/test_unproved_demand.py`.

**Found by** independent checks of the clients and of the pages. A farm that drew 200 kW in weak sun, and was restarted, had a peak of 21 in its statement, even after the supplier's figure was imported. One that began to charge 4 minutes into a quarter-hour had 61 kW for a true 50.

**Cause.** Any doubt dropped a quarter-hour from the bill, though a doubt about the solar figure leaves the grid's alone. And the battery's mean over the measured seconds was taken for the whole quarter-hour.

**Fix.** A part that is in doubt only for its solar is listed in a new table, `grid_sound`, and is billed. An imported row always is. The battery counts as idle in the seconds that were not measured. 0.7.0 ignores the table, and the pending file keeps its entries' shape.

**Cost.** A part that 0.7.0 marked has no cause, and stays out of the bill until the supplier's figure is imported.
