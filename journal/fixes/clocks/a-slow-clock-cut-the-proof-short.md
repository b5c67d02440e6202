# One slow clock cut the end off a signed proof

Date: 2027-01-10. Area: clocks. Test: `tests/coordinator/test_proof_rows.py`.

**How it showed.** In an independent check of the history and the proof, one replica of three was an hour slow just after a month's end. All three signed a table that lacked the last hour, with a breach in it.

**Cause.** Each replica ended the table by its own clock, and the command passed each answer's end to the next replica.

**Fix.** A replica whose clock is outvoted answers 421. The command asks each replica by itself, and only if they differ asks again for the middle end. It writes no short table of a month that has ended by its own clock. Sending the command's own time was turned down: a slow laptop would then cut the table.

**Cost.** In the first minute of a month, last month's proof is refused.
