# SunSpec model 124 charged from the grid after its timeout

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_sunspec_storage.py`.

**How it showed.** When its limits lapse, the inverter runs its own programme, which may charge. Known from the project's own documents, and listed by an independent review.

**Cause.** The driver switched on charging from the grid (`ChaGriSet`), and never switched it off.

**Fix, in part.** It is on only while the battery is told to charge. So after a clean stop, or a crash while idle or discharging, the programme can store only solar.

**Still open.** After a crash in mid-charge the switch stays on: the model has no value to revert to, and nothing is left to write one. `farm check` fails
a programme that charges at that time, but can't see one that starts later.

**Test.** `tests/drivers/test_sunspec_storage.py`, where the crash in mid-charge is expected to fail.

**Cost.** One more write when charging starts or ends.
