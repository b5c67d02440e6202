# A farm on an old disk filled its lost days with its old load

Date: 2027-01-09. Area: live-loop. Test: `tests/limits/test_missing_readings.py`.

**How it showed.** Found by an independent check of the rounds. A farm's load had risen five days before, and rounds were refused at 1,342 of 1,200 kW. It came back on a disk from before the rise, and every round was published (P3).

**Cause.** Only a time of day with no reading at all was reserved for, so two light days stood for seven. The farm's peaks came from the same guess, and replaced the true ones. An empty disk did the same after a day.

**Fix.** A farm tells which times lack an hour or more of readings. A gap that it did not have before means that readings were lost (`CheckState.lost_until`). For a week the gaps are then reserved for, and the farm's peaks can rise but not fall.

The first fix had the farm withhold every gap of a day or more, and held its peaks meanwhile. An independent check broke it three ways. A disk of 16 hours ago still passed. New farms with four days of history hid an overload from the discharge. And a new farm's corrected import could not lower its false peak.
The second went by the number of missing readings. Another check made up for lost days with older ones, and passed it.

**Tests.** `test_an_overload_stays_refused_when_the_farm_behind_it_keeps_only_its_light_days` and the four after it, in `tests/limits/test_missing_readings.py`.

**Cost.** For that week the lost time counts twice, in the mean and in the reserve, which can refuse rounds on a nearly full feeder, also after a power cut of an hour or more. An import of the history ends that. A farm that loses an hour in every week never lowers its peaks, and a false peak that is corrected in that week stays until the farm is overruled.

A peak of the day itself has [its own rule](../cap-check/a-peak-that-was-never-declared.md).
