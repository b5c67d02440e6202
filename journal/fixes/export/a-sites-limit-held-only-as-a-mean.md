# A site's limit on import was held only as a mean

Date: 2027-01-10. Area: export. Test: `tests/timed_caps/test_farm.py`.

**How it showed.** In an independent check of the caps, a farm's load went from 10 to 80 kW five minutes into a quarter-hour, under a limit of 60. It drew 80 with a full battery.

**Cause.** The bound at each sample applied only if the limit had fallen within the quarter-hour.

**Fix.** It always applies.

**Cost.** A battery now discharges for a short peak that the mean would have absorbed.
