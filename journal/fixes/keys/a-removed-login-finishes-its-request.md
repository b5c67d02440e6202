# A removed login finished a request that it had begun

Date: 2027-01-05. Area: keys. Test: `tests/hostile/test_removed_logins.py`.

**How it showed.** Someone sent the headers of `operators add` and held the body back. Their login was removed. Minutes
later they sent the body, and got a new operator's token.
Found by an independent review of 2ad6c1b.

**Cause.** The token was checked once, before the body was read, and a body had no deadline.

**Fix.** The logins' key is a condition of every operator's change, and of the transaction that begins a restore. The
token is also checked again once the body has come, and after a read has been answered. A meter's token is checked
against the store for every reading. A body must come within 30 s, or a backup's within nine minutes.

**Test.** `tests/hostile/test_removed_logins.py`, which removes the login before each of a request's transactions in
turn.

**Cost.** One or two more reads of the store for each request. A replica whose own store member is out now answers 503
to a posted reading, so the control system must try another, as the API's description always said.
