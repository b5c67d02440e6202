# A key rotation was confirmed while a lone replica's copy failed

Date: 2027-01-10. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** An independent check of the operator's tools found it in the code. After a rollback, the old keys would have worked again until the farm next connected.

**Cause.** The owner waited only for the copies that work, and there were none.

**Fix.** If there is only one copy, the farm is welcomed with new keys only once that holds them.

**Cost.** Such a farm has no connection until the copy works; the replica's rounds have stopped then too.

**After a takeover.** The first fix remembered which farms had just rotated, so the next owner welcomed them. An owner now compares the revision of any rotated farm's claim with the copy's note, and a failing copy's note keeps the last revision that it held. So farms whose rotations were copied still get in. It costs each owner one read after each change of its register, if such a farm connects.
