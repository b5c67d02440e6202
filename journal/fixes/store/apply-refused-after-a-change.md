# `apply` exited with 2 after it had lowered a share

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_commands_cut_off.py`.

**Found by** an independent check of the operator's tools. A colleague changed a feeder while `apply` waited for a farm there.

**Cause.** Its own special case counted only whole feeders as changes.

**Fix.** That case is replaced by [the client's rule](half-a-file-of-caps.md), which counts every confirmed request. The message also counts the feeders with lowered shares.
