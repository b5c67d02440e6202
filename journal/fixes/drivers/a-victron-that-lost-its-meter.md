# A Victron that lost its meter

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_modbus.py`.

**Problem.** An independent check of public bug reports took a stand-in GX device's grid meter away. The farm drew 95 kW on a connection of 69, with no fault.

**Cause.** The GX then gives its units' own input as the grid's figure. That follows the battery exactly, so it passes every cross-check.

**Fix.** A profile may name a `grid_status` register. Victron's is in the meter's own service, which goes with the meter; Huawei's is its meter's status. The Victron meter's unit differs between sites, so the driver looks for it. A new key in `[driver]` would have needed a visit to each farm, and 0.7.0 would refuse it. The pass leaves the included profiles' new keys out of its fingerprint, so it outlasts an upgrade and a rollback.

**Cost.** One more request in each read, and 24 more while no meter is found. A farm's own copy of either profile needs the line added. No hardware was tried.
