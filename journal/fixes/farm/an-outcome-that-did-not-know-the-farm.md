# A farm charged under an outcome that was checked without it

Date: 2027-01-06. Area: farm. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check of the coordinator found it twice, with real programs. A controller was stopped while its battery was enlarged, and
was started with the new figures in both the roster and `farm.toml`. It charged at once under the last outcome: five such farms took 24 kW each, where 17 kW was
reserved for all. And farms that had joined since the last round charged under its outcome as soon as the feeder had a new owner: 120% of the cap. Both break P3.

**Cause.** Allowances are per kWh, so they hold only for the batteries that the check knew. A farm learned that an outcome was not for it from a
`SiteConfig`, and the owner sent one only if the farm's figures differed from the roster's. Here they agreed.

**Fix.** A farm that has given no draw with its present figures asks for its listing, and takes no limits from a round up to the one that this names.
The owner names the present round, or the one before if it began the present one itself with the same figures for that farm.

**Test.** `test_a_battery_that_was_enlarged…` and `test_a_farm_that_joined_since…` in `tests/enrolment/test_greeting.py`.

**Cost.** `Hello` has a new last field, which older owners skip. A farm with an empty disk waits up to a round to charge if the owner has changed since the round began.
