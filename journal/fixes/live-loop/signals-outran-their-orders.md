# Signals went on while orders did not

Date: 2027-01-10. Area: live loop. Test: `tests/schedules/whole/test_editions.py`.

**How it showed.** Found by independent checks of the clients and of the system at its limits. A farm whose address had changed drew 120 kW for 161 s under a confirmed limit of 30, and `status` named no farm. After a planned stop with 100,000 farms listed, `to-share` took 100 s to be heard.

**Cause.** Signals came by datagram, and orders only in a session. A dead session was pinged after three minutes, and a farm waited up to two for its turn to greet a new owner.

**Fix.** [Each signal names the edition of its orders](../../decisions/editions.md), and a farm that lacks it fetches it by datagram.

**Cost.** About 15 bytes for each farm and tick, or 4 MB a month, by calculation. Farms of 0.7.0 keep the bug until they are upgraded.
