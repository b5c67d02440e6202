# An owner's fast clock ended a cap early

Date: 2027-01-09. Area: clocks. Test: `tests/coordinator/test_close_clocks.py`.

**How it showed.** Found by an independent check of the caps, on the real programs. With the owner 100 s fast, a quarter-hour reached 103.5% of a temporary cap, and the proof said `no`.

**Cause.** Rounds allow two minutes of skew, and the live loop used the same allowance.

**Fix.** Feeders go to replicas whose clocks are within 10 s of most, and `clocks_differ` names the others. If no clock has a majority, or most farms' clocks differ, as a second check showed for a lone replica, the owner keeps a lower cap for that much longer each way, and widens its bounds. Correcting the owner's time was not built: its rounds would still drop the cap by its own clock.

**Test.** `tests/coordinator/test_close_clocks.py`.

**Cost.** Such a replica takes no part of the load.
