# A revoked key still counted towards a majority

Date: 2027-01-09. Area: keys. Test: `tests/protocol/test_signer.py`.

**How it showed.** It was on the project's own record, and an independent review listed it as a bug. With a retired folder and one stolen key, an outcome of any later round passed as one from an earlier list.

**Cause.** A signature has no date.

**Fix.** The list that revokes keys says by when the cluster will have stored it: ten minutes on, by the later of the operator's clock and a replica's. A round that starts after that needs a majority of the current list.

**Test.** `test_a_revoked_key_makes_no_majority_with_a_stolen_one_for_a_later_round`, in `tests/protocol/test_signer.py`.

**Cost.** One more field at the list's end.

**Left.** A replacement without a quorum has no date, since the old machines may return and publish first. After a theft, `replicas confirm` now gives it one (`tests/enrolment/test_charging_hold.py`); otherwise the next revocation does. Two keys can still sign for a round from before the revocation.
