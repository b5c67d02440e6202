# A small feeder refused its round if a relay failed just before the deadline

Date: 2027-01-10. Area: rounds. Test: `tests/protocol/test_stragglers.py`.

**How it showed.** A [sweep of a failure's moment](../../decisions/rounds-that-a-failure-catches.md) over simulated whole nodes. Ten farms lost a relay 3.2 s before their deadline. Seven were present at the seal, and the round was refused at once, though the other three were back two seconds later.

**Cause.** A farm that leaves is awaited for `grace_s`, but no wait lasts beyond `grace_s` after the feeder's last message. The last messages were the uploads, a minute earlier.

**Fix.** The wait starts again when the uploads close, as it does with each check.

**Cost.** A feeder that has too few farms refuses its round up to `grace_s` later, if some have just left.
