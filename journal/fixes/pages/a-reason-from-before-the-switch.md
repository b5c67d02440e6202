# The page blamed a limit just after keep full was pressed

Date: 2027-01-09. Area: pages. Test: `tests/farm/test_staying_full.py`.

**How it showed.** It said that the farm's draw had gone over the co-op's limit, at 0 of 94 kW. Found by an independent check of the farmer's page.

**Cause.** The page explained the last turn's setpoint by the new switch.

**Fix.** Until a turn has seen the switch, it says "Starting to fill".

**Test.** `tests/farm/test_staying_full.py`.

**Cost.** None known.
