# The outside copy as a process

Date: 2027-01-10. Area: store. Test: `tests/store/test_copy_process.py`.

**Problem.** Every outcome waits for the outside copies, and they shared a process with `status`.
