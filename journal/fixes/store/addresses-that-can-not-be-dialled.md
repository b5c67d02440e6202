# A meter took addresses that can never be dialled

Date: 2027-01-06. Area: store. Test: `tests/meter/test_addresses.py`.

**How it showed.** An independent check of the clients gave `meter run` a broker's name that can't be encoded for a look-up, and got a traceback. With a replica's port of 99999 it started.

**Cause.** The pattern for a device's host took letters of any script, and that for a replica's port any five digits.

**Fix.** A device's host must be in ASCII, and the port must exist. Either is refused as the config is read.

**Cost.** A device's name in another script must now be given in its `xn--` form, at farms too.

**Test.** `tests/meter/test_addresses.py`.
