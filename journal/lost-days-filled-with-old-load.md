# A farm on an old disk filled its lost days with its old load

**How it showed.** Found by an independent check of the rounds. A farm's load had risen five days before, and rounds were refused at 1,342 of 1,200 kW. It came back on a disk from before the rise, and every round was published (P3).

**Cause.** Only a time of day with no reading at all was withheld, so two light days stood for seven. The farm's peaks came from the same guess, and replaced the true ones. An empty disk did the same after a day.

**Fix.** A gap of a day or more is withheld, and so is reserved for by the declared peaks (`lost_days` in `core/limits/peaks.py`). A declaration from such a week can raise the stored peaks, but not lower them.
In its first day a farm may have declared nothing, so its readings then also still stand for the whole week.
Doing this for every gap was weighed and not built. Nearly all farms have some, so no peak would ever fall.

**Tests.** `test_an_overload_stays_refused_when_the_farm_behind_it_keeps_only_its_light_days` and the next, in `tests/limits/test_missing_readings.py`.

**Cost.** For up to a week, a farm that lacks whole days takes more room, and can have rounds refused on a nearly full feeder. Those days ask for no discharge in the hourly check. An import of its history ends both.
