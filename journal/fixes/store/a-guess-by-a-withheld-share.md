# A farm that joined after a loss of changes guessed its load by a share of 0

Date: 2027-01-06. Area: store. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check of the fixes to shares rebuilt a co-op from a backup, and had four farms join with no history. Each was listed with a share of 130 kW and a battery of 10 kW.
When they drew 120 kW each, the other farms' batteries charged on: 1,056 kW under a cap of 1,000, with a clean status (P3).

**Cause.** A farm guesses its unmetered hours by its share, or by the one in `farm.toml` if it has none. In the week after a loss, a farm [is given none](a-share-from-an-old-disk.md), and a join wrote that 0 to `farm.toml` too.
The guess was also made only at a start, so a share that was raised afterwards did not count until the next.

**Fix.** Each listing names the roster's share beside the one that the farm may use. The farm saves it, and guesses its load and judges its meter by it. A listing raises the guess at once, and never lowers it while the farm runs.
It is forgotten with the listing, when a replica is revoked or the farm joins again.

Writing the roster's share to `farm.toml` instead would have missed farms that have already joined, and shares that were raised since a join.

In a rerun on real processes, charging was closed and the draw was 641 kW. With no rebuild, the check had measured 642.

**Cost.** A field at the end of `SiteConfig` and of the farm's saved state, which 0.3.0 skips. The guess is right only once both the farm and its owner are upgraded.
`farm.toml` still has 0 after such a join, so an import of history may ask for `--peak-kw`.

**Test.** `test_a_farm_guesses_by_the_rosters_share…` in `tests/enrolment/test_greeting.py`, and the one after it.
