# A greeting that was cut short left a farm without the cap

Date: 2027-01-09. Area: inputs. Test: `tests/protocol/test_restarts.py`.

**How it showed.** As a lead from [the repeated promise check](../../measurements/the-promise-check-repeated.md): a cap was missing for a moment after a greeting. With the line cut at that moment, it stayed missing.

**Cause.** A farm that had not rebooted got the outcome before the newest caps. The round's `Open` then put back the round's older prices, until the next message.

**Fix.** Every greeting starts with the newest caps and prices, and an `Open` of the same round leaves them in force.

**Test.** The first in `tests/protocol/test_restarts.py` looks after each message of a greeting.

**Cost.** One more message, of about 3 KB, at each reconnection.
