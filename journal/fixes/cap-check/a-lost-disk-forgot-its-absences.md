# A farm that lost its disk stopped hiding its absences

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_subtraction.py`.

**How it showed.** Found by an independent check of the rounds. A farm had been absent from the live sum. It lost its disk and imported its history, and its true load for that time was then in the hourly sum (SEC-7).

**Cause.** The owner dropped an absence once its farm had been told.

**Fix.** The owner keeps a week of them, and tells them again to a farm that has restarted. Confirming after a theft deletes the record, since a thief may have written it. Having the farm hide all imported time instead would [leak as much](../../decisions/three-subtractions.md).

**Tests.** `test_a_farm_that_has_lost_its_disk_is_told_of_the_last_weeks_absences_again` in `tests/limits/test_subtraction.py`, and `tests/enrolment/test_confirmation.py`.

**Cost.** About 30 stored bytes for each absence. A feeder keeps only its last 10,000.
