# Raising the nominal cap under a temporary one freed shares that cut-off farms still used

Date: 2027-01-06. Area: live-loop. Test: `tests/deployment/test_sudden_caps.py`.

**How it showed.** Found by an independent check, from reading the code. Two farms have 500 kW each of 1,000, under a temporary cap of 500. One is cut off, and keeps to 250.
The operator could raise the cap to 2,000 and the other's share to 1,500, which is 375 under the temporary cap: 625 kW in all (ENR-1).

**Cause.** A share is scaled by the temporary cap over the nominal one. So a higher nominal cap lowers every scaled share, and nothing held those until farms had heard.

**Fix.** While a temporary cap is in force or to come, a rise holds each joined farm's part of the cap, as a lowered share is held: until the farm confirms, the
last temporary cap ends, or a week and an hour has passed. Connected farms confirm at once.

**Cost.** Meanwhile a cut-off farm's held share, which `farms list` shows, is higher than its own. It can't be given to others. A farm's entry in the register has one more field.

**A bug that this caused.** An independent check raised the cap by mistake, with one farm switched off, and could not lower it again for days. Such a hold now falls with the cap,
as far as the highest share that the farm may have heard, also if its listing has changed meanwhile, which a second check found: `test_such_a_rise_can_be_taken_back_while_they_have_not`.

**Test.** `test_a_higher_nominal_cap_frees_no_share_of_a_temporary_cap_until_farms_have_heard` in `tests/deployment/test_sudden_caps.py`.
