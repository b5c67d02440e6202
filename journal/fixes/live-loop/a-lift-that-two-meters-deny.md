# A lifted sum asked for discharge, though two meters denied it

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_checking_meters.py`.

**How it showed.** Found by an independent check of branches, on the real programs. An idle large farm lifted the sum over the cap at a true 84%. Batteries discharged and an alarm was raised, while two sound meters said that they were not over it.

**Cause.** The meters' word could only raise the sum's figure. [Ranges can't change with the load](a-change-of-ranges-showed-a-large-farm.md).

**Fix.** While two meters say that they are not over the cap, the excess that floors could explain raises no alarm and starts no discharge. It still stops charging, and stays in the bounds. The meters are asked nothing new.

Their word ends no discharge, since discharge may be why they are under the cap. Two other designs were thought through, and not built. Stopping it now and then to see would overload the feeder each time. Easing it slowly would show the large farm's draw at the moment that the meters cross the cap.

**Test.** `test_a_lift_that_two_meters_deny_gets_no_discharge_and_no_alarm` and the three after it, in `tests/live_loop/test_checking_meters.py`.

**Cost.** A real overload within the lift gets discharge and its alarm up to two ticks later. Load within a meter's error of the cap may get neither.

**What stays open.** A lone meter denies nothing, since it may read low (SIG-3). After a real overload, discharge goes on until the lifted sum needs none.
