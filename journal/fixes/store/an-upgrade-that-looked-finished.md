# An upgrade looked finished while no farm had been upgraded

Date: 2027-01-05. Area: store. Test: `tests/deployment/test_status_in_an_upgrade.py`.

**How it showed.** An independent check upgraded three replicas from 2ad6c1b, and left their 12 farms as they were. Every round was refused.
[The guide](../../../docs/replicas.md#upgrade) says that `lowmere status --feeder` exits with 1 until no farm is left. It exited with 0.

**Cause.** Other software at a farm is a notice, and only alarms set the exit code. It was so at 2ad6c1b too.

**Fix.** With `--feeder`, `status` exits with 1 while it names a farm for its software. It stays a notice, so it pages nobody.

**Test.** `tests/deployment/test_status_in_an_upgrade.py`.

**Cost.** A script that runs `status --feeder` sees 1 during an upgrade.
