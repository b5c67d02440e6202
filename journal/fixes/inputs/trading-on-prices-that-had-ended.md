# A cut-off farm traded on prices that had ended days ago

Date: 2027-01-09. Area: inputs. Test: `tests/protocol/test_restarts.py`.

**How it showed.** Found by an independent check of the farm: three days after its last price, a battery discharged for price. A later check found one that traded today by tomorrow's prices.

**Cause.** `prices` repeated the last known day without end, in both directions. Only the owner's window of prices ended that.

**Fix.** `prices` gives none unless one is known for the present or the day before. A farm's usual prices no longer prolong them.

**Tests.** The two on trading in `tests/protocol/test_restarts.py`.

**Cost.** A farm holds up to two days of dated prices, so one that is cut off is idle after three days at most, and not after a week. A repeating tariff never runs out, and the tests of a week's fallback now use one.
