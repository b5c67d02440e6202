# A farm that joined again went by the state of its earlier join

Date: 2027-01-06. Area: keys. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check of farms and meters moved nine farms to another feeder, and copied their `data/` over, as the guide says. After the new feeder's replica restarted, they charged under an outcome
that had reserved nothing for them: 1,978 kW under a cap of 1,300 (P3). One that had also been given a new name refused every listing, and kept its old share and connection for good (ORD-6).

**Cause.** The saved state did not say whose it was. A draw that had been given on the old feeder made the farm sure that the checks knew it, and the old listing gave it its name.

**Fix.** The state holds the key of the invitation that the farm joined with, which a rotation keeps. Under another key the farm drops its listing, its last draw's figures, its bids, prices and caps, and is then like one with an empty disk.
It keeps what it has answered, its replica list, and an outcome that is still valid for its feeder.

A file of 0.3.0 has no key. It is treated likewise if it names another farm or feeder, or [the farm has joined since that release](an-earlier-releases-data-in-a-new-join.md). Otherwise only the last draw's figures are dropped, since the farm may have been removed and added again.

**Cost.** A field at the end of the saved state, which 0.3.0 skips. After a move to a new computer, and once at the upgrade, a farm doesn't charge until the next round's outcome if its owner has begun no round with it.
After any new join with old data it has no share until an owner admits it, which on a new feeder is in the next round. Its battery carries its load meanwhile.

**Test.** `test_nor_does_one_that_has_joined_again…` in `tests/enrolment/test_greeting.py`, and the four after it. In a rerun on real processes the draw was 1,155 kW, and the renamed farm took its listing.
