# A battery locked out its own farm's sun

Date: 2027-01-09. Area: farm. Test: `tests/control/test_export.py`.

**How it showed.** An independent check of the caps, on the real programs, ran a farm with no export share, 80 kW of load and 120 kW of sun. The panels gave under 6 kW, and the battery the rest.

**Cause.** The limit on solar fell by the battery's discharge, and the battery covered the load that the limit left.

**Fix.** Only charging counts in the limit. The panels now give 80 kW, and the battery rests. A silent battery had a like fault: it held all solar to the share, even what the farm's own load would use.

**Test.** `test_a_battery_that_covers_the_load_gives_way_to_the_sun_on_a_share_of_nothing` in `tests/control/test_export.py`, and the silent battery's in `tests/farm/test_solar_limit.py`.

**Cost.** When the sun returns at once, the farm exports for the seconds that its battery takes to back off.
