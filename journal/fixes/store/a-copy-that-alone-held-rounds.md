# A copy that alone held some rounds was overwritten

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by an independent check of the operator's tools. After a restore of an earlier backup, three rounds were in no file.

**Cause.** Only changes and each feeder's last outcome were compared.

**Fix.** `store/divergence.py` also compares digests, evidence and quarter-hours, allowing for packs and expiry. The file is copied aside and not moved, so no crash leaves its place empty. The copy is now also written after votes, and after each quarter-hour.

**Test.** `test_a_copy_is_kept_if_it_alone_holds_some_history`, in `tests/store/test_catching_up.py`.

**Cost.** About five more writes of the copy in an hour.
