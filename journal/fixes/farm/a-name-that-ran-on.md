# `farm status` ran a message's name into its meaning

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_loop.py`.

**How it showed.** An independent check followed the tutorial, and read "SiteConfigAckthat it has saved".

**Cause.** The column was exactly as wide as that name.

**Fix.** A space follows it.

**Test.** `test_the_longest_name_of_a_message…` in `tests/farm/test_loop.py`.
