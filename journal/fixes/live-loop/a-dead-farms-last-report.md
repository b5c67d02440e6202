# A dead farm's last report raised a false alarm

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_what_is_said.py`.

**How it showed.** Found by an independent check of the live loop, on the real programs. A farm at 150 kW lost its supply. A true 825 kW showed as 988 of 900, with `over_cap`.

**Cause.** An absent farm's last report stays in the sum for three minutes, so that no step shows its draw.

**Fix.** Neither discharge nor the alarm begins for an excess that such reports may explain, at their farms' declared peaks and batteries.

**Test.** `test_the_last_report_of_a_farm_that_lost_its_supply_raises_no_alarm` in `tests/live_loop/test_what_is_said.py`.

**Cost.** A real excess of that size is answered up to three minutes later. Charging is still cut at once.
