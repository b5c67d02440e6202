# `farm status` said nothing of a hold

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_signal.py`.

**How it showed.** Found by an independent check. A lapsed signal held a battery to 0 kW, and the status gave only the firm limit, under which it could have charged.

**Cause.** The hold is in the control step's state, and the status went by the limits alone.

**Fix.** While a hold binds, the status says what it leaves, and what ends it. Its JSON gained `hold`, which an older command skips.

**Test.** `test_the_status_tells_of_a_hold…` in `tests/farm/test_signal.py`.
