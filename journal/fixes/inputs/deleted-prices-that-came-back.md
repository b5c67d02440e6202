# Catching up brought deleted prices back

Date: 2027-01-09. Area: inputs. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by an independent check of the operator's tools. After `tariff unload`, `tariff unset` and an old disk, both were back.

**Cause.** A restore deleted only caps, and took the store's prices for the later ones even if the store was the older.

**Fix.** A store that has only lost changes becomes exactly the backup. Rounds, votes, history and the replica list are never deleted. Deletions go before the audit entries, which are what show that it has caught up.

**Test.** The property in `tests/store/test_catching_up.py`. Five of its 24 cases fail without the deletions.

**Cost.** None was found.
