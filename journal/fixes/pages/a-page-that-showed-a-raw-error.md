# The farmer's page showed a library's error

Date: 2027-01-09. Area: pages. Test: `tests/farm/test_staying_full.py`.

**How it showed.** With the co-op out of reach it showed an SSL context's address, and then that the co-op had not opened charging. Found by an
independent check of the farmer's page.

**Cause.** The link's error was passed on as it came, and the reason did not know of the link.

**Fix.** Both now say that the co-op can't be reached. `farm status` keeps the details.

**Test.** `tests/farm/test_staying_full.py`.

**Cost.** None known.
