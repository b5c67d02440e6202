# Relays pinged every sound farm twice a tick

Date: 2027-01-10. Area: live-loop. Test: `tests/schedules/whole/test_farms_line.py`.

**How it showed.** An independent check counted 835 bytes in each tick on a farm's line, or about 250 MB a month where 200 are promised. A relay pinged after 5 s of quiet, and a sound farm is quiet for 10.

**Fix.** The report at each tick is the heartbeat. A relay pings after 12 s, and calls the farm silent after 17.

**Measured** on the simulated network, with 104 bytes of headers for each write and its acknowledgement: an ordinary farm's tick is now 2 writes and 367 bytes, or 98 MB in 31 days. A keeper's is 4 writes and 675 bytes, or 181 MB. Before, an ordinary farm's was 883 bytes, or 237 MB.

**Cost.** A cut line is named within 20 s, which is 6 s later than before. On a feeder of about ten, nearly every farm is always a keeper, so it has little of its 200 MB to spare.
