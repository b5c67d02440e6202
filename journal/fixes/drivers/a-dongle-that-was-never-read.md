# A Huawei dongle was never read

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_modbus.py`.

**How it showed.** It drops the requests of a connection's first second, and so never answered. Found by an independent check that tried other
projects' public bug reports.

**Cause.** The client hung up at every silence.

**Fix.** A new connection is kept after its first timeout, and the request is sent again. Keeping it after any failure broke recovery from a dead transport.

**Test.** `tests/drivers/test_modbus.py`.

**Cost.** None known.
