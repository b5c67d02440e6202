# A limit on a farm with no keys was listed as held

Date: 2027-01-10. Area: inputs. Test: `tests/timed_caps/test_api.py`.

**Found by** an independent check of the clients. A revoked farm and a moved one drew 90 kW under a confirmed 30.

**Cause.** Only the roster's `installed` was looked at.

**Fix.** The enrolments are read too. All three kinds are listed as not held. A revoked or moved farm's limit also needs `--insist`; one for a farm that has yet to join does not, since limits are set ahead of a roll-out.
