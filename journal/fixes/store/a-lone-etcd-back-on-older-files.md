# A lone replica answered from older files that were put under its etcd

Date: 2027-01-10. Area: store. Test: `tests/deployment/test_outside_copy.py`.

**How it showed.** An independent check of the known issues found it [left open](a-lone-replica-with-no-witness.md). In the test, etcd is killed and its files are replaced by a copy from before a login was removed. The login worked again.

**Cause.** The store was compared with the outside copy only when the whole replica started. If etcd alone came back, the copy was set aside as one that held more.

**Fix.** When a lone replica's etcd ends by itself, its other processes are stopped, and it passes the start gate again.

**Cost.** Such a crash now restarts the API, workers and relays too, so farms reconnect.
