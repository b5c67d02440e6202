# Caps that were counted as held, though a farm did not hold them

Date: 2027-01-10. Area: export. Test: `tests/limits/test_tree.py`, `tests/openadr/test_tree_of_limits.py`, `tests/timed_caps/test_long_timeouts.py`.

All were found by reading, and then shown by a test.

**A farm that was cut off** before its branch's cap on export was set or lowered, or before it was put on the branch, counted as holding its part. Three farms could export 1,000 kW under a cap of 900, and 700 under one of 600. Taking every absent farm off the cap would have been plainest, but one lost link would then cost a small group most of its export. So the check's state keeps the last round's caps, and who said that they held them. A farm counts as holding its part if it is connected, or is among those and the caps are nowhere lower now.

That left two faults, which `tests/schedules/whole/test_nested.py` shows. If a cap of 60 kW was cancelled and set again within a round, a farm that was cut off in between kept the higher part, and three could export 73 kW. Remembering each revision would not outlast a takeover, so a farm now keeps to the part that its round opened with, as it did for charging. And a new owner has no farm connected when it parts the cap, so after a takeover in the round of a cut, the branch exported nothing until the next. It now parts the cap again once farms are back. If it must also open a round before then, that round's parts stay 0.

**A farm of 0.6.0** ignores a limit on its site or on export, and a site that can't curtail holds none on export. `caps add` asked first, but OpenADR opted in, and `caps list` said nothing. One function now answers for all three. The cap is stored all the same, since the other farms hold most of it.

**A battery with a timeout of 60 s** charged right up to its site's limit. Had its controller died in the last minute as load rose by 60% of the limit, the quarter-hour's mean would have been 103.6% of it. Under a branch with no sum it would have been 102.4%. It also charged at full power until a lower limit began. Both now keep [the room that a feeder keeps](../../decisions/batteries-with-long-timeouts.md), at most 3.7%, and charging goes by the limits a timeout ahead.
