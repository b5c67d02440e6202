# Batteries with no sun stood by while export was over its cap

Date: 2027-01-09. Area: export. Test: `tests/sim/test_small_export_caps.py`.

**How it showed.** A check of the claim that [nothing more can be done](farms-that-were-assumed-to-curtail.md) about farms that can't curtail found it. Eight such farms held export at up to 386 kW of 150, beside sixteen half-empty batteries.

**Cause.** Shedding could take a farm's leave no lower than its present import. A farm with sun passed that by storing it, but one with none was never asked to charge.

**Fix.** That floor is gone, so shedding asks for charging as an overload asks for discharge. The allowance, the award and the grant still bound it. That feeder now exports 116 to 137 kW. A farm owes nothing later for a leave that it could not reach.

**Test.** `test_batteries_with_no_sun_take_up_the_solar_that_their_neighbours_cannot_limit` in `tests/sim/test_small_export_caps.py`.

**Cost.** While export is measured over its cap, a farm can buy power at a price that its plan would refuse.
