# `farms invite --all` lost the tokens that it had stored

Date: 2027-01-05. Area: keys. Test: `tests/deployment/test_commands_files.py`.

**How it showed.** The replicas stopped answering after the first of two feeders. The command said that nothing was
changed, and deleted its file. That feeder's earlier tokens were void, and its new ones lost.
Found by an independent review of 2ad6c1b.

**Cause.** Feeders are invited one at a time, but the file was written only at the end, and deleted after any error.

**Fix.** Each feeder's tokens are written as they are confirmed. After a failure the file is kept, and the message says
how many farms were invited and which feeders are left.

**Test.** `tests/deployment/test_commands_files.py`.

**Cost.** None.
