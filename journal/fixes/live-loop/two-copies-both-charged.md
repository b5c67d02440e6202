# Two copies of a farm both held grants

Date: 2027-01-10. Area: live loop. Test: `tests/datagrams/test_two_copies.py`.

**How it showed.** Found by an independent check of the clients. A farm's folder was copied to a second computer. Both batteries charged at over 50 kW together, for 36 s of 210, and the sum counted one.

**Cause.** An owner served a new boot as soon as it had the session, while the other's grant still ran.

**Fix.** A new boot is signalled only 31 s after the last signal to another. A new owner can't know which boot its predecessor signalled, so if two were running at the takeover it waits as long from then.

**Cost.** A controller that restarts quickly gets its first grant up to 31 s after its last. Nothing tells it from a copy.
