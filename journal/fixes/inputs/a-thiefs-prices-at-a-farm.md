# A thief's prices stayed at a farm

Date: 2027-01-05. Area: inputs. Test: `tests/protocol/test_replica_list.py`.

**How it showed.** An independent check told a farm false prices, and then confirmed. In fallback the farm still planned by them.

**Cause.** A cut-off farm plans by a fading mean of the prices that it has heard. That takes each interval's price once, and fades by a seventh a day.

**Fix.** The farm starts that mean afresh when a hold on charging begins or ends.

**Test.** The last in `tests/protocol/test_replica_list.py`.

**Cost.** After a theft the mean rests on the prices in one outlook, as after a restart.
