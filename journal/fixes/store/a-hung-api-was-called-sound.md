# A replica whose API hung was called sound

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_hung_processes.py`, `tests/deployment/test_ready_to_stop.py`.

**How it showed.** In an independent check of the core, one replica's API was paused. `replicas list --wait` allowed another to be stopped, and `to-share` then failed.

**Cause.** Only the signer and the relays were watched for hangs, and nothing was told of those.

**Fix.** Every child process sends heartbeats. After five are missed, or once it has ended, its supervisor's status names it until it has sent three. That raises `replica_process_hung`, and unsettles `replicas list`. A hung API or worker is killed after 45 s, which leaves time for a large restore. So is an etcd that has used no processor time for that long.

Asking each API's `/healthz` was turned down: replicas need not be able to reach those addresses.

**Cost.** One more field in a supervisor's status. A hang goes untold for 5 s.

**Left.** A hung main process is told of as a silent replica, but nothing replaces it. systemd's watchdog would, but it would also kill 0.7.0 after a rollback. An etcd that is deadlocked, yet runs its timers, is told of and not replaced.
