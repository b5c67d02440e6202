# Compiled code for a user with no home, and testing the guide as root

Date: 2027-01-04. Area: keys. Test: `tests/deployment/test_no_cache_folder.py`.

## The problem

An independent check followed the deployment guide under real systemd. Step 6 crashed with "cannot cache function: no
locator available", and so did `status replica.toml` and `restore --replica`. The service user has no home and can't
write the install; only the units set `NUMBA_CACHE_DIR`; and numba looks for a cache folder when a function is *defined*.
The guide's test had missed it because it left out every line that needs root.

## Options

| option | verdict |
|---|---|
| give the user a home, in the guide | works, and leaves the crash for every other read-only install |
| our own decorator in place of `numba.njit` | the next plain `numba.njit(cache=True)` brings the crash back |
| a folder under /tmp, fixed or random | numba unpickles and runs what it finds. A fixed name can be taken first; a random one can be taken after a cleaner removes it, and `farm run` would leave one behind at each start |
| a locator of our own, by `NUMBA_CACHE_LOCATOR_CLASSES` | from reading numba: a locator must name a real folder, so it can't say "no cache" |
| **no cache, when no folder can be written** | chosen. There is nothing to plant files in |

Only the last was built. `lowmere/__init__.py` tries numba's three folders, and only if none can be written does it load
numba and let `Dispatcher.enable_caching` fail quietly. That leans on a method which numba doesn't document;
`tests/deployment/test_no_cache_folder.py` fails if it moves. The cost: a controller started by hand with no cache
compiles at each start, in its own process. The units keep their cache.

## A join that failed

Three ways left the folder unusable, though the unit names that very folder: a `[driver]` table appended to a farm.toml
that didn't exist yet, a new token after an expired one, and a crash just after farm.toml was written. Keys now wait in
`joining/`, one folder for each token. Deleting the old keys on a new token would be simpler, but a try with an older
token would then destroy keys that the cluster had already accepted.

## The test

`tests/deployment/test_guide_under_systemd.py` boots five containers (the engineer, three servers, one farm) from one
debootstrap image, on a bridge of their own, so the guide's host names and ports need no edits. Its first run took 144 s on two
cores of a busy machine, 87 s of that to make the image and boot. The installer's home is private in it, so the guide now copies
`meter.csv` to where the service user can read it.

It does not cover downloads: python3-venv, the wheels and etcd are put in the image beforehand. One farm is too few to
publish; `test_guide.py` covers that, with nine.
