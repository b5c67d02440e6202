# A revoked farm went on for up to two rounds before it fell back

Date: 2027-01-06. Area: keys. Test: `tests/enrolment/test_joining.py`.

**How it showed.** A farm that is revoked or removed "is dropped within a second or so, and goes into fallback" (ENR-3). It was dropped, but went by its last outcome, beyond its share, as any cut-off farm does.
A removed farm's share is free at once. Found by an independent check.

**Cause.** The owner only cut the connection, which a farm can't tell from a fault.

**Fix.** A farm that is dropped dials again at once, and the owner's `Rejected` now says that it is shut out, which it obeys as a `FallBack`. No later outcome comes to end that. So a farm that was away
at the revocation is told too, when it is back. A key that was only replaced is turned away as before, since a farm's own rotation must not cost it a round.
`verify` takes a revocation or removal as a reason for that farm's fallback.

Sending a `FallBack` as the last message of the old connection was tried first. A farm that was still answering an earlier message found the connection closed, and never read it.

**Tests.** `test_a_revoked_farm_is_dropped_and_its_keys_stay_out_after_it_joins_again` and the one after it in `tests/enrolment/test_joining.py`, and
`test_a_revoked_farms_fallback_breaks_nothing` in `tests/verify/test_operated.py`.

**Cost.** One more field at the end of `Rejected`. A farm of an older release skips it, and falls back as a cut-off one does.
