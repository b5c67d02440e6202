# Setpoints queued in Home Assistant

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_guard.py`.

**How it showed.** With writes of 4 s, a battery still ran at 80 kW 34 s after a clean stop. Found by an independent check that tried other projects'
public bug reports.

**Cause.** The client gave up after 3 s, and sent more. Home Assistant carries out every call, so its queue grew.

**Fix.** The layer above the drivers has one command in flight, and lets it finish after its caller has stopped waiting. An answer after over 10 s
counts as a failure, so only stops follow. An action's HTTP timeout is 30 s.

**Test.** `tests/drivers/test_guard.py`. With a real Home Assistant, the battery now stops with the controller.

**Cost.** A battery whose writes take over 10 s is idle.
