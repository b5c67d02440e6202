# Farms ignored a cap that a restore had put back

Date: 2027-01-05. Area: store. Test: `tests/deployment/test_sudden_caps.py`.

**How it showed.** A cap of 400 kW was backed up, cancelled and restored. `caps list` showed it in force, and nine farms
went on drawing 729 kW.
Found by an independent review of 2ad6c1b.

**Cause.** A restore wrote the caps without the order that `caps add` gives, which keeps farms to their shares until a
round has been checked against the cap.

**Fix.** A restore gives that order to each feeder that gets a cap back. It does so before it writes the cap, so that a
second run after an interruption loses nothing. If the store has lost changes, nobody knows which caps the farms' last
rounds had, so every feeder gets it.

**Test.** `tests/deployment/test_sudden_caps.py`, which kills the restore before each of its transactions.

**Cost.** Those farms save less until the first round after the restore: for up to an hour and four minutes.
