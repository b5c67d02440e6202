# `check-proof` passed a table that one replica of three had signed

Date: 2027-01-09. Area: keys. Test: `tests/protocol/test_proof_signatures.py`.

**How it showed.** An independent check of the operator's tools grew a co-op from one replica, and signed an invented table with the first key and the first list.

**Cause.** Any list that the co-op had ever signed was taken, and a majority of one is one key.

**Fix.** `proof` countersigns with the co-op's key where that is at hand. With no countersignature, one signature passes only if the reader gives the list's number. Requiring the countersignature always would fail every earlier proof, and every operator without the co-op's folder. So two stolen keys of one old list still pass, unless the reader gives `--replica-list`; that takes two thefts.

**Test.** `tests/protocol/test_proof_signatures.py`.

**Cost.** An earlier proof from a co-op of one replica can't be told from the forgery, so it needs `--replica-list 1`.
