# A forced restore undid a theft's review

Date: 2027-01-09. Area: store. Test: `tests/enrolment/test_charging_hold.py`.

**How it showed.** Found by an independent check of the operator's tools. Farms charged under the thief's cap of 2,000 kW, for a true 900, and the thief's login worked.

**Cause.** `--force` only skipped the refusal. The hold is in the replica list, which a replica can't sign.

**Fix.** Such a restore stores a mark that only `replicas confirm` deletes. No round runs while it is there, and farms are sent to their shares. The list that ends a hold has a hash of the confirming login, and the restore brings back no other.

Orders to pause were turned down: a thief with the old token could lift them, and a round would still set a fallback allowance by the thief's cap.

**Test.** The end of the test in `tests/enrolment/test_charging_hold.py`.

**Cost.** The list has one more field at its end, which earlier releases pass over.

**Left.** If the theft was confirmed by an earlier release, or the backup lacks that login, all its logins work until the new confirmation, as they do in any hold.
