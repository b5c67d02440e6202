# An order was starved by changes of logins

Date: 2027-01-05. Area: keys. Test: `tests/hostile/test_late_requests.py`.

**How it showed.** On three replicas, two programs added viewers as fast as they could. `to-share` failed 4 times of 4, and
1 of 1 with twelve programs: "another change came first", with the exit code for a mistake.
Found by an independent check.

**Cause.** Two fixes together. The logins' key [is a condition of every change](a-removed-login-finishes-its-request.md), and a
command is refused if [any of its conditions is newer than it](../store/a-late-request-undoes-nothing.md).

**Fix.** The caller's login is kept apart from what a change rests on. If only the logins have changed, the replica checks the
caller again and stores the same writes. A command that is overtaken 100 times goes on to the next replica, and exits with 3.
Under the same load `to-share` was made 10 times of 10, within 1.2 s; beside twelve programs that changed other things, within 0.4 s.

**Test.** `tests/hostile/test_late_requests.py`.

**Cost.** One more read after a transaction that fails.

Programs that change the *same* thing are [another matter](an-order-starved-by-other-orders.md).
