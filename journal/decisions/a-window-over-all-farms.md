# A relay has one send window over all its farms

Date: 2027-01-10. Area: store. Test: `tests/datagrams/test_send_window.py`, `tests/datagrams/test_slow_links.py`.

**Problem.** 900 farms on 3 Mbit/s [published nothing](../fixes/store/a-cold-start-on-a-narrow-link.md). A round is about 20 MB there, or a minute of the link. But it was sent at once on 900 connections, each far below its own TCP window.
