# Five faults of the stricter `farm check`

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_check.py`.

**How it showed.** It left the reserve raised behind a slow MQTT echo. It failed an outside driver that tests a reading's age. It stored a pass for a
file that was edited meanwhile. A backup of 95% could never pass. And a reversed grid passed in the sun, with no battery. Found by an independent
check of the fixes at the farm, before any release.

**Cause.** It read the reserve once; gave every driver the fast clock; took the digest last; always wanted 5% of room; and doubted signs only with a
battery.

**Fix.** It waits for the reserve both ways, and the driver sends any change. Only MQTT gets the fast clock. The digest is taken first. The room
shrinks with the usable charge. That farm must give `--grid-kw`.

**Test.** `tests/farm/test_check.py`.

**Cost.** With a backup and no settable reserve, the check takes 15 s longer.
