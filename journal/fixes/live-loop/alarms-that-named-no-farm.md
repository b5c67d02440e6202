# An alarm named no farm, and farms that needed upgrading were called silent

Date: 2027-01-10. Area: live-loop. Test: `tests/coordinator/test_farms_named.py`.

Both were found by independent checks of the page and of an upgrade.

**Faults.** One farm's meter failed, then another's, and the first was mended. The alarm gave only a count, with the first farm's time. It now names up to five farms, each with how long its fault has lasted, and is dated by the oldest that still lasts. The store's leader notes those times as it notes the alarms', so they are up to 30 s late, and no stored type changes. A feeder's reports name all of its farms, so they are read only when they change.

**An upgrade.** Farms of 0.5.0 answer no check, so the owner stopped waiting for them, and `status` called them silent and paged with `no_farm_in_touch`. A connected farm that is too old now counts as in touch. Its version is listed as "too old", and a notice says how many need upgrading.

**Left.** Such a farm's own status still says that it may have been revoked. That text is in its old program.
