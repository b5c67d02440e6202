# A replaced share had no history for an hour

Date: 2027-01-10. Area: store. Test: `tests/store/test_history_faults.py`.

**How it showed.** In an independent check of the operator's tools, a lost share was replaced as the manual says. The copy was written again and `status` was clear, but `FILE.history` was empty. A restore from it lost old rounds for good. `restore` also warned of a missing file there, but not of a damaged one.

**Cause.** Only an append checked the files that it named. A whole rewrite left them to the hourly listing.

**Fix.** A rewrite counts only once every file that it names is beside it, and a folder that has gone forces one. Until then the copy is failing. `restore` reads each file's hash before it counts it.

A file that no replica has fails no copy: that would stop a lone replica's rounds for good. `history_missing` tells of it.

**Cost.** One listing of the folder for each rewrite, and one `stat` for each append. A lone replica confirms nothing while it fills a new share. A single file that is deleted by hand is still mended only within the hour.
