# A farm that should not charge until it answers a check did charge

Date: 2027-01-05. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** With a listing of ten times its battery, a farm refused the check and stopped. After a restart with nothing corrected it charged by that
listing, with no flag. A farm whose full disk kept it from answering a check went on at 40 kW. The others reserved for both, so the cap was safe.
Found by an independent review of 2ad6c1b.

**Cause.** The refusal was only in memory, and only a check set it. A failed save set none.

**Fix.** The listing is compared with `farm.toml` at the start and whenever one is heard. A check whose answer can't be saved counts as refused.

**Test.** The two tests that end `_also_after_a_restart` and `_cannot_save_its_answer_to_a_check_charges_nothing_until_it_can` in `tests/farm/test_doubts.py`.

**Cost.** Such a listing stops charging when it is heard, up to a round sooner.
