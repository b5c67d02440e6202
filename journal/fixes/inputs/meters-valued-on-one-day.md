# Meters were valued at a loss on a run of one day

Date: 2027-01-10. Area: inputs. Test: tests/report/test_every_cap.py

**How it showed.** On eight days of the trial's made-up files, `report --value-meters` said that one meter would add −66 EUR, and two −101 EUR.

**Cause.** A run of under two days was valued whole. It begins half full, and this one ended just after the cheap hours. With meters the batteries had bought more, and charge that is left counts as a cost. Longer runs already leave out the first day.

**Fix.** Meters are valued only on the days after the first, so a shorter run is refused. Pricing the charge that is left was the other way, but any price for it would decide the answer.

**Changed tests.** Two tests valued meters on one day. They now run for two, with the same assertions on the second day, and one of them also requires a gain.
