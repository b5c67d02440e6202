# "May be over" was said of an idle feeder

Date: 2027-01-10. Area: pages. Test: `tests/page/test_verdicts.py`.

**How it showed.** An independent check of the pages saw it for hours at 0% of the cap, and the same words on a branch at 94 and at 902 of 468 kW.

**Cause.** One wrong farm can hide more than a small cap, so the bounds are always on both sides of it. The words went by the bounds alone.

**Fix.** The page and `status` keep those words for a flow that reads over half of its cap, and tell one that reads over it apart. A lower one is "not proved to be under", and is not green. The API's verdict and bounds are as they were.
