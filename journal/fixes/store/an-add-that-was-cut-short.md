# An interrupted `replicas add` could not be finished

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_replicas.py`.

**How it showed.** Found by an independent check of the operator's tools. After Ctrl-C the replica was added, but a second try was refused, and `operator.toml` never got its address.

**Cause.** The file was written only after the cluster's answer.

**Fix.** A second `add` or `remove` does what is left in the co-op's folder.

**Test.** The last in `tests/deployment/test_replicas.py`.

**Cost.** None.
