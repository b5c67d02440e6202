# A device that was only busy

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_modbus.py`, `tests/farm/test_check.py`.

**Problem.** An independent check of public bug reports had a dongle answer one request in 25 with exception 6. No `farm check` could finish.

**Cause.** The client raised at once, and the check gave up on any error. "Busy" also passed for a read-only register, whose refusal is ignored.

**Fix.** A busy device is asked five more times, over 1.55 s. The check sends a failed command twice more. `Busy` is no longer a kind of `Refused`.

**Cost.** A device that stays busy takes 1.55 s longer to fail a request.
