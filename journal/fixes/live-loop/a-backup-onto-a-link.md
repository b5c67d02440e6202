# `backup` onto a link left the real backup stale

Date: 2027-01-05. Area: live-loop. Test: `tests/deployment/test_commands_files.py`.

**How it showed.** With the file a symbolic link to another disk, `backup` said that it was done, but replaced the link
with a local file.
Found by an independent review of 2ad6c1b.

**Cause.** The new file was renamed over the path as it was given.

**Fix.** Links are followed first. Anything that is not a regular file is refused: a device or a pipe was replaced too,
or hung the command.

**Test.** `tests/deployment/test_commands_files.py`.

**Cost.** None.
