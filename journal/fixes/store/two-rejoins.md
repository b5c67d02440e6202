# Two rejoins ended each other for ever

Date: 2027-01-05. Area: store. Test: `tests/store/test_supervisor.py`.

**How it showed.** Two of five replicas could not finish a copy for 260 s. After that a copy took 15 s, yet neither voted 200 s later.
They had ended each other's rejoin 181 times.
Found by an independent review of 2ad6c1b.

**Cause.** A replica's 120 s of patience ran from when the other was first in its way, and began again only once it voted itself.

**Fix.** It begins again when the replica has had its own turn, and doubles each time, so a copy of any length ends.
A replica that is silent or keeps failing still gets 2 s.

**Tests.** `test_two_slow_rejoins_do_not_end_each_other_for_ever` in `tests/store/test_supervisor.py`, and one in `test_gate.py`. **Cost.** None.
