# A founder could say that a backup was needed

Date: 2027-01-05. Area: store. Test: `tests/store/test_founding.py`.

**How it showed.** While a cluster was being founded, a replica could briefly log `No replica has a usable log… restore a backup`.
Who found it was not recorded.

**Cause.** The supervisor read the disk, found no log, and then looked again to tell whether the disk was new. If etcd had made its log in between, it was neither new nor had one.

**Fix.** Both rest on the one reading.

**Test.** `tests/store/test_founding.py`.

**Cost.** None.
