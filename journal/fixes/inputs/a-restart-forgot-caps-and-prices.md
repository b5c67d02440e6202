# A restart forgot a cap and prices that the farm had heard

Date: 2027-01-09. Area: inputs. Test: `tests/protocol/test_restarts.py`.

**How it showed.** Found by an independent check of the farm. The cap was halved while a farm was off. It came back, heard that, and restarted with no link. It then kept within 90 kW, not 45, and planned by the old prices.

**Cause.** A farm held its prices and caps in four fields, two of them only in memory. A revision was filed under the farm's own last round, so the next outcome dropped it as old, and the `Open` after that was not saved.

**Fix.** Only the saved record holds them, and the machine asks for a save whenever that differs from the disk. So a failed write is tried again with the next message.
The owner dates each revision by its own round, and only a later round's `Open` ends it.

**Tests.** `tests/protocol/test_restarts.py`. Both simulators boot a copy of the farm from its disk after each message, and compare its bounds (`tests/schedules/booted_copy.py`).

**Cost.** One more write at each farm in each round.
