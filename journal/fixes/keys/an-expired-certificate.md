# A farm whose certificate had expired did not say so

Date: 2027-01-05. Area: keys. Test: `tests/farm/test_expired_certificate.py`.

**How it showed.** An independent check started a farm with an expired certificate, as after two years switched off. `farm status` and the log said only "Server disconnected", which is what a firewall looks like. A meter has the same code.

**Cause.** A replica drops such a handshake without a word, and nothing at the farm looked at the date.

**Fix.** While the link is down, `farm status` gives the date and the remedy. So does the log of a farm or a meter, once an hour. **Cost.** None.

**Test.** `tests/farm/test_expired_certificate.py`.
