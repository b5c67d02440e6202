# One flipped bit in the logbook crashed the controller at every start

Date: 2027-01-05. Area: farm. Test: `tests/farm/test_records.py`.

**How it showed.** Of 3,000 random flips, 7 crashed the start, and one crashed `farm status`. Nothing was then recorded or steered.
Found by an independent review of 2ad6c1b.

**Cause.** Only SQLite's own errors were taken for damage. A number that had become text, or a schema that was no longer UTF-8, raised others.

**Fix.** Rows are checked and built inside the transaction, and any error of type or decoding there is an OSError. The farm runs on from memory. A history
that can't be read now shows as the fault `logbook`, as a failed write did.

**Test.** `test_it_runs_on_with_a_logbook_in_which_a_bit_has_flipped_and_says_so` in `tests/farm/test_records.py`.

**Cost.** None. A flip that leaves another plausible number still can't be seen: SQLite keeps no checksum.
