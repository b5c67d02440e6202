# A deep cap's first round asked for too little discharge

Date: 2027-01-06. Area: cap-check. Test: `tests/limits/test_changed_rosters.py`.

**How it showed.** An independent check of the coordinator saw it with real programs. Nine farms with charged batteries drew 218 kW under a cap of 150 kW, which the round had been
checked against. The next round's outcome kept the cap.

**Cause.** Batteries shave no load if they need their energy to cancel absent farms' charging. That energy was added up over the whole day, and included the tenth of the checked farms
that may miss this outcome. Just after a cut, those may hold a wide allowance in every slot, so a feeder with no farm absent kept its batteries for nothing.

**Fix.** That tenth is still cancelled, but no energy is kept for it: by the next round such a farm is either absent or informed.

Where farms that really are absent need the energy, batteries still only cancel. Their charging would be a breach, and load that is over the cap by itself is not.

**Test.** `test_a_deep_cap_is_kept_from_the_first_round_that_knows_of_it` in `tests/limits/test_changed_rosters.py`.

**Cost.** Batteries start to spend their energy a round sooner.
