# `--out` deleted another program's files

Date: 2027-01-05. Area: keys. Test: `tests/sim/test_rerun.py`.

**How it showed.** `study --out` on a folder with any `run.json` deleted its `logs/`, `history/` and `operator.toml`. Two studies with one `--out`
both exited with 0, and only one was kept.
Found by an independent review of 2ad6c1b.

**Cause.** A file of that name was all that marked a folder as a run's, and nothing was locked.

**Fix.** The manifest must have Lowmere's own keys, and so must that of a `previous/` that is not empty. A run holds a `flock` on the folder until it
ends. One existing test wrote a manifest by hand with only one of those keys, and now writes both.

**Test.** The last three in `tests/sim/test_rerun.py`.

**Cost.** A folder whose `run.json` is damaged is refused, where it used to be cleared.
